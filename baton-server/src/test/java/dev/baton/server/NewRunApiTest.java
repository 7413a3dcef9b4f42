package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests what clients and operators see of a task that continues as a new run. */
@Timeout(180)
class NewRunApiTest extends ServerTestBase {
  private static final String TASK_ID = "l".repeat(255);
  private static final String PATH = "/v1/tasks/" + TASK_ID;

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  @AutoClose BatonWorker worker;

  /** Each run adds ten signals to the total. */
  private static Integer addAmounts(TaskContext context, Integer total) {
    int sum =
        context.runEffect("capture", EffectRequest.post("card", "/captures", total, Integer.class));
    for (int index = 0; index < 10; index++) {
      sum += context.awaitSignal("amount", Integer.class);
    }
    return sum >= 30 ? Integer.valueOf(sum) : context.continueAsNewRun(sum);
  }

  private static void sendSignals(BatonClient client, int count) throws InterruptedException {
    for (int index = 0; index < count; index++) {
      client.signalTask(TASK_ID, "amount", "signal-" + index, 1);
    }
  }

  @Test
  void keepsTheIdTheSignalsAndTheEarlierRuns() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    worker =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType("sum", 1, Integer.class, NewRunApiTest::addAmounts)
            .start();
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    replyPermits.release(3);
    client.startTask(TASK_ID, "sum", 0);
    Future<Integer> result =
        executor.submit(() -> client.awaitResult(TASK_ID, Integer.class, TIMEOUT));

    sendSignals(client, 25);
    await().atMost(TIMEOUT).until(() -> cluster.fetchPath("b1", PATH).body().contains("\"run\":3"));
    sendSignals(client, 29);
    assertThat(result).isNotDone();
    assertThat(cluster.sendRequest("c1", "PUT", PATH + "/signals/amount/signal-15", "2").body())
        .contains("SIGNAL_CONFLICT");
    sendSignals(client, 30);

    assertThat(result.get()).isEqualTo(30);
    String runId =
        new ObjectMapper()
            .readTree(cluster.fetchPath("b1", PATH).body())
            .path("previous_run_id")
            .asText();
    assertThat(cluster.fetchPath("c1", "/v1/tasks/" + runId).body())
        .contains("\"run\":2", "\"input\":10", "has continued as a new run");
    assertThat(cluster.fetchPath("c1", "/v1/effects/" + List.copyOf(receivedKeys).get(1)).body())
        .contains(runId);
    assertThat(cluster.sendRequest("a1", "PUT", "/v1/tasks/" + runId, "{\"type\":\"sum\"}").body())
        .contains("reserved");
    assertThat(
            cluster
                .sendRequest("a1", "POST", PATH + "/delete-payloads", "{\"reason\":\"test\"}")
                .statusCode())
        .isEqualTo(200);
    assertThat(cluster.fetchPath("a1", "/v1/tasks").body()).contains("\"tasks\":[]");
  }
}
