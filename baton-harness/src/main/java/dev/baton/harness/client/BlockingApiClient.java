package dev.baton.harness.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.sdk.ClusterEndpoint;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/**
 * Repeats a request in the next region until it has a definite reply. It is for virtual threads.
 */
public final class BlockingApiClient implements AutoCloseable {
  /** The longest `wait` parameter that a request may have. */
  public static final String WAIT = "wait=2s";

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration BACKOFF = Duration.ofMillis(100);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** A reply that is neither 429 nor 503. */
  public record JsonReply(int statusCode, JsonNode body) {}

  private final List<URI> serversByRegion;
  private final ClusterEndpoint endpoint;
  private final HttpClient httpClient;

  public BlockingApiClient(List<URI> serversByRegion, ClusterEndpoint endpoint) {
    this.serversByRegion = serversByRegion;
    this.endpoint = endpoint;
    httpClient = endpoint.createHttpClientBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  /** Any {@code regionIndex} counts modulo the number of regions. */
  public JsonReply sendRequest(int regionIndex, String method, String target, String body)
      throws InterruptedException {
    for (int index = regionIndex; ; index++) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(
                  serversByRegion.get(index % serversByRegion.size()).resolve(target))
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .header("Content-Type", "application/json")
              .timeout(ATTEMPT_TIMEOUT);
      endpoint.getHeaders().forEach(request::header);
      try {
        HttpResponse<byte[]> response =
            httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() != 429 && response.statusCode() != 503) {
          return new JsonReply(response.statusCode(), MAPPER.readTree(response.body()));
        }
      } catch (IOException e) {
        // The region is down or unreachable.
      }
      Thread.sleep(BACKOFF);
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
