package dev.baton.sdk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests that a server holds. A lost server closes no connection, so all open requests at a
 * server share a periodic check of its readiness. Thread-safe.
 */
final class LongPolls {
  /** Also the timeout of a check. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private record Check(long sentAtNanos, CompletableFuture<Boolean> isReady) {}

  private final HttpClient httpClient;
  private final ClusterEndpoint endpoint;
  private final Map<URI, Check> checksByServer = new ConcurrentHashMap<>();

  LongPolls(HttpClient httpClient, ClusterEndpoint endpoint) {
    this.httpClient = httpClient;
    this.endpoint = endpoint;
  }

  /** Makes one attempt, and returns null after any failure or once the server is not ready. */
  @Nullable HttpResponse<byte[]> trySendRequest(URI serverUrl, String path, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    CompletableFuture<HttpResponse<byte[]>> response =
        httpClient.sendAsync(
            buildRequest(serverUrl, path, timeout), HttpResponse.BodyHandlers.ofByteArray());
    try {
      while (System.nanoTime() - startNanos < timeout.toNanos()) {
        try {
          return response.get(CHECK_INTERVAL.toNanos(), NANOSECONDS);
        } catch (TimeoutException e) {
          CompletableFuture<Boolean> isReady = getCheck(serverUrl).isReady();
          if (CompletableFuture.anyOf(response, isReady).get().equals(false)) {
            return null;
          }
        }
      }
      return null;
    } catch (ExecutionException e) {
      return null;
    } finally {
      response.cancel(true);
    }
  }

  private Check getCheck(URI serverUrl) {
    return checksByServer.compute(
        serverUrl,
        (unused, check) ->
            check != null && System.nanoTime() - check.sentAtNanos() < CHECK_INTERVAL.toNanos()
                ? check
                : startCheck(serverUrl));
  }

  private Check startCheck(URI serverUrl) {
    return new Check(
        System.nanoTime(),
        httpClient
            .sendAsync(
                buildRequest(serverUrl, "/readyz", CHECK_INTERVAL),
                HttpResponse.BodyHandlers.discarding())
            .thenApply(response -> response.statusCode() == HttpURLConnection.HTTP_OK)
            .completeOnTimeout(false, CHECK_INTERVAL.toNanos(), NANOSECONDS)
            .exceptionally(failure -> false));
  }

  /** With TLS, the requests share HTTP/2 connections. */
  private HttpRequest buildRequest(URI serverUrl, String path, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(serverUrl + path))
            .version(
                serverUrl.getScheme().equals("https")
                    ? HttpClient.Version.HTTP_2
                    : HttpClient.Version.HTTP_1_1)
            .timeout(timeout);
    endpoint.getHeaders().forEach(request::header);
    return request.build();
  }
}
