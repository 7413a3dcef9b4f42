package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.Update;
import dev.baton.sdk.UpdateRejectedException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests {@code PUT /v1/tasks/{id}/updates/{name}/{update_id}} on a cluster. */
@Timeout(180)
class UpdateApiTest extends ServerTestBase {
  private static final String PATH = "/v1/tasks/trip/updates/change/";

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  @AutoClose BatonWorker worker;
  private InProcessCluster cluster;
  private BatonClient client;

  /** Answers each length with a text of that length, and ends at a length of 0. */
  private static String answerUpdates(TaskContext context, String input) {
    context.awaitSignal("open", Void.class);
    while (true) {
      Update<Integer> update = context.awaitUpdate("change", Integer.class);
      if (update.getValue() == 0) {
        return "done";
      } else if (update.getValue() < 0) {
        update.reject("The length is negative.");
      } else {
        update.reply("x".repeat(update.getValue()));
      }
    }
  }

  @BeforeEach
  void startTask() throws Exception {
    cluster = startCluster("a1", "b1", "c1");
    worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType("answer", 1, String.class, UpdateApiTest::answerUpdates)
            .start();
    client = createClient(cluster, "a1", TIMEOUT);
    client.startTask("trip", "answer", "input");
  }

  private HttpResponse<String> sendUpdate(String nodeName, String idAndQuery, String value) {
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .until(
            () -> cluster.sendRequest(nodeName, "PUT", PATH + idAndQuery, value),
            response -> response.statusCode() != 503 && response.statusCode() != 429);
  }

  private static void assertReply(HttpResponse<String> response, int statusCode, String text) {
    assertThat(response.body()).contains(text);
    assertThat(response.statusCode()).isEqualTo(statusCode);
  }

  @Test
  void givesTheSameAnswerInEveryRegionAndAfterTheTaskHasFinished() throws Exception {
    client.signalTask("trip", "open", true);
    String largeResult =
        client.updateTask("trip", "change", "large", 100_000, String.class, TIMEOUT);
    assertThat(largeResult).hasSize(100_000);
    assertReply(
        sendUpdate("b1", "small?wait=60s", "3"),
        200,
        "{\"state\":\"completed\",\"result\":\"xxx\"}");
    assertThatThrownBy(
            () -> client.updateTask("trip", "change", "negative", -1, String.class, TIMEOUT))
        .isInstanceOf(UpdateRejectedException.class)
        .hasMessage("The length is negative.");
    assertReply(sendUpdate("c1", "malformed?wait=60s", "\"fifty\""), 422, "UPDATE_REJECTED");
    assertReply(sendUpdate("c1", "last?wait=60s", "0"), 422, "has ended");
    assertThat(client.awaitResult("trip", String.class, TIMEOUT)).isEqualTo("done");

    for (String nodeName : List.of("a1", "b1", "c1")) {
      assertReply(sendUpdate(nodeName, "small?wait=0s", " 3"), 200, "xxx");
      assertReply(sendUpdate(nodeName, "large?wait=0s", "100000"), 200, largeResult);
      assertReply(sendUpdate(nodeName, "negative", "-1"), 422, "The length is negative.");
      assertReply(sendUpdate(nodeName, "small", "4"), 409, "UPDATE_CONFLICT");
      assertReply(sendUpdate(nodeName, "new", "4"), 422, "has ended");
    }
    assertThat(cluster.fetchPath("a1", "/v1/tasks/trip").body())
        .contains(
            "\"update_id\":\"small\",\"value\":3},\"reply\":{\"state\":\"completed\",\"result\":\"xxx\"}}");
    assertThat(cluster.fetchPath("a1", "/v1/tasks/trip/events?include_payloads=false").body())
        .contains("update_received", "update_answered", "rejected")
        .doesNotContain("xxx", "is negative");

    assertReply(
        cluster.sendRequest(
            "a1", "POST", "/v1/tasks/trip/delete-payloads", "{\"reason\":\"test\"}"),
        200,
        "trip");
    assertReply(sendUpdate("b1", "small", "3"), 404, "TASK_NOT_FOUND");
  }

  @Test
  void waitsForAnAnswerAcrossTheLossOfAServer() throws Exception {
    assertReply(sendUpdate("b1", "early?wait=0s", "1"), 202, "{\"state\":\"pending\"}");
    assertReply(sendUpdate("b1", "early?wait=61s", "1"), 400, "at most 60s");
    Future<String> result =
        executor.submit(
            () -> client.updateTask("trip", "change", "early", 1, String.class, TIMEOUT));
    assertThatThrownBy(
            () ->
                client.updateTask(
                    "trip", "change", "next", 2, String.class, Duration.ofMillis(2_500)))
        .isInstanceOf(TimeoutException.class);

    cluster.stopServer("c1");
    client.signalTask("trip", "open", true);

    assertThat(result.get()).isEqualTo("x");
    assertReply(sendUpdate("b1", "next?wait=60s", "2"), 200, "xx");
  }

  @Test
  void endsAWaitWhenTheTaskIsCancelled() throws Exception {
    Future<HttpResponse<String>> response =
        executor.submit(() -> sendUpdate("b1", "early?wait=50s", "1"));
    assertReply(sendUpdate("c1", "early?wait=2s", "1"), 202, "pending");

    client.cancelTask("trip");

    assertReply(response.get(), 422, "has ended");
  }
}
