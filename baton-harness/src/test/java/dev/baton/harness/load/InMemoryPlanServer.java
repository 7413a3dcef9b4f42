package dev.baton.harness.load;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.json.JsonObject;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs plans in memory behind Baton's HTTP API. It never resends and never queries a status. */
final class InMemoryPlanServer implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
  private final HttpClient client =
      vertx.createHttpClient(
          new HttpClientOptions()
              .setProtocolVersion(HttpVersion.HTTP_2)
              .setHttp2ClearTextUpgrade(false));
  private final int providerPort;
  private final Map<String, JsonObject> statusesByTaskId = new HashMap<>();
  private final Map<String, JsonObject> unresolvedEffectsByKey = new HashMap<>();
  private final Map<String, Promise<JsonObject>> resultsByKey = new HashMap<>();

  InMemoryPlanServer(int providerPort) {
    this.providerPort = providerPort;
  }

  URI startRegion(boolean hasQuorum) {
    var server =
        vertx
            .createHttpServer()
            .requestHandler(
                request ->
                    request
                        .body()
                        .onSuccess(
                            body -> {
                              if (hasQuorum) {
                                handleRequest(request, body);
                              } else {
                                sendReply(request, 503, JsonObject.of("code", "NO_QUORUM"));
                              }
                            }));
    return URI.create("http://" + HOST + ":" + server.listen(0, HOST).await().actualPort());
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private void handleRequest(HttpServerRequest request, Buffer body) {
    String[] path = request.path().split("/", -1);
    if (path.length == 3) {
      sendReply(
          request, 200, JsonObject.of("effects", List.copyOf(unresolvedEffectsByKey.values())));
    } else if (path[2].equals("effects")) {
      unresolvedEffectsByKey.remove(path[3]);
      sendReply(
          request,
          getResult(path[3]).tryComplete(body.toJsonObject()) ? 201 : 200,
          JsonObject.of());
    } else if (path.length > 4) {
      sendReply(
          request,
          getResult(path[3] + "." + path[5]).tryComplete(JsonObject.of()) ? 201 : 200,
          JsonObject.of());
    } else if (statusesByTaskId.containsKey(path[3])) {
      sendReply(request, 200, statusesByTaskId.get(path[3]));
    } else if (request.method().equals(HttpMethod.PUT)) {
      runTask(path[3], body.toJsonObject().getJsonObject("input"));
      sendReply(request, 201, JsonObject.of());
    } else {
      sendReply(request, 404, JsonObject.of("code", "TASK_NOT_FOUND"));
    }
  }

  private void runTask(String taskId, JsonObject plan) {
    var status = JsonObject.of("state", "running", "owner_epoch", 1, "steps", new ArrayList<>());
    statusesByTaskId.put(taskId, status);
    Future<?> progress = Future.succeededFuture();
    for (Object step : plan.getJsonArray("steps")) {
      progress = progress.compose(_ -> runStep(taskId, (JsonObject) step));
    }
    progress.onSuccess(_ -> status.put("state", "completed"));
  }

  private Future<?> runStep(String taskId, JsonObject step) {
    if (step.containsKey("parallel")) {
      return Future.all(
          step.getJsonArray("parallel").stream()
              .map(member -> runStep(taskId, (JsonObject) member))
              .toList());
    }
    String name = step.getString("name");
    String key = taskId + "." + name;
    var status = JsonObject.of("name", name, "state", "pending", "effect_key", key);
    statusesByTaskId.get(taskId).getJsonArray("steps").add(status);
    JsonObject effect = step.getJsonObject("effect");
    if (effect != null) {
      sendCall(effect, key)
          .onSuccess(result -> getResult(key).complete(result))
          .onFailure(
              _ -> {
                status.put("state", "unresolved");
                unresolvedEffectsByKey.put(
                    key,
                    JsonObject.of(
                        "task_id",
                        taskId,
                        "step_name",
                        name,
                        "provider",
                        effect.getString("provider"),
                        "effect_key",
                        key));
              });
    } else if (step.containsKey("sleep_ms")) {
      vertx.setTimer(step.getLong("sleep_ms"), _ -> getResult(key).complete(JsonObject.of()));
    }
    return getResult(key)
        .future()
        .onSuccess(result -> status.put("state", "completed").put("result", result));
  }

  private Future<JsonObject> sendCall(JsonObject effect, String key) {
    return client
        .request(HttpMethod.POST, providerPort, HOST, effect.getString("path"))
        .compose(
            request ->
                request
                    .putHeader("Idempotency-Key", key)
                    .putHeader("Baton-Owner-Epoch", "1")
                    .putHeader("Baton-Test-Region", "1")
                    .send(effect.getJsonObject("body").toBuffer()))
        .compose(
            response ->
                response
                    .body()
                    .map(
                        body ->
                            JsonObject.of(
                                "outcome",
                                response.statusCode() == 200 ? "succeeded" : "declined",
                                "status_code",
                                response.statusCode(),
                                "body",
                                body.toJsonObject())));
  }

  private Promise<JsonObject> getResult(String key) {
    return resultsByKey.computeIfAbsent(key, _ -> Promise.promise());
  }

  private static void sendReply(HttpServerRequest request, int statusCode, JsonObject body) {
    request.response().setStatusCode(statusCode).end(body.toBuffer());
  }
}
