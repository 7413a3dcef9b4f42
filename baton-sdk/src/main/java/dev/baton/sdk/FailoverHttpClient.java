package dev.baton.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.ShardHint;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.failover.FailoverPolicy;
import dev.baton.sdk.failover.FailoverRequest;
import dev.baton.sdk.failover.ShardRoutes;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends idempotent API requests until a server gives a definite reply. {@link FailoverRequest}
 * decides when and where.
 */
public final class FailoverHttpClient implements AutoCloseable {
  private static final String TASK_PATH_PREFIX = "/v1/tasks/";
  private static final Set<String> ACTIVE_STATES = Set.of("running", "compensating");
  private static final int MAX_QUEUED_READ_CONCURRENCY = 128;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final long MIN_POLL_INTERVAL_MILLIS = 20;
  private static final long MAX_POLL_INTERVAL_MILLIS = 1_000;

  private static final long FIRST_UPDATE_WAIT_MILLIS = 1_000;

  private interface WaitRequest<T> {
    T sendRequest(long waitMillis) throws InterruptedException;
  }

  private final ClusterEndpoint endpoint;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private final FailoverPolicy policy;
  private final ShardRoutes routes;
  private final List<LongPolls> longPolls;
  private final Semaphore readPermits =
      new Semaphore(MAX_QUEUED_READ_CONCURRENCY, /* fair= */ true);

  public FailoverHttpClient(ClusterEndpoint endpoint, Duration retryTimeout) {
    this(
        endpoint,
        retryTimeout,
        new FailoverPolicy(endpoint.getServerUrls().size(), System.nanoTime()));
  }

  FailoverHttpClient(ClusterEndpoint endpoint, Duration retryTimeout, FailoverPolicy policy) {
    this.endpoint = endpoint;
    this.retryTimeout = retryTimeout;
    httpClient = endpoint.createHttpClientBuilder().build();
    this.policy = policy;
    routes = new ShardRoutes(endpoint.getServerUrls());
    longPolls =
        endpoint.getServerUrls().stream()
            .map(url -> new LongPolls(httpClient, endpoint, url))
            .toList();
  }

  /**
   * Returns a 2xx reply or throws {@link BatonException}. {@code path} is percent-encoded. A reply
   * of 200 instead of 201 may be due to another attempt of this same request.
   */
  public HttpResponse<byte[]> sendRequest(String method, String path, ByteString body)
      throws InterruptedException {
    return sendRequest(method, path, Map.of(), body);
  }

  /** Also sends {@code headers} with every attempt. */
  public HttpResponse<byte[]> sendRequest(
      String method, String path, Map<String, String> headers, ByteString body)
      throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
            .header("Content-Type", "application/json")
            .header("Baton-Request-Id", UUID.randomUUID().toString())
            .timeout(FailoverRequest.ATTEMPT_TIMEOUT);
    endpoint.getHeaders().forEach(request::header);
    headers.forEach(request::header);
    int preferredIndex = findPreferredServer(path);
    try (var attempts =
        new RequestAttempts(httpClient, endpoint, request, path, FailoverRequest.ATTEMPT_TIMEOUT)) {
      HttpResponse<byte[]> response =
          attempts.awaitDefiniteReply(policy, preferredIndex, retryTimeout);
      if (response == null) {
        throw new BatonException(
            BatonException.UNAVAILABLE,
            "No server confirmed %s %s: %s".formatted(method, path, attempts.describeFailures()),
            null);
      }
      recordHint(response, preferredIndex);
      if (response.statusCode() / 100 != 2) {
        throw BatonException.parseProblem(response);
      }
      return response;
    }
  }

  /**
   * Returns the status without payloads of the task at {@code taskPath}, once it is neither running
   * nor compensating, or at the timeout. While no server holds the request, it polls.
   */
  public TaskStatus awaitStop(String taskPath, Duration timeout) throws InterruptedException {
    return repeatWait(
        timeout,
        waitMillis -> fetchStatus(taskPath + "?include_payloads=false", waitMillis),
        status -> ACTIVE_STATES.contains(status.state()));
  }

  /**
   * Sends an update, and returns the 200 reply with the task's answer, or a 202 reply at the
   * timeout. The first request is hedged, and most tasks answer within it.
   */
  public HttpResponse<byte[]> sendUpdate(String path, ByteString value, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long firstWaitMillis = Math.clamp(MILLISECONDS.convert(timeout), 0, FIRST_UPDATE_WAIT_MILLIS);
    HttpResponse<byte[]> response =
        sendRequest("PUT", path + "?wait=" + firstWaitMillis + "ms", value);
    Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
    return isPending(response) && remaining.isPositive()
        ? repeatWait(
            remaining,
            waitMillis -> repeatUpdate(path, value, waitMillis),
            FailoverHttpClient::isPending)
        : response;
  }

  private static boolean isPending(HttpResponse<?> response) {
    return response.statusCode() == HttpURLConnection.HTTP_ACCEPTED;
  }

  private HttpResponse<byte[]> repeatUpdate(String path, ByteString value, long waitMillis)
      throws InterruptedException {
    HttpResponse<byte[]> response = trySendWait(path + "?", value, waitMillis);
    return response != null && response.statusCode() / 100 == 2
        ? response
        : sendRequest("PUT", path + "?wait=0s", value);
  }

  private static <T> T repeatWait(Duration timeout, WaitRequest<T> request, Predicate<T> isPending)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    LongSupplier elapsedMillis = () -> NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long timeoutMillis = MILLISECONDS.convert(timeout);
    while (true) {
      long sentAtMillis = elapsedMillis.getAsLong();
      long waitMillis = Math.min(timeoutMillis - sentAtMillis, MAX_WAIT_MILLIS);
      T reply = request.sendRequest(waitMillis);
      long nowMillis = elapsedMillis.getAsLong();
      if (!isPending.test(reply) || nowMillis >= timeoutMillis) {
        return reply;
      }
      long intervalMillis =
          Math.clamp(nowMillis / 10, MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
      long nextMillis = Math.min(sentAtMillis + intervalMillis, timeoutMillis);
      Thread.sleep(Math.max(0, nextMillis - nowMillis));
    }
  }

  /**
   * For the reads around a wait, of which very many can be due at once. Each open one needs a
   * connection.
   */
  HttpResponse<byte[]> sendQueuedRead(String path) throws InterruptedException {
    if (!readPermits.tryAcquire(NANOSECONDS.convert(retryTimeout), NANOSECONDS)) {
      throw new BatonException(
          BatonException.UNAVAILABLE,
          "GET %s was queued behind other reads for %s".formatted(path, retryTimeout),
          null);
    }
    try {
      return sendRequest("GET", path, ByteString.EMPTY);
    } finally {
      readPermits.release();
    }
  }

  private TaskStatus fetchStatus(String path, long waitMillis) throws InterruptedException {
    HttpResponse<byte[]> response = trySendWait(path + "&", ByteString.EMPTY, waitMillis);
    if (response == null || response.statusCode() != HttpURLConnection.HTTP_OK) {
      response = sendQueuedRead(path);
    }
    return JsonCodec.ENVELOPE.readValue(
        UnsafeByteOperations.unsafeWrap(response.body()), TaskStatus.class);
  }

  /**
   * Returns the reply of the first server that is available, or null. {@code path} ends with ? or
   * &.
   */
  private @Nullable HttpResponse<byte[]> trySendWait(String path, ByteString body, long waitMillis)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    int preferredIndex = findPreferredServer(path);
    for (int serverIndex : policy.listServers(preferredIndex)) {
      long remainingMillis = waitMillis - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (remainingMillis <= 0) {
        break;
      }
      HttpResponse<byte[]> response =
          longPolls
              .get(serverIndex)
              .trySendRequest(
                  path + "wait=" + remainingMillis + "ms",
                  body,
                  FailoverRequest.FAILOVER_DELAY.plusMillis(remainingMillis));
      if (response != null && response.statusCode() != HttpURLConnection.HTTP_UNAVAILABLE) {
        recordHint(response, preferredIndex);
        return response;
      }
    }
    return null;
  }

  private int findPreferredServer(String path) {
    int serverIndex =
        path.startsWith(TASK_PATH_PREFIX)
            ? routes.findServer(() -> parseTaskId(path))
            : ShardRoutes.UNKNOWN;
    return serverIndex == ShardRoutes.UNKNOWN ? 0 : serverIndex;
  }

  private static String parseTaskId(String path) {
    String segment =
        Splitter.on(CharMatcher.anyOf("/?"))
            .split(path.substring(TASK_PATH_PREFIX.length()))
            .iterator()
            .next();
    return URLDecoder.decode(segment.replace("+", "%2B"), UTF_8);
  }

  /** Only the first server, and one that it has named, is known to be in the nearest region. */
  private void recordHint(HttpResponse<?> response, int preferredIndex) {
    String authority = response.uri().getRawAuthority();
    List<URI> urls = endpoint.getServerUrls();
    if (authority.equals(urls.getFirst().getRawAuthority())
        || authority.equals(urls.get(preferredIndex).getRawAuthority())) {
      response.headers().firstValue(ShardHint.HEADER_NAME).ifPresent(routes::recordHint);
    }
  }

  @Override
  public void close() {
    longPolls.forEach(LongPolls::close);
    httpClient.shutdownNow();
  }
}
