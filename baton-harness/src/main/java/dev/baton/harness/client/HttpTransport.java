package dev.baton.harness.client;

import dev.baton.harness.client.TaskClient.Reply;
import dev.baton.harness.client.TaskClient.Request;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.system.EventLoops;
import dev.baton.protocol.ShardHint;
import dev.baton.sdk.failover.ShardRoutes;
import io.netty.handler.timeout.ReadTimeoutException;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends HTTP/2 requests with a timeout. Bodies are encoded and decoded on its event loops. */
public final class HttpTransport implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(HttpTransport.class);
  private static final int EVENT_LOOP_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 1, 6);
  private static final int TIMEOUT_MILLIS = (int) TaskClient.REQUEST_TIMEOUT.toMillis();
  private static final int MAX_CONNECTIONS_PER_SERVER = 8;
  private static final int MAX_STREAMS_PER_CONNECTION = 1024;
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int MAX_LOGGED_REPLY_COUNT = 10;
  private static final long HTTP2_CANCEL = 8;

  public record Response(
      int statusCode, @Nullable String shardHint, Buffer body, long sentNanos, long receivedNanos) {
    public <T> Reply<T> createReply(ReplyCode code, @Nullable T value) {
      return new Reply<>(code, sentNanos, receivedNanos, value);
    }
  }

  /** Throws for a response that the interface does not permit. */
  @FunctionalInterface
  public interface ResponseDecoder<T> {
    Reply<T> decode(Response response) throws IOException;
  }

  private record EventLoop(Context context, HttpClient client) {}

  private final Vertx vertx = EventLoops.createVertx(EVENT_LOOP_COUNT);
  private final List<EventLoop> eventLoops = new CopyOnWriteArrayList<>();
  private final List<List<URI>> serversByRegion;
  private final List<ShardRoutes> routesByRegion;
  private final Map<String, String> headers;
  private final int attemptTimeoutMillis;
  private final AtomicInteger unexpectedReplyCount = new AtomicInteger();

  public HttpTransport(List<List<URI>> serversByRegion) {
    this(serversByRegion, Map.of(), null, TaskClient.REQUEST_TIMEOUT);
  }

  /** Adds {@code headers} to every request, and uses TLS unless {@code trustManagers} is null. */
  HttpTransport(
      List<List<URI>> serversByRegion,
      Map<String, String> headers,
      @Nullable TrustManagerFactory trustManagers,
      Duration attemptTimeout) {
    attemptTimeoutMillis = (int) attemptTimeout.toMillis();
    this.headers = headers;
    this.serversByRegion = serversByRegion;
    routesByRegion = serversByRegion.stream().map(ShardRoutes::new).toList();
    var options =
        new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setHttp2ClearTextUpgrade(false)
            .setHttp2MultiplexingLimit(MAX_STREAMS_PER_CONNECTION)
            .setHttp2ConnectionWindowSize(WINDOW_BYTES)
            .setInitialSettings(new Http2Settings().setInitialWindowSize(WINDOW_BYTES))
            .setConnectTimeout(TIMEOUT_MILLIS)
            // Failures are silent, so only a timeout replaces the connection to a crashed server.
            .setIdleTimeoutUnit(TimeUnit.MILLISECONDS)
            .setReadIdleTimeout(attemptTimeoutMillis + TIMEOUT_MILLIS);
    if (trustManagers != null) {
      options.setSsl(true).setUseAlpn(true).setTrustOptions(TrustOptions.wrap(trustManagers));
    }
    var poolOptions = new PoolOptions().setHttp2MaxSize(MAX_CONNECTIONS_PER_SERVER);
    while (eventLoops.size() < EVENT_LOOP_COUNT) {
      vertx
          .deployVerticle(
              context -> {
                HttpClient client =
                    vertx
                        .httpClientBuilder()
                        .with(options)
                        .with(poolOptions)
                        // A broken connection fails its requests; without a handler it is also
                        // logged.
                        .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                        .build();
                eventLoops.add(new EventLoop(context, client));
                return Future.succeededFuture();
              })
          .await();
    }
  }

  public <T> Request<T> createRequest(
      HttpMethod method,
      String target,
      @Nullable Supplier<Buffer> body,
      ResponseDecoder<T> decoder) {
    return createRequest(method, target, /* routedTaskId= */ null, body, decoder);
  }

  /** Goes to the region's server that holds {@code routedTaskId}, once a reply has named it. */
  <T> Request<T> createRequest(
      HttpMethod method,
      String target,
      @Nullable String routedTaskId,
      @Nullable Supplier<Buffer> body,
      ResponseDecoder<T> decoder) {
    return (regionIndex, handler) -> {
      ShardRoutes routes = routesByRegion.get(regionIndex);
      int serverIndex =
          routedTaskId == null ? ShardRoutes.UNKNOWN : routes.findServer(() -> routedTaskId);
      List<URI> servers = serversByRegion.get(regionIndex);
      URI server =
          serverIndex == ShardRoutes.UNKNOWN ? pickRandomly(servers) : servers.get(serverIndex);
      EventLoop eventLoop = pickRandomly(eventLoops);
      var options =
          new RequestOptions()
              .setMethod(method)
              .setHost(server.getHost())
              .setPort(server.getPort())
              .setURI(target)
              .setConnectTimeout(attemptTimeoutMillis);
      eventLoop
          .context()
          .runOnContext(
              _ -> {
                long sentNanos = System.nanoTime();
                sendWithTimeout(eventLoop.client(), options, body, sentNanos)
                    .onComplete(
                        response -> {
                          if (routedTaskId != null && response.shardHint() != null) {
                            routes.recordHint(response.shardHint());
                          }
                          handler.accept(decodeResponse(target, response, decoder));
                        },
                        _ -> {
                          routes.removeServer(serverIndex);
                          handler.accept(
                              new Reply<>(ReplyCode.NO_REPLY, sentNanos, System.nanoTime(), null));
                        });
              });
    };
  }

  @Override
  public void close() {
    try {
      vertx.close().await(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      // A connection with unsent data for a crashed server never finishes closing.
      logger.warn("Abandoned connections that did not close within {} ms", TIMEOUT_MILLIS);
    }
  }

  /**
   * The timeout excludes the wait for the event loop. Otherwise a lagging loop would time out its
   * own requests, and their retries would keep it saturated.
   */
  private Future<Response> sendWithTimeout(
      HttpClient client, RequestOptions options, @Nullable Supplier<Buffer> body, long sentNanos) {
    Promise<Response> response = Promise.promise();
    long timerId =
        vertx.setTimer(attemptTimeoutMillis, _ -> response.tryFail(ReadTimeoutException.INSTANCE));
    client
        .request(options)
        .compose(
            request -> {
              request.exceptionHandler(response::tryFail);
              headers.forEach(request::putHeader);
              Future<Response> received = sendRequest(request, body, sentNanos);
              response.future().onFailure(failure -> resetIfTimedOut(request, failure));
              return received;
            })
        .onComplete(response::tryComplete, response::tryFail);
    return response.future().onComplete(_ -> vertx.cancelTimer(timerId));
  }

  /** A reset on a broken connection would fail its other streams recursively. */
  private static void resetIfTimedOut(HttpClientRequest request, Throwable failure) {
    if (failure instanceof ReadTimeoutException) {
      request.reset(HTTP2_CANCEL);
    }
  }

  private static Future<Response> sendRequest(
      HttpClientRequest request, @Nullable Supplier<Buffer> body, long sentNanos) {
    var head =
        body == null
            ? request.send()
            : request.putHeader("content-type", "application/json").send(body.get());
    return head.compose(
        response ->
            response
                .body()
                .map(
                    bytes ->
                        new Response(
                            response.statusCode(),
                            response.getHeader(ShardHint.HEADER_NAME),
                            bytes,
                            sentNanos,
                            System.nanoTime())));
  }

  private <T> Reply<T> decodeResponse(
      String target, Response response, ResponseDecoder<T> decoder) {
    try {
      return decoder.decode(response);
    } catch (IOException | RuntimeException e) {
      if (unexpectedReplyCount.incrementAndGet() <= MAX_LOGGED_REPLY_COUNT) {
        logger.warn(
            "Unexpected reply to {}: statusCode={}, cause={}",
            target,
            response.statusCode(),
            e.toString());
      }
      return response.createReply(ReplyCode.UNEXPECTED, null);
    }
  }

  private static <T> T pickRandomly(List<T> values) {
    return values.get(ThreadLocalRandom.current().nextInt(values.size()));
  }
}
