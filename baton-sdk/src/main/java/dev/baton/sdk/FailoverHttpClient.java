package dev.baton.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends idempotent API requests to one server after another until one gives a definite reply. */
public final class FailoverHttpClient implements AutoCloseable {
  /** A server without a quorum answers within 2 seconds. */
  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofMillis(2_500);

  private static final Duration PREFERRED_SERVER_RETRY_INTERVAL = Duration.ofSeconds(30);
  private static final long MAX_BACKOFF_MILLIS = 500;
  private static final Set<Integer> RETRYABLE_STATUS_CODES = Set.of(429, 502, 503, 504);

  private final ClusterEndpoint endpoint;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private int currentServerIndex;
  private long preferredServerTriedAtNanos = System.nanoTime();

  public FailoverHttpClient(ClusterEndpoint endpoint, Duration retryTimeout) {
    this.endpoint = endpoint;
    this.retryTimeout = retryTimeout;
    httpClient = endpoint.createHttpClientBuilder().build();
  }

  /** Returns a 2xx reply or throws {@link BatonException}. {@code path} is percent-encoded. */
  public HttpResponse<byte[]> sendRequest(String method, String path, ByteString body)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    List<URI> serverUrls = endpoint.getServerUrls();
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
            .header("Content-Type", "application/json");
    endpoint.getHeaders().forEach(request::header);
    Map<URI, String> failures = new LinkedHashMap<>();
    int firstIndex = selectServerIndex();
    for (int round = 1; ; round++) {
      long backoffMillis = ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS);
      // The timeout grows so that a large request on a slow link eventually succeeds.
      request.timeout(FIRST_ATTEMPT_TIMEOUT.multipliedBy(round));
      for (int offset = 0; offset < serverUrls.size(); offset++) {
        int index = (firstIndex + offset) % serverUrls.size();
        URI serverUrl = serverUrls.get(index);
        try {
          HttpResponse<byte[]> response =
              sendAttempt(request.uri(URI.create(serverUrl + path)).build());
          if (!RETRYABLE_STATUS_CODES.contains(response.statusCode())) {
            setCurrentServerIndex(index);
            return requireSuccess(response);
          }
          failures.put(serverUrl, parseProblem(response).getCode());
          backoffMillis = Math.max(backoffMillis, getRetryAfterMillis(response));
        } catch (ExecutionException | TimeoutException e) {
          failures.put(serverUrl, Objects.requireNonNullElse(e.getCause(), e).toString());
        }
      }
      if (TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) <= backoffMillis) {
        throw new BatonException(
            BatonException.UNAVAILABLE,
            "No server confirmed %s %s: %s".formatted(method, path, failures),
            null);
      }
      Thread.sleep(backoffMillis);
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  /** The request's own timeout ends with the reply's headers, so it misses a stalled body. */
  private HttpResponse<byte[]> sendAttempt(HttpRequest request)
      throws InterruptedException, ExecutionException, TimeoutException {
    var response = httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(request.timeout().orElseThrow().toNanos(), TimeUnit.NANOSECONDS);
    } finally {
      response.cancel(true);
    }
  }

  /** After a failover, one request per interval tests whether the nearest server has returned. */
  private synchronized int selectServerIndex() {
    long nowNanos = System.nanoTime();
    if (currentServerIndex != 0
        && nowNanos - preferredServerTriedAtNanos < PREFERRED_SERVER_RETRY_INTERVAL.toNanos()) {
      return currentServerIndex;
    }
    preferredServerTriedAtNanos = nowNanos;
    return 0;
  }

  private synchronized void setCurrentServerIndex(int index) {
    currentServerIndex = index;
  }

  private static HttpResponse<byte[]> requireSuccess(HttpResponse<byte[]> response) {
    if (response.statusCode() / 100 != 2) {
      throw parseProblem(response);
    }
    return response;
  }

  private static long getRetryAfterMillis(HttpResponse<?> response) {
    return TimeUnit.SECONDS.toMillis(
        response.headers().firstValue("Retry-After").map(Longs::tryParse).orElse(0L));
  }

  private static BatonException parseProblem(HttpResponse<byte[]> response) {
    String defaultCode = "HTTP_" + response.statusCode();
    try {
      JsonNode problem = JsonCodec.ENVELOPE.readTree(ByteString.copyFrom(response.body()));
      return new BatonException(
          problem.path("code").asText(defaultCode), problem.path("detail").asText(), null);
    } catch (InvalidJsonException e) {
      return new BatonException(
          defaultCode, "The reply of " + response.uri() + " is not a problem document", e);
    }
  }
}
