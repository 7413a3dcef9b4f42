package dev.baton.sdk;

import com.google.protobuf.ByteString;
import dev.baton.sdk.failover.FailoverPolicy;
import dev.baton.sdk.failover.FailoverRequest;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/**
 * Sends idempotent API requests until a server gives a definite reply. {@link FailoverRequest}
 * decides when and where.
 */
public final class FailoverHttpClient implements AutoCloseable {
  private final ClusterEndpoint endpoint;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private final FailoverPolicy policy;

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
    try (var attempts =
        new RequestAttempts(httpClient, endpoint, request, path, FailoverRequest.ATTEMPT_TIMEOUT)) {
      HttpResponse<byte[]> response = attempts.awaitDefiniteReply(policy, retryTimeout);
      if (response == null) {
        throw new BatonException(
            BatonException.UNAVAILABLE,
            "No server confirmed %s %s: %s".formatted(method, path, attempts.describeFailures()),
            null);
      }
      if (response.statusCode() / 100 != 2) {
        throw BatonException.parseProblem(response);
      }
      return response;
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
