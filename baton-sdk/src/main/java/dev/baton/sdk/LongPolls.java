package dev.baton.sdk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests that one server holds. With TLS they share HTTP/2 connections. A lost server
 * closes no connection, so the requests of each share a periodic check of its readiness.
 * Thread-safe.
 */
final class LongPolls implements AutoCloseable {
  /** Also the timeout of a check. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /**
   * Below a server's limit of streams. An {@link HttpClient} with a full connection would open a
   * new one for each request until the first handshake has ended.
   */
  private static final int MAX_REQUESTS_PER_CLIENT = 1_000;

  /** The requests of one {@link HttpClient}. Guarded by the enclosing instance. */
  private static final class Group {
    final HttpClient httpClient;
    int requestCount;
    @Nullable CompletableFuture<Boolean> check;
    long checkedAtNanos;

    Group(HttpClient httpClient) {
      this.httpClient = httpClient;
    }
  }

  private final ClusterEndpoint endpoint;
  private final URI serverUrl;

  /** The first has the client that other requests use too. */
  private final List<Group> groups = new ArrayList<>();

  LongPolls(HttpClient sharedClient, ClusterEndpoint endpoint, URI serverUrl) {
    this.endpoint = endpoint;
    this.serverUrl = serverUrl;
    groups.add(new Group(sharedClient));
  }

  /**
   * Makes one attempt, a PUT if there is a {@code body}. Returns null after any failure or once the
   * server is not ready.
   */
  @Nullable HttpResponse<byte[]> trySendRequest(String path, ByteString body, Duration timeout)
      throws InterruptedException {
    Group group;
    CompletableFuture<Boolean> isConnected;
    synchronized (this) {
      group = selectGroup();
      isConnected =
          ++group.requestCount == 1 ? CompletableFuture.completedFuture(true) : getCheck(group);
    }
    try {
      HttpRequest.Builder request = startRequest(path, timeout);
      if (!body.isEmpty()) {
        request.PUT(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()));
      }
      return isConnected.get() ? awaitResponse(group, request.build(), timeout) : null;
    } catch (ExecutionException e) {
      return null;
    } finally {
      leaveGroup(group);
    }
  }

  @Override
  public synchronized void close() {
    groups.forEach(group -> group.httpClient.shutdownNow());
  }

  private @Nullable HttpResponse<byte[]> awaitResponse(
      Group group, HttpRequest request, Duration timeout)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    CompletableFuture<HttpResponse<byte[]>> response =
        group.httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      while (System.nanoTime() - startNanos < timeout.toNanos()) {
        try {
          return response.get(CHECK_INTERVAL.toNanos(), NANOSECONDS);
        } catch (TimeoutException e) {
          if (CompletableFuture.anyOf(response, getCheck(group)).get().equals(false)) {
            return null;
          }
        }
      }
      return null;
    } finally {
      response.cancel(true);
    }
  }

  private synchronized Group selectGroup() {
    for (Group group : groups) {
      if (group.requestCount < MAX_REQUESTS_PER_CLIENT) {
        return group;
      }
    }
    groups.add(new Group(endpoint.createHttpClientBuilder().build()));
    return groups.getLast();
  }

  private synchronized void leaveGroup(Group group) {
    if (--group.requestCount == 0 && !group.equals(groups.getFirst())) {
      groups.remove(group);
      group.httpClient.shutdownNow();
    }
  }

  private synchronized CompletableFuture<Boolean> getCheck(Group group) {
    if (group.check == null
        || System.nanoTime() - group.checkedAtNanos >= CHECK_INTERVAL.toNanos()) {
      group.checkedAtNanos = System.nanoTime();
      group.check =
          group
              .httpClient
              .sendAsync(
                  startRequest("/readyz", CHECK_INTERVAL).build(),
                  HttpResponse.BodyHandlers.discarding())
              .thenApply(response -> response.statusCode() == HttpURLConnection.HTTP_OK)
              .completeOnTimeout(false, CHECK_INTERVAL.toNanos(), NANOSECONDS)
              .exceptionally(failure -> false);
    }
    return group.check;
  }

  private HttpRequest.Builder startRequest(String path, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(serverUrl + path))
            .version(
                serverUrl.getScheme().equals("https")
                    ? HttpClient.Version.HTTP_2
                    : HttpClient.Version.HTTP_1_1)
            .timeout(timeout);
    endpoint.getHeaders().forEach(request::header);
    return request;
  }
}
