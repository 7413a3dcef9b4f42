package dev.baton.sdk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
  private final List<URI> serverUrls;
  private final HttpRequest.Builder request;
  private final String path;
  private final Map<Integer, CompletableFuture<HttpResponse<byte[]>>> openAttemptsByServer =
      new HashMap<>();
  private final BlockingQueue<Integer> finishedServers = new LinkedBlockingQueue<>();
  private final Map<Integer, Long> progressNanosByServer = new ConcurrentHashMap<>();

  /** A server's refusal does not replace the failure of an attempt that may have been saved. */
  private final Map<URI, String> failuresByServer = new LinkedHashMap<>();

  RequestAttempts(
      HttpClient httpClient, List<URI> serverUrls, HttpRequest.Builder request, String path) {
    this.httpClient = httpClient;
    this.serverUrls = serverUrls;
    this.request = request;
    this.path = path;
  }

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
      }
    }
    return failover.hasDefiniteReply() ? requireNonNull(failover.getResult()).orElseThrow() : null;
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
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            chunk -> {
              chunk.ifPresent(chunks::add);
              progressNanosByServer.put(serverIndex, System.nanoTime());
            }),
        unused -> Bytes.concat(chunks.toArray(byte[][]::new)));
  }
}
