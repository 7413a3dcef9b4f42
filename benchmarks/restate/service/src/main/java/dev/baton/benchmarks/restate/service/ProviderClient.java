package dev.baton.benchmarks.restate.service;

import static dev.baton.benchmarks.restate.service.Documents.MAPPER;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.benchmarks.restate.service.Documents.Effect;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Calls providers over HTTP/2 on one event loop. Its methods block the calling virtual thread. */
final class ProviderClient {
  private static final int MAX_STREAMS_PER_CONNECTION = 128;
  private static final int MAX_CONNECTIONS_PER_PROVIDER = 256;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(500);

  /** {@code needsStatusQuery} is true if a resend is unsafe and the provider answers queries. */
  record Provider(String host, int port, long timeoutMillis, boolean needsStatusQuery) {}

  private final Context eventLoop;
  private final String regionIndex;
  private final Map<String, Provider> providers;
  private final HttpClient client;

  ProviderClient(Context eventLoop, String regionIndex, Map<String, Provider> providers) {
    this.eventLoop = eventLoop;
    this.regionIndex = regionIndex;
    this.providers = providers;
    var options =
        new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setHttp2ClearTextUpgrade(false)
            .setHttp2MultiplexingLimit(MAX_STREAMS_PER_CONNECTION)
            .setHttp2MaxPoolSize(MAX_CONNECTIONS_PER_PROVIDER);
    client = eventLoop.owner().createHttpClient(options);
  }

  /** Retries here, because an exception in a run block makes Restate replay the whole task. */
  Reply sendCall(Effect effect, String key) throws IOException, InterruptedException {
    Provider provider = requireNonNull(providers.get(effect.provider()));
    Buffer body = Buffer.buffer(MAPPER.writeValueAsBytes(effect.body()));
    RequestOptions request =
        createRequest(provider, HttpMethod.POST, effect.path())
            .putHeader("content-type", "application/json")
            .putHeader("idempotency-key", key);
    while (true) {
      Optional<Reply> reply = sendRequest(request, body);
      if (reply.isEmpty() && provider.needsStatusQuery()) {
        reply = queryOutcome(provider, key);
      }
      if (reply.isPresent() && !reply.get().isRejection()) {
        return reply.get();
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Returns empty if the provider does not know the key. */
  private Optional<Reply> queryOutcome(Provider provider, String key)
      throws IOException, InterruptedException {
    RequestOptions request = createRequest(provider, HttpMethod.GET, "/effects/" + key);
    while (true) {
      Reply reply = sendRequest(request, Buffer.buffer()).orElse(null);
      if (reply != null && !reply.isRejection()) {
        if (reply.statusCode() == 404) {
          return Optional.empty();
        }
        JsonNode status = MAPPER.readTree(reply.body());
        if (status.path("state").asText().equals("completed")) {
          byte[] body = MAPPER.writeValueAsBytes(status.path("body"));
          return Optional.of(new Reply(status.path("status_code").asInt(), body));
        }
      }
      Thread.sleep(QUERY_INTERVAL);
    }
  }

  private RequestOptions createRequest(Provider provider, HttpMethod method, String path) {
    return new RequestOptions()
        .setMethod(method)
        .setHost(provider.host())
        .setPort(provider.port())
        .setURI(path)
        .setIdleTimeout(provider.timeoutMillis())
        .putHeader("baton-test-region", regionIndex);
  }

  /** Returns empty if no reply arrived, in which case the request may have been applied. */
  private Optional<Reply> sendRequest(RequestOptions options, Buffer body) {
    var reply = new CompletableFuture<Optional<Reply>>();
    eventLoop.runOnContext(
        _ ->
            client
                .request(options)
                .compose(request -> request.send(body).compose(ProviderClient::readReply))
                .onComplete(result -> reply.complete(Optional.ofNullable(result.result()))));
    return reply.join();
  }

  private static Future<Reply> readReply(HttpClientResponse response) {
    return response.body().map(body -> new Reply(response.statusCode(), body.getBytes()));
  }
}
