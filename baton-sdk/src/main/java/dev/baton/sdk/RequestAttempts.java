package dev.baton.sdk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request, at most one open at each server. A slow attempt stays open while the
 * next server is tried: cancelling it would discard the work of a server that is overloaded.
 */
final class RequestAttempts implements AutoCloseable {
  private static final Set<Integer> RETRYABLE_STATUS_CODES = Set.of(429, 502, 503, 504);

  private final HttpClient httpClient;
  private final Duration stallTimeout;
  private final Map<URI, CompletableFuture<HttpResponse<byte[]>>> openAttemptsByServer =
      new HashMap<>();
  private final BlockingQueue<URI> finishedServers = new LinkedBlockingQueue<>();
  private final Map<URI, String> failuresByServer = new LinkedHashMap<>();
  private final Set<URI> serversWithProgress = ConcurrentHashMap.newKeySet();
  private final Map<URI, Long> lastReadNanosByServer = new ConcurrentHashMap<>();
  private final Map<URI, RetryAfter> retryAftersByServer = new HashMap<>();

  private record RetryAfter(Duration delay, long receivedAtNanos) {}

  /** A reply that repeating the request would not change. */
  record DefiniteReply(URI serverUrl, HttpResponse<byte[]> response) {}

  RequestAttempts(HttpClient httpClient, Duration stallTimeout) {
    this.httpClient = httpClient;
    this.stallTimeout = stallTimeout;
  }

  /** Cancels an open attempt whose reply body has stalled, so that a later call replaces it. */
  void startAttemptUnlessOpen(URI serverUrl, HttpRequest request) {
    var openAttempt = openAttemptsByServer.get(serverUrl);
    if (openAttempt != null) {
      // A request's own timeout ends with the head of its reply.
      Long readAtNanos = lastReadNanosByServer.get(serverUrl);
      if (readAtNanos != null && System.nanoTime() - readAtNanos > stallTimeout.toNanos()) {
        openAttempt.cancel(true);
      }
    } else {
      lastReadNanosByServer.remove(serverUrl);
      serversWithProgress.remove(serverUrl);
      var response = httpClient.sendAsync(request, responseInfo -> createBodySubscriber(serverUrl));
      openAttemptsByServer.put(serverUrl, response);
      failuresByServer.putIfAbsent(serverUrl, "no reply");
      var unused = response.whenComplete((reply, failure) -> finishedServers.add(serverUrl));
    }
  }

  /**
   * Returns null after {@code timeout}, or once the attempt at {@code awaitedServer} has failed.
   */
  @Nullable DefiniteReply awaitReply(Duration timeout, @Nullable URI awaitedServer)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (URI serverUrl;
        (serverUrl = finishedServers.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
            != null; ) {
      try {
        HttpResponse<byte[]> response =
            requireNonNull(openAttemptsByServer.remove(serverUrl)).get();
        if (!RETRYABLE_STATUS_CODES.contains(response.statusCode())) {
          return new DefiniteReply(serverUrl, response);
        }
        failuresByServer.put(serverUrl, BatonException.parseProblem(response).getCode());
        Duration delay =
            response
                .headers()
                .firstValue("Retry-After")
                .map(Longs::tryParse)
                .map(Duration::ofSeconds)
                .orElse(Duration.ZERO);
        retryAftersByServer.put(serverUrl, new RetryAfter(delay, System.nanoTime()));
      } catch (ExecutionException e) {
        failuresByServer.put(serverUrl, String.valueOf(e.getCause()));
      } catch (CancellationException e) {
        failuresByServer.put(serverUrl, "incomplete reply");
      }
      if (serverUrl.equals(awaitedServer)) {
        break;
      }
    }
    return null;
  }

  /** Sends {@code probe} on another connection. A 200 reply counts as the attempt's progress. */
  void startProbe(URI serverUrl, HttpRequest probe) {
    var unused =
        httpClient
            .sendAsync(probe, HttpResponse.BodyHandlers.discarding())
            .thenAccept(
                response -> {
                  if (response.statusCode() == 200) {
                    serversWithProgress.add(serverUrl);
                  }
                });
  }

  boolean isOpen(URI serverUrl) {
    return openAttemptsByServer.containsKey(serverUrl);
  }

  /**
   * Returns whether the attempt is open, and body bytes or a probe's 200 reply have arrived since
   * the previous call.
   */
  boolean pollProgress(URI serverUrl) {
    return serversWithProgress.remove(serverUrl) && isOpen(serverUrl);
  }

  /** Returns what remains of the delay that {@code serverUrl} has requested, or zero. */
  Duration getRetryAfter(URI serverUrl) {
    RetryAfter retryAfter = retryAftersByServer.get(serverUrl);
    if (retryAfter == null) {
      return Duration.ZERO;
    }
    Duration elapsed = Duration.ofNanos(System.nanoTime() - retryAfter.receivedAtNanos());
    return Comparators.max(retryAfter.delay(), elapsed).minus(elapsed);
  }

  String describeFailures() {
    return failuresByServer.toString();
  }

  @Override
  public void close() {
    openAttemptsByServer.values().forEach(response -> response.cancel(true));
  }

  private BodySubscriber<byte[]> createBodySubscriber(URI serverUrl) {
    List<byte[]> chunks = new ArrayList<>();
    lastReadNanosByServer.put(serverUrl, System.nanoTime());
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            chunk -> {
              chunk.ifPresent(chunks::add);
              lastReadNanosByServer.put(serverUrl, System.nanoTime());
              serversWithProgress.add(serverUrl);
            }),
        unused -> Bytes.concat(chunks.toArray(byte[][]::new)));
  }
}
