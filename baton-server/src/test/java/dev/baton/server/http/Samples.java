package dev.baton.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.baton.protocol.CallCounters;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.Membership;
import dev.baton.protocol.StepId;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskType;
import dev.baton.server.cluster.ClusterLoad;
import dev.baton.server.cluster.ClusterStatus;
import dev.baton.server.cluster.ClusterStatus.NodeInfo;
import dev.baton.server.cluster.ClusterStatus.ShardInfo;
import dev.baton.server.cluster.ClusterStatus.WorkerInfo;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Data for {@link FakeCluster}. */
final class Samples {
  static final String CAPTURE_KEY = "bbbbbbbbbbbbbbbbbbbb";
  private static final String TASK =
      """
      summary { type: "plan" state: TASK_STATE_RUNNING started_at_millis: 1000 owner_epoch: 7
        owner { worker_name: "worker-b" region: "b" } labels { key: "customer" value: "<b>17</b>" } }
      events { sequence: 0 time_millis: 1000 owner_epoch: 3
        started { type: "plan" input: '{"price":\\n19.90}' } }
      events { sequence: 1 time_millis: 1100 owner_epoch: 3 step_scheduled {
        effect_key: "aaaaaaaaaaaaaaaaaaaa" definition { name: "reserve" kind: STEP_KIND_EFFECT
          request { provider: "hotel" method: "POST" path: "/reservations" } } } }
      events { sequence: 2 time_millis: 1200 owner_epoch: 3 step_completed {
        attempt_count: 1 result { outcome: OUTCOME_SUCCEEDED response { status_code: 200 } } } }
      events { sequence: 3 time_millis: 1300 owner_epoch: 3 step_scheduled { step_index: 1
        effect_key: "bbbbbbbbbbbbbbbbbbbb" definition { name: "capture" kind: STEP_KIND_EFFECT
          request { provider: "card" method: "POST" path: "/captures"
            body: '{"amount":19.90,"order":9007199254740993,"note":"<img src=x>"}' } } } }
      events { sequence: 4 time_millis: 3000 owner_epoch: 7 effect_progressed { step_index: 1
        state: STEP_STATE_UNRESOLVED attempt: 1 reason: "gateway_unreachable" } }
      unresolved_effects { step { step_index: 1 } step_name: "capture" provider: "card"
        effect_key: "bbbbbbbbbbbbbbbbbbbb" reason: "gateway_unreachable" listed_at_millis: 3000
        attempt_count: 1 }
      """;

  private Samples() {}

  /** Returns a task with one completed effect and one unresolved effect. */
  static TaskSnapshot createTask(String taskId, ByteString responseBody) {
    var task = TaskSnapshot.newBuilder();
    try {
      TextFormat.merge(TASK, task);
    } catch (TextFormat.ParseException e) {
      throw new IllegalStateException(e);
    }
    task.getSummaryBuilder().setTaskId(taskId);
    task.getEventsBuilder(2)
        .getStepCompletedBuilder()
        .getResultBuilder()
        .getResponseBuilder()
        .setBody(responseBody);
    return task.build();
  }

  /** Every tenth effect is a capture, and the others are authorizations. */
  static List<EffectSummary> createEffects(String taskId, int effectCount) {
    return IntStream.range(0, effectCount).mapToObj(index -> createEffect(taskId, index)).toList();
  }

  /** Each reachable node finishes one call in each millisecond, with a delay of 50 ms. */
  static ClusterStatus createStatusWithoutRegionC() {
    var type = TaskType.newBuilder().setName("plan").setVersion(1).build();
    return new ClusterStatus(
        "a1",
        List.of(createNode("a", true), createNode("b", true), createNode("c", false)),
        List.of(new ShardInfo(0, "a1", 2, List.of("a1", "b1", "c1"))),
        List.of(
            new WorkerInfo("<i>worker</i>", "b", List.of(type), List.of("a1", "b1"), "0.2.0", 4)),
        Membership.getDefaultInstance(),
        ClusterLoad.UNKNOWN);
  }

  private static EffectSummary createEffect(String taskId, int index) {
    StepId step = StepId.newBuilder().setTaskId(taskId).setStepIndex(index).build();
    return EffectSummary.newBuilder()
        .setStep(step)
        .setStepName(index % 10 == 0 ? "capture" : "authorize")
        .setProvider("card")
        .setEffectKey(EffectKeys.deriveKey("zimlo", step, 0, ""))
        .setReason("gateway_unreachable")
        .setListedAtMillis(3000)
        .setAttemptCount(1)
        .build();
  }

  private static NodeInfo createNode(String region, boolean isReachable) {
    long uptimeMillis = System.currentTimeMillis() % 1_000_000_000;
    var counters =
        CallCounters.newBuilder()
            .setSampledAtMillis(uptimeMillis)
            .setCallCount(uptimeMillis)
            .setDelaySampleCount(uptimeMillis)
            .setDelaySumMicros(uptimeMillis * 50_000);
    return new NodeInfo(
        region + "1",
        region,
        "127.0.0.1:7100",
        MemberState.MEMBER_STATE_ACTIVE,
        isReachable,
        isReachable,
        false,
        1,
        0,
        List.of(),
        counters.build(),
        isReachable ? region : "",
        0,
        Map.of("node", Instant.parse("2100-01-01T00:00:00Z").toEpochMilli()),
        isReachable ? "0.2.0" : null);
  }
}
