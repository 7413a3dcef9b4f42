package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.sdk.BatonClient;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ChildFuture;
import dev.baton.sdk.ChildTask;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskStatus;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests child tasks on a cluster with several shards. */
@Timeout(180)
class ChildTaskApiTest extends ServerTestBase {
  @Test
  void runsEachChildOnceAcrossATakeover() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");
    BatonClient client = createClient(cluster, "a1", TIMEOUT);
    try (var _ =
        BatonWorker.builder(cluster.createEndpoint("a1", "worker"), "a")
            .registerTaskType("trip", 1, Integer.class, ChildTaskApiTest::runTrip)
            .registerTaskType("leg", 1, Integer.class, ChildTaskApiTest::runLeg)
            .start()) {
      waitForMetric(cluster, "c1", "baton_shard_leaders 1.0");
      client.startTask("trip-1", "trip", TASK_COUNT);
      await().atMost(TIMEOUT).until(() -> receivedKeys.size() == TASK_COUNT);
      replyPermits.release(TASK_COUNT);
      // A call that is open at the crash would stay unresolved at this provider.
      List<String> legIds =
          client.getStatus("trip-1").steps().stream()
              .map(TaskStatus.StepStatus::childTaskId)
              .toList();
      for (String legId : legIds) {
        await().atMost(TIMEOUT).until(() -> client.getStatus(legId).steps().size() == 2);
      }
      for (int index = 0; index < TASK_COUNT; index++) {
        client.signalTask(legIds.get(index), "ticketed", true);
        if (index == TASK_COUNT / 2) {
          cluster.stopServer("c1");
        }
      }
      await().atMost(TIMEOUT).until(() -> client.getStatus("trip-1").steps().size() > TASK_COUNT);

      String childId = requireNonNull(client.getStatus("trip-1").steps().getFirst().childTaskId());
      assertThat(client.getStatus(childId).parentTaskId()).isEqualTo("trip-1");
      assertThat(
              cluster
                  .fetchPath("b1", "/v1/tasks/trip-1/events?follow=false&include_payloads=false")
                  .body())
          .contains(childId)
          .doesNotContain("\"input\"", "\"value\"");

      client.signalTask("trip-1", "confirmed", true);
      assertThat(client.awaitResult("trip-1", Integer.class, TIMEOUT))
          .isEqualTo(TASK_COUNT * (TASK_COUNT - 1) / 2);
      assertThat(receivedKeys).hasSize(TASK_COUNT);
    }
  }

  @Test
  void refusesAPlanWhoseChildNamesAnUnknownProvider() throws Exception {
    InProcessCluster cluster = startCluster("a1", "b1", "c1");

    HttpResponse<String> response =
        cluster.sendRequest(
            "a1",
            "PUT",
            "/v1/tasks/trip-1",
            """
        {"type": "plan", "input": {"steps": [{"name": "leg", "child": {"type": "plan", "input":
          {"steps": [{"name": "hold", "effect": {"provider": "ferry", "path": "/holds"}}]}}}]}}
        """);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("INVALID_PLAN", "ferry");
  }

  private static Integer runLeg(TaskContext context, Integer amount) {
    Integer captured =
        context.runEffect(
            "capture", EffectRequest.post("card", "/captures", amount, Integer.class));
    context.awaitSignal("ticketed", Boolean.class, Duration.ofHours(1));
    return captured;
  }

  private static Integer runTrip(TaskContext context, Integer childCount) {
    List<ChildFuture<Integer>> payments =
        IntStream.range(0, childCount)
            .mapToObj(
                index ->
                    context.startChildTask(
                        "payment-" + index, ChildTask.of("leg", index, Integer.class)))
            .toList();
    int sum = payments.stream().mapToInt(ChildFuture::get).sum();
    context.awaitSignal("confirmed", Void.class);
    return sum;
  }
}
