package dev.baton.sdk;

import com.google.protobuf.ByteString;
import dev.baton.sdk.failover.FailoverPolicy;
import dev.baton.sdk.failover.FailoverRequest;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
<<<<<<< HEAD
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
||||||| 866e7f8
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
=======
import java.util.Map;
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

/**
 * Sends idempotent API requests until a server gives a definite reply. {@link FailoverRequest}
 * decides when and where.
 */
public final class FailoverHttpClient implements AutoCloseable {
<<<<<<< HEAD
  /** A server without a quorum answers within 2 seconds. */
  private static final Duration FAILOVER_DELAY = Duration.ofMillis(2_500);

  /** The part of {@code FAILOVER_DELAY} after which the server of a large request is probed. */
  private static final Duration PROBE_DELAY = Duration.ofSeconds(1);

  private static final int MAX_UNPROBED_BODY_BYTES = 64 * 1024;
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PREFERRED_SERVER_RETRY_INTERVAL = Duration.ofSeconds(30);
  private static final long MAX_BACKOFF_MILLIS = 500;

||||||| 866e7f8
  /** A server without a quorum answers within 2 seconds. */
  private static final Duration FAILOVER_DELAY = Duration.ofMillis(2_500);

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PREFERRED_SERVER_RETRY_INTERVAL = Duration.ofSeconds(30);
  private static final long MAX_BACKOFF_MILLIS = 500;

=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  private final ClusterEndpoint endpoint;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private final FailoverPolicy policy;

  public FailoverHttpClient(ClusterEndpoint endpoint, Duration retryTimeout) {
    this.endpoint = endpoint;
    this.retryTimeout = retryTimeout;
    httpClient = endpoint.createHttpClientBuilder().build();
    policy = new FailoverPolicy(endpoint.getServerUrls().size(), System.nanoTime());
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
<<<<<<< HEAD
            .header("Baton-Request-Id", UUID.randomUUID().toString())
            .timeout(ATTEMPT_TIMEOUT);
||||||| 866e7f8
            .timeout(ATTEMPT_TIMEOUT);
=======
            .timeout(FailoverRequest.ATTEMPT_TIMEOUT);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    endpoint.getHeaders().forEach(request::header);
<<<<<<< HEAD
    try (var attempts = new RequestAttempts(httpClient, ATTEMPT_TIMEOUT)) {
      RequestAttempts.DefiniteReply reply = runAttempts(attempts, request, path, body.size());
      if (reply == null) {
||||||| 866e7f8
    try (var attempts = new RequestAttempts(httpClient)) {
      RequestAttempts.DefiniteReply reply = runAttempts(attempts, request, path);
      if (reply == null) {
=======
    headers.forEach(request::header);
    try (var attempts = new RequestAttempts(httpClient, endpoint.getServerUrls(), request, path)) {
      HttpResponse<byte[]> response =
          attempts.awaitDefiniteReply(policy, !method.equals("GET"), retryTimeout);
      if (response == null) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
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
<<<<<<< HEAD

  private RequestAttempts.@Nullable DefiniteReply runAttempts(
      RequestAttempts attempts, HttpRequest.Builder request, String path, int bodyBytes)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<URI> serverUrls = orderServers();
    RequestAttempts.DefiniteReply reply = null;
    while (reply == null) {
      for (URI serverUrl : serverUrls) {
        if (attempts.getRetryAfter(serverUrl).isPositive()) {
          continue;
        }
        attempts.startAttemptUnlessOpen(
            serverUrl, request.uri(URI.create(serverUrl + path)).build());
        boolean needsProbes =
            bodyBytes > MAX_UNPROBED_BODY_BYTES
                && retryTimeout.minusNanos(System.nanoTime() - startNanos).isPositive();
        reply = awaitServer(attempts, serverUrl, needsProbes);
        if (reply != null) {
          return reply;
        }
      }
      Duration backoff =
          Comparators.max(
              Collections.min(serverUrls.stream().map(attempts::getRetryAfter).toList()),
              Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS)));
      if (retryTimeout.minusNanos(System.nanoTime() - startNanos).compareTo(backoff) <= 0) {
        return null;
      }
      reply = attempts.awaitReply(backoff, null);
    }
    return reply;
  }

  /**
   * Returns null when the next server should be tried. A reply body that is still arriving extends
   * the wait up to {@code ATTEMPT_TIMEOUT}, because a second download would compete with it. So
   * does a ready server if {@code needsProbes}: socket buffers hide the progress of an upload.
   */
  private RequestAttempts.@Nullable DefiniteReply awaitServer(
      RequestAttempts attempts, URI serverUrl, boolean needsProbes) throws InterruptedException {
    long startNanos = System.nanoTime();
    RequestAttempts.DefiniteReply reply;
    do {
      reply =
          needsProbes
              ? awaitReplyWithProbe(attempts, serverUrl)
              : attempts.awaitReply(FAILOVER_DELAY, serverUrl);
    } while (reply == null
        && attempts.pollProgress(serverUrl)
        && System.nanoTime() - startNanos < ATTEMPT_TIMEOUT.toNanos());
    return reply;
  }

  private RequestAttempts.@Nullable DefiniteReply awaitReplyWithProbe(
      RequestAttempts attempts, URI serverUrl) throws InterruptedException {
    RequestAttempts.DefiniteReply reply = attempts.awaitReply(PROBE_DELAY, serverUrl);
    if (reply != null || !attempts.isOpen(serverUrl)) {
      return reply;
    }
    HttpRequest.Builder probe =
        HttpRequest.newBuilder(URI.create(serverUrl + "/readyz")).timeout(FAILOVER_DELAY);
    endpoint.getHeaders().forEach(probe::header);
    attempts.startProbe(serverUrl, probe.build());
    return attempts.awaitReply(FAILOVER_DELAY.minus(PROBE_DELAY), serverUrl);
  }

  /** After a failover, one request per interval tests whether the nearest server has returned. */
  private synchronized List<URI> orderServers() {
    List<URI> serverUrls = new ArrayList<>(endpoint.getServerUrls());
    long nowNanos = System.nanoTime();
    if (currentServerIndex != 0
        && nowNanos - preferredServerTriedAtNanos < PREFERRED_SERVER_RETRY_INTERVAL.toNanos()) {
      Collections.rotate(serverUrls, -currentServerIndex);
    } else {
      preferredServerTriedAtNanos = nowNanos;
    }
    return serverUrls;
  }

  private synchronized void setCurrentServer(URI serverUrl) {
    currentServerIndex = endpoint.getServerUrls().indexOf(serverUrl);
  }
||||||| 866e7f8

  private RequestAttempts.@Nullable DefiniteReply runAttempts(
      RequestAttempts attempts, HttpRequest.Builder request, String path)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<URI> serverUrls = orderServers();
    RequestAttempts.DefiniteReply reply = null;
    while (reply == null) {
      for (URI serverUrl : serverUrls) {
        attempts.startAttemptUnlessOpen(
            serverUrl, request.uri(URI.create(serverUrl + path)).build());
        reply = awaitServer(attempts, serverUrl);
        if (reply != null) {
          return reply;
        }
      }
      Duration backoff =
          Comparators.max(
              attempts.getRetryAfter(),
              Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS)));
      if (retryTimeout.minusNanos(System.nanoTime() - startNanos).compareTo(backoff) <= 0) {
        return null;
      }
      reply = attempts.awaitReply(backoff, null);
    }
    return reply;
  }

  /**
   * Returns null when the next server should be tried. A reply body that is still arriving extends
   * the wait up to {@code ATTEMPT_TIMEOUT}, because a second download would compete with it.
   */
  private static RequestAttempts.@Nullable DefiniteReply awaitServer(
      RequestAttempts attempts, URI serverUrl) throws InterruptedException {
    long startNanos = System.nanoTime();
    RequestAttempts.DefiniteReply reply;
    do {
      reply = attempts.awaitReply(FAILOVER_DELAY, serverUrl);
    } while (reply == null
        && attempts.pollProgress(serverUrl)
        && System.nanoTime() - startNanos < ATTEMPT_TIMEOUT.toNanos());
    return reply;
  }

  /** After a failover, one request per interval tests whether the nearest server has returned. */
  private synchronized List<URI> orderServers() {
    List<URI> serverUrls = new ArrayList<>(endpoint.getServerUrls());
    long nowNanos = System.nanoTime();
    if (currentServerIndex != 0
        && nowNanos - preferredServerTriedAtNanos < PREFERRED_SERVER_RETRY_INTERVAL.toNanos()) {
      Collections.rotate(serverUrls, -currentServerIndex);
    } else {
      preferredServerTriedAtNanos = nowNanos;
    }
    return serverUrls;
  }

  private synchronized void setCurrentServer(URI serverUrl) {
    currentServerIndex = endpoint.getServerUrls().indexOf(serverUrl);
  }
=======
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
}
