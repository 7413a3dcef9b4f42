package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.baton.server.http.endpoint.EffectEndpoints;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.json.JsonObject;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Calls the first server's HTTP API over HTTP/2. */
final class HttpInterface
    implements UserInterface.Client, UserInterface.Operator, UserInterface.BulkRepairer {
  private static final int CONNECTION_COUNT = 8;
  private static final Set<Integer> RETRYABLE_STATUS_CODES = Set.of(429, 503);

  private final LocalCluster cluster;
  private final HttpClient client;
  private final Context context;
  private final String authorization;
  private List<String> listedEffectKeys = List.of();

  private record Reply(int statusCode, Buffer body) {}

  HttpInterface(Vertx vertx, LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    context = vertx.getOrCreateContext();
    authorization = "Bearer " + cluster.readToken("operator");
    client =
        vertx.createHttpClient(
            new HttpClientOptions()
                .setSsl(true)
                .setUseAlpn(true)
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2MultiplexingLimit(Concurrency.THREAD_COUNT / CONNECTION_COUNT)
                .setTrustOptions(new PemTrustOptions().addCertPath(cluster.getCaFile().toString())),
            new PoolOptions().setHttp2MaxSize(CONNECTION_COUNT));
  }

  @Override
  public String getName() {
    return "HTTP";
  }

  @Override
  public void startPlan(String taskId, String plan) throws Exception {
    String body = "{\"type\":\"plan\",\"labels\":{\"order\":\"%s\"},\"input\":%s}";
    sendRequest(HttpMethod.PUT, "/v1/tasks/" + taskId, body.formatted(taskId, plan));
  }

  @Override
  public void signalTask(String taskId, String signalName, String value) throws Exception {
    sendRequest(HttpMethod.PUT, "/v1/tasks/" + taskId + "/signals/" + signalName, value);
  }

  @Override
  public String updateTask(String taskId, String updateName, String updateId, String value)
      throws Exception {
    String target = "/v1/tasks/%s/updates/%s/%s?wait=60s".formatted(taskId, updateName, updateId);
    return sendRequest(HttpMethod.PUT, target, value).toString();
  }

  @Override
  public void putSchedule(String scheduleId, String cron) throws Exception {
    var body =
        JsonObject.of("type", "plan", "input", JsonObject.of("steps", List.of()), "cron", cron);
    sendRequest(HttpMethod.PUT, "/v1/schedules/" + scheduleId, body.encode());
  }

  @Override
  public void deleteSchedule(String scheduleId) throws Exception {
    sendRequest(HttpMethod.DELETE, "/v1/schedules/" + scheduleId, "");
  }

  @Override
  public long countSchedules() throws Exception {
    return listItems("schedules", "", "id", Integer.MAX_VALUE).size();
  }

  @Override
  public void cancelTask(String taskId) throws Exception {
    sendRequest(HttpMethod.POST, "/v1/tasks/" + taskId + "/cancel", "");
  }

  @Override
  public Map<String, TaskRead> getTaskReads() {
    TaskRead readWithoutPayloads = (taskId, stepCount) -> readStatus(taskId, false, stepCount);
    return ImmutableMap.of(
        "Status without payloads, first read",
        readWithoutPayloads,
        "Status without payloads, second read",
        readWithoutPayloads,
        "Status without payloads, third read",
        readWithoutPayloads,
        "Status",
        (taskId, stepCount) -> readStatus(taskId, true, stepCount),
        "Events",
        (taskId, stepCount) -> readSteps(taskId + "/events?follow=false", stepCount));
  }

  void readStatus(String taskId, boolean includePayloads, int expectedStepCount) throws Exception {
    readSteps(taskId + "?include_payloads=" + includePayloads, expectedStepCount);
  }

  @Override
  public void listTasks(String filterName, String filterValue, int expectedCount) throws Exception {
    UserInterface.checkCount(countTasks(filterName, filterValue), expectedCount);
  }

  @Override
  public void listEffects(int expectedCount) throws Exception {
    listedEffectKeys = listEffectKeys();
    UserInterface.checkCount(listedEffectKeys.size(), expectedCount);
  }

  List<String> listEffectKeys() throws Exception {
    return listItems("effects", "state=unresolved", "effect_key", Integer.MAX_VALUE);
  }

  /** Returns the field {@code keyName} of up to {@code limit} items of a listing. */
  List<String> listItems(String collection, String filter, String keyName, int limit)
      throws Exception {
    List<String> keys = new ArrayList<>();
    for (String token = ""; token != null && keys.size() < limit; ) {
      String target =
          "/v1/%s?%s&page_size=%d&page_token=%s"
              .formatted(collection, filter, Math.min(5_000, limit - keys.size()), token);
      JsonObject page = sendRequest(HttpMethod.GET, target, "").toJsonObject();
      page.getJsonArray(collection)
          .forEach(item -> keys.add(((JsonObject) item).getString(keyName)));
      token = page.getString("next_page_token");
    }
    return keys;
  }

  @Override
  public void resolveListedEffects() throws Exception {
    for (List<String> keys :
        Lists.partition(listedEffectKeys, EffectEndpoints.MAX_BULK_EFFECT_COUNT)) {
      var body = JsonObject.of("effect_keys", keys, "outcome", "succeeded", "reason", "benchmark");
      Buffer reply = sendRequest(HttpMethod.POST, "/v1/effects/outcomes", body.encode());
      checkState(!reply.toString().contains("\"saved\":false"), "A resolution failed: %s", reply);
    }
  }

  @Override
  public void skipCompensation(String taskId, String stepName) throws Exception {
    postAction("/v1/tasks/%s/compensations/%s/skip".formatted(taskId, stepName), JsonObject.of());
  }

  @Override
  public void resendEffect(String effectKey) throws Exception {
    postAction("/v1/effects/" + effectKey + "/resend", JsonObject.of("attempt", 1));
  }

  @Override
  public void resetTask(String taskId, String stepName) throws Exception {
    postAction("/v1/tasks/" + taskId + "/reset", JsonObject.of("step", stepName));
  }

  @Override
  public void changeAllTasks(String action, String type) throws Exception {
    String token = null;
    do {
      var body =
          JsonObject.of(
              "filter", JsonObject.of("type", type), "dry_run", false, "page_token", token);
      token = postAction("/v1/bulk/" + action, body).toJsonObject().getString("next_page_token");
    } while (token != null);
  }

  private Buffer postAction(String target, JsonObject body) throws Exception {
    return sendRequest(HttpMethod.POST, target, body.put("reason", "benchmark").encode());
  }

  byte[] exportHistory(String taskId) throws Exception {
    return sendRequest(HttpMethod.GET, "/v1/tasks/" + taskId + "/history", "").getBytes();
  }

  void waitUntilReady() throws Exception {
    for (String url : cluster.getServerUrls()) {
      Concurrency.waitUntil(
          url + " is ready",
          () ->
              startRequest(url, HttpMethod.GET, "/readyz", "")
                  .map(reply -> reply.statusCode() == 200)
                  .otherwise(false)
                  .await());
    }
  }

  void waitForWorker() throws Exception {
    Concurrency.waitUntil(
        "a worker is connected",
        () ->
            !sendRequest(HttpMethod.GET, "/v1/cluster", "")
                .toJsonObject()
                .getJsonArray("workers")
                .isEmpty());
  }

  void waitUntilAllFinished() throws Exception {
    Concurrency.waitUntil("no task is running", () -> countTasks("state", "running") == 0);
  }

  /** Polls the last server, so that the caches of the first stay cold. */
  void waitForEvent(String taskId, int afterSequence, String expectedText) throws Exception {
    String target =
        "/v1/tasks/%s/events?follow=false&include_payloads=false&after_sequence=%d"
            .formatted(taskId, afterSequence);
    Concurrency.waitUntil(
        "taskId=%s has an event with %s".formatted(taskId, expectedText),
        () ->
            startRequest(cluster.getServerUrls().getLast(), HttpMethod.GET, target, "")
                .await()
                .body()
                .toString()
                .contains(expectedText));
  }

  private int countTasks(String filterName, String filterValue) throws Exception {
    return listItems("tasks", filterName + "=" + filterValue, "id", PAGE_SIZE).size();
  }

  /** Counts without parsing JSON, to leave the CPU to the servers. Only steps have a kind. */
  private void readSteps(String taskTarget, int expectedStepCount) throws Exception {
    String document = sendRequest(HttpMethod.GET, "/v1/tasks/" + taskTarget, "").toString();
    int stepCount = 0;
    for (int index = 0; (index = document.indexOf("kind\":", index + 1)) >= 0; ) {
      stepCount++;
    }
    UserInterface.checkCount(stepCount, expectedStepCount);
  }

  private Buffer sendRequest(HttpMethod method, String target, String body) throws Exception {
    Reply reply =
        Concurrency.pollUntil(
            target + " is answered",
            () -> startRequest(cluster.getServerUrls().getFirst(), method, target, body).await(),
            attempt -> !RETRYABLE_STATUS_CODES.contains(attempt.statusCode()));
    checkState(reply.statusCode() / 100 == 2, "%s %s failed: %s", method, target, reply);
    return reply.body();
  }

  private Future<Reply> startRequest(
      String serverUrl, HttpMethod method, String target, String body) {
    var options =
        new RequestOptions()
            .setMethod(method)
            .setAbsoluteURI(serverUrl + target)
            .putHeader("Authorization", authorization);
    Promise<Reply> reply = Promise.promise();
    // On another thread, the reply could arrive before its body handler is set.
    context.runOnContext(
        _ ->
            client
                .request(options)
                .compose(request -> body.isEmpty() ? request.send() : request.send(body))
                .compose(
                    response ->
                        response.body().map(content -> new Reply(response.statusCode(), content)))
                .onComplete(reply));
    return reply.future();
  }
}
