package dev.baton.sdk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.baton.sdk.failover.FailoverPolicy;
import dev.baton.sdk.failover.FailoverRequest;
import dev.baton.sdk.failover.ReplyKind;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Runs one {@link FailoverRequest} over HTTP, on the calling thread. */
final class RequestAttempts implements AutoCloseable {
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Set<Integer> UNAVAILABLE_STATUS_CODES = Set.of(502, 503, 504);

  private final HttpClient httpClient;
<<<<<<< HEAD
  private final Duration stallTimeout;
  private final Map<URI, CompletableFuture<HttpResponse<byte[]>>> openAttemptsByServer =
||||||| 866e7f8
  private final Map<URI, CompletableFuture<HttpResponse<byte[]>>> openAttemptsByServer =
=======
  private final List<URI> serverUrls;
  private final HttpRequest.Builder request;
  private final String path;
  private final Map<Integer, CompletableFuture<HttpResponse<byte[]>>> openAttemptsByServer =
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
      new HashMap<>();
  private final BlockingQueue<Integer> finishedServers = new LinkedBlockingQueue<>();
  private final Map<Integer, Long> progressNanosByServer = new ConcurrentHashMap<>();

  /** A server's refusal does not replace the failure of an attempt that may have been saved. */
  private final Map<URI, String> failuresByServer = new LinkedHashMap<>();
<<<<<<< HEAD
  private final Set<URI> serversWithProgress = ConcurrentHashMap.newKeySet();
  private final Map<URI, Long> lastReadNanosByServer = new ConcurrentHashMap<>();
  private final Map<URI, RetryAfter> retryAftersByServer = new HashMap<>();

  private record RetryAfter(Duration delay, long receivedAtNanos) {}
||||||| 866e7f8
  private final Set<URI> serversWithProgress = ConcurrentHashMap.newKeySet();
  private Duration retryAfter = Duration.ZERO;
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

<<<<<<< HEAD
  /** A reply that repeating the request would not change. */
  record DefiniteReply(URI serverUrl, HttpResponse<byte[]> response) {}

  RequestAttempts(HttpClient httpClient, Duration stallTimeout) {
||||||| 866e7f8
  /** A reply that repeating the request would not change. */
  record DefiniteReply(URI serverUrl, HttpResponse<byte[]> response) {}

  RequestAttempts(HttpClient httpClient) {
=======
  RequestAttempts(
      HttpClient httpClient, List<URI> serverUrls, HttpRequest.Builder request, String path) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    this.httpClient = httpClient;
<<<<<<< HEAD
    this.stallTimeout = stallTimeout;
||||||| 866e7f8
=======
    this.serverUrls = serverUrls;
    this.request = request;
    this.path = path;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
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
||||||| 866e7f8
  void startAttemptUnlessOpen(URI serverUrl, HttpRequest request) {
    if (!openAttemptsByServer.containsKey(serverUrl)) {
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
        retryAfter =
            response
                .headers()
                .firstValue("Retry-After")
                .map(Longs::tryParse)
                .map(Duration::ofSeconds)
                .orElse(retryAfter);
      } catch (ExecutionException e) {
        failuresByServer.put(serverUrl, String.valueOf(e.getCause()));
      }
      if (serverUrl.equals(awaitedServer)) {
        break;
=======
  /** Returns a reply that a repetition would not change, or null if no server gave one. */
  @Nullable HttpResponse<byte[]> awaitDefiniteReply(
      FailoverPolicy policy, boolean isWrite, Duration retryTimeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    FailoverRequest.RetryRule retryRule =
        backoff ->
            retryTimeout.minusNanos(System.nanoTime() - startNanos).compareTo(backoff) > 0
                ? backoff
                : null;
    var failover =
        new FailoverRequest<Optional<HttpResponse<byte[]>>>(
            policy, isWrite, retryRule, this::startAttempt, startNanos);
    while (failover.advance(System.nanoTime())) {
      Integer serverIndex =
          finishedServers.poll(failover.getWakeUpNanos() - System.nanoTime(), NANOSECONDS);
      progressNanosByServer.forEach(failover::recordProgress);
      if (serverIndex != null) {
        finishAttempt(failover, serverIndex);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
      }
    }
<<<<<<< HEAD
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
||||||| 866e7f8
    return null;
  }

  /** Returns whether the attempt is open and has received body bytes since the previous call. */
  boolean pollProgress(URI serverUrl) {
    return serversWithProgress.remove(serverUrl) && openAttemptsByServer.containsKey(serverUrl);
  }

  /** Returns the delay that a server has last requested, or zero. */
  Duration getRetryAfter() {
    return retryAfter;
=======
    return failover.hasDefiniteReply() ? requireNonNull(failover.getResult()).orElseThrow() : null;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

  String describeFailures() {
    Map<URI, String> failures = new LinkedHashMap<>(failuresByServer);
    openAttemptsByServer.keySet().forEach(index -> failures.put(serverUrls.get(index), "no reply"));
    return failures.toString();
  }

  @Override
  public void close() {
    openAttemptsByServer.values().forEach(response -> response.cancel(true));
  }

  private void startAttempt(int serverIndex) {
    var response =
        httpClient.sendAsync(
            request.uri(URI.create(serverUrls.get(serverIndex) + path)).build(),
            responseInfo -> createBodySubscriber(serverIndex));
    openAttemptsByServer.put(serverIndex, response);
    var unused = response.whenComplete((reply, failure) -> finishedServers.add(serverIndex));
  }

  private void finishAttempt(
      FailoverRequest<Optional<HttpResponse<byte[]>>> failover, int serverIndex)
      throws InterruptedException {
    progressNanosByServer.remove(serverIndex);
    URI serverUrl = serverUrls.get(serverIndex);
    HttpResponse<byte[]> response;
    try {
      response = requireNonNull(openAttemptsByServer.remove(serverIndex)).get();
    } catch (ExecutionException e) {
      failuresByServer.put(serverUrl, String.valueOf(e.getCause()));
      failover.recordReply(serverIndex, ReplyKind.UNKNOWN, Optional.empty(), System.nanoTime());
      return;
    }
    ReplyKind kind = classifyResponse(response);
    if (kind == ReplyKind.UNKNOWN) {
      failuresByServer.put(serverUrl, BatonException.parseProblem(response).getCode());
    } else if (!kind.isDefinite()) {
      failuresByServer.putIfAbsent(serverUrl, BatonException.parseProblem(response).getCode());
    }
    response
        .headers()
        .firstValue("Retry-After")
        .map(Longs::tryParse)
        .map(Duration::ofSeconds)
        .ifPresent(failover::deferRetry);
    failover.recordReply(serverIndex, kind, Optional.of(response), System.nanoTime());
  }

  private static ReplyKind classifyResponse(HttpResponse<byte[]> response) {
    if (response.statusCode() == TOO_MANY_REQUESTS) {
      return ReplyKind.OVERLOADED;
    }
    if (UNAVAILABLE_STATUS_CODES.contains(response.statusCode())) {
      return BatonException.parseProblem(response).getCode().equals("NO_QUORUM")
          ? ReplyKind.NO_QUORUM
          : ReplyKind.UNKNOWN;
    }
    return response.statusCode() / 100 == 2 ? ReplyKind.SUCCESS : ReplyKind.REJECTION;
  }

  private BodySubscriber<byte[]> createBodySubscriber(int serverIndex) {
    List<byte[]> chunks = new ArrayList<>();
    lastReadNanosByServer.put(serverUrl, System.nanoTime());
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            chunk -> {
              chunk.ifPresent(chunks::add);
<<<<<<< HEAD
              lastReadNanosByServer.put(serverUrl, System.nanoTime());
              serversWithProgress.add(serverUrl);
||||||| 866e7f8
              serversWithProgress.add(serverUrl);
=======
              progressNanosByServer.put(serverIndex, System.nanoTime());
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
            }),
        unused -> Bytes.concat(chunks.toArray(byte[][]::new)));
  }
}
