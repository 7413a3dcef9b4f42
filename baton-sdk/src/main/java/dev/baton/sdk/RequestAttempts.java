package dev.baton.sdk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.baton.sdk.failover.FailoverPolicy;
import dev.baton.sdk.failover.FailoverRequest;
import dev.baton.sdk.failover.ReplyKind;
import java.net.HttpURLConnection;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Runs one {@link FailoverRequest} over HTTP, on the calling thread. */
final class RequestAttempts implements AutoCloseable {
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Set<Integer> UNAVAILABLE_STATUS_CODES = Set.of(502, 503, 504);

  /** A larger body can take longer to upload than a server takes to answer. */
  private static final int MAX_SMALL_BODY_BYTES = 64 << 10;

  private final HttpClient httpClient;
  private final ClusterEndpoint endpoint;
  private final HttpRequest.Builder request;
  private final String path;
  private final Duration stallTimeout;
  private final Map<Integer, Attempt> openAttemptsByServer = new HashMap<>();

  /** The attempts that have finished, or whose server has passed a readiness check. */
  private final BlockingQueue<Attempt> changedAttempts = new LinkedBlockingQueue<>();

  /** A server's refusal does not replace the failure of an attempt that may have been saved. */
  private final Map<URI, String> failuresByServer = new LinkedHashMap<>();

  private final class Attempt {
    final int serverIndex;
    final CompletableFuture<HttpResponse<byte[]>> response;

    /** When a part of the reply last arrived, or the server passed a readiness check. */
    volatile @Nullable Long progressNanos;

    Attempt(int serverIndex) {
      this.serverIndex = serverIndex;
      response = httpClient.sendAsync(buildRequest(serverIndex), head -> createBodySubscriber());
    }

    private BodySubscriber<byte[]> createBodySubscriber() {
      List<byte[]> chunks = new ArrayList<>();
      progressNanos = System.nanoTime();
      return BodySubscribers.mapping(
          BodySubscribers.ofByteArrayConsumer(
              chunk -> {
                chunk.ifPresent(chunks::add);
                progressNanos = System.nanoTime();
              }),
          unused -> Bytes.concat(chunks.toArray(byte[][]::new)));
    }
  }

  /** An attempt whose reply body stalls for {@code stallTimeout} is cancelled. */
  RequestAttempts(
      HttpClient httpClient,
      ClusterEndpoint endpoint,
      HttpRequest.Builder request,
      String path,
      Duration stallTimeout) {
    this.httpClient = httpClient;
    this.endpoint = endpoint;
    this.request = request;
    this.path = path;
    this.stallTimeout = stallTimeout;
  }

  /** Returns a reply that a repetition would not change, or null if no server gave one. */
  @Nullable HttpResponse<byte[]> awaitDefiniteReply(FailoverPolicy policy, Duration retryTimeout)
      throws InterruptedException {
    FailoverRequest<Optional<HttpResponse<byte[]>>> failover = createFailover(policy, retryTimeout);
    while (failover.advance(System.nanoTime())) {
      Attempt attempt =
          changedAttempts.poll(failover.getWakeUpNanos() - System.nanoTime(), NANOSECONDS);
      openAttemptsByServer.values().forEach(open -> checkProgress(failover, open));
      if (attempt != null
          && attempt.response.isDone()
          && openAttemptsByServer.remove(attempt.serverIndex, attempt)) {
        finishAttempt(failover, attempt);
      }
    }
    return failover.hasDefiniteReply() ? requireNonNull(failover.getResult()).orElseThrow() : null;
  }

  String describeFailures() {
    Map<URI, String> failures = new LinkedHashMap<>(failuresByServer);
    openAttemptsByServer.keySet().forEach(index -> failures.put(getServerUrl(index), "no reply"));
    return failures.toString();
  }

  @Override
  public void close() {
    openAttemptsByServer.values().forEach(attempt -> attempt.response.cancel(true));
  }

  private <R> FailoverRequest<R> createFailover(FailoverPolicy policy, Duration retryTimeout) {
    long startNanos = System.nanoTime();
    FailoverRequest.RetryRule retryRule =
        backoff ->
            retryTimeout.minusNanos(System.nanoTime() - startNanos).compareTo(backoff) > 0
                ? backoff
                : null;
    HttpRequest sample = buildRequest(0);
    var failover =
        new FailoverRequest<R>(
            policy, !sample.method().equals("GET"), retryRule, this::startAttempt, startNanos);
    failover.enableRetryBudget();
    if (sample.bodyPublisher().stream()
        .anyMatch(body -> body.contentLength() > MAX_SMALL_BODY_BYTES)) {
      failover.markLargeUpload(
          serverIndex -> {
            if (retryRule.findBackoff(Duration.ZERO) != null) {
              startReadinessCheck(requireNonNull(openAttemptsByServer.get(serverIndex)));
            }
          });
    }
    return failover;
  }

  private URI getServerUrl(int serverIndex) {
    return endpoint.getServerUrls().get(serverIndex);
  }

  private HttpRequest buildRequest(int serverIndex) {
    return request.uri(URI.create(getServerUrl(serverIndex) + path)).build();
  }

  private void startAttempt(int serverIndex) {
    var attempt = new Attempt(serverIndex);
    openAttemptsByServer.put(serverIndex, attempt);
    var unused = attempt.response.whenComplete((reply, failure) -> changedAttempts.add(attempt));
  }

  /** Reads {@code /readyz} on another connection. A 200 reply counts as the attempt's progress. */
  private void startReadinessCheck(Attempt attempt) {
    HttpRequest.Builder check =
        HttpRequest.newBuilder(URI.create(getServerUrl(attempt.serverIndex) + "/readyz"))
            .timeout(FailoverRequest.FAILOVER_DELAY);
    endpoint.getHeaders().forEach(check::header);
    var unused =
        httpClient
            .sendAsync(check.build(), HttpResponse.BodyHandlers.discarding())
            .thenAccept(
                response -> {
                  if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                    attempt.progressNanos = System.nanoTime();
                    changedAttempts.add(attempt);
                  }
                });
  }

  private void checkProgress(FailoverRequest<?> failover, Attempt attempt) {
    Long progressNanos = attempt.progressNanos;
    if (progressNanos == null) {
      return;
    }
    failover.recordProgress(attempt.serverIndex, progressNanos);
    // A request's own timeout ends with the head of its reply.
    if (System.nanoTime() - progressNanos > stallTimeout.toNanos()) {
      attempt.response.cancel(true);
    }
  }

  private void finishAttempt(
      FailoverRequest<Optional<HttpResponse<byte[]>>> failover, Attempt attempt)
      throws InterruptedException {
    int serverIndex = attempt.serverIndex;
    URI serverUrl = getServerUrl(serverIndex);
    HttpResponse<byte[]> response;
    try {
      response = attempt.response.get();
    } catch (ExecutionException | CancellationException e) {
      failuresByServer.put(
          serverUrl,
          e instanceof CancellationException ? "incomplete reply" : String.valueOf(e.getCause()));
      failover.recordReply(serverIndex, ReplyKind.UNKNOWN, Optional.empty(), System.nanoTime());
      return;
    }
    ReplyKind kind = classifyResponse(response);
    if (kind == ReplyKind.UNKNOWN) {
      failuresByServer.put(serverUrl, BatonException.parseProblem(response).getCode());
    } else if (!kind.isDefinite()) {
      failuresByServer.putIfAbsent(serverUrl, BatonException.parseProblem(response).getCode());
    }
    failover.recordReply(serverIndex, kind, Optional.of(response), System.nanoTime());
    response
        .headers()
        .firstValue("Retry-After")
        .map(Longs::tryParse)
        .map(Duration::ofSeconds)
        .ifPresent(delay -> failover.deferRetry(serverIndex, delay, System.nanoTime()));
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
}
