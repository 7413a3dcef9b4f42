package dev.baton.server.http;

import com.google.protobuf.ByteString;
import dev.baton.protocol.CallCounters;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.TaskTypeCount;
import dev.baton.server.cluster.ClusterStatus;
import dev.baton.server.cluster.ClusterStatus.NodeInfo;
import java.util.List;
import java.util.Map;

/** The states of {@link FakeCluster} that only the console's tests need. */
final class ConsoleSamples {
  static final String SLOW_CAUSE = "log writes take 300 ms";

  private ConsoleSamples() {}

  /** Returns the task of {@link Samples#createTask} with a third step, which waits for a signal. */
  static TaskSnapshot createWaitingTask(String taskId, TaskState state) {
    var task = Samples.createTask(taskId, ByteString.copyFromUtf8("{}")).toBuilder();
    int sequence = task.getEventsCount();
    task.getSummaryBuilder().setState(state);
    task.addEventsBuilder()
        .setSequence(sequence)
        .setTimeMillis(4000)
        .setOwnerEpoch(7)
        .getStepScheduledBuilder()
        .setStepIndex(2)
        .setDefinition(
            StepDefinition.newBuilder()
                .setName("approve")
                .setKind(StepKind.STEP_KIND_SIGNAL)
                .setSignalName("manager/approval"));
    return task.build();
  }

  static ShardSummary createSummaryWithHaltedTasks() {
    return ShardSummary.newBuilder()
        .setSuspendedTaskCount(20)
        .setCompensationFailedTaskCount(2)
        .putConflictedCountsByProvider("card", 1)
        .addTasksWithoutWorker(createTypeCount("refund", 0, 4))
        .addTasksWithoutWorker(createTypeCount("booking", 2, 3))
        .build();
  }

  static ClusterStatus createHealthyStatus() {
    return createStatus(
        createNode("a", null, false, List.of(), List.of()),
        createNode("b", null, false, List.of(), List.of()),
        createNode("c", null, false, List.of(), List.of()));
  }

  static ClusterStatus createDegradedStatus() {
    return createStatus(
        createNode("a", SLOW_CAUSE, false, List.of(), List.of()),
        createNode("b", null, true, List.of(), List.of()),
        createNode("c", null, false, List.of(11, 2), List.of(5)));
  }

  private static TaskTypeCount createTypeCount(String name, int version, int taskCount) {
    return TaskTypeCount.newBuilder()
        .setType(TaskType.newBuilder().setName(name).setVersion(version))
        .setTaskCount(taskCount)
        .build();
  }

  private static ClusterStatus createStatus(NodeInfo... nodes) {
    ClusterStatus base = Samples.createStatusWithoutRegionC();
    return new ClusterStatus(
        base.observerName(), List.of(nodes), base.shards(), base.workers(), base.membership());
  }

  private static NodeInfo createNode(
      String region,
      String slowCause,
      boolean leadersEvacuated,
      List<Integer> lostShards,
      List<Integer> unconfirmedShards) {
    return new NodeInfo(
        region + "1",
        region,
        "127.0.0.1:" + Map.of("a", 7100, "b", 7200, "c", 7300).get(region),
        "0.2.0",
        /* formatVersion= */ 4,
        MemberState.MEMBER_STATE_ACTIVE,
        /* reachable= */ true,
        /* ready= */ true,
        /* draining= */ false,
        slowCause,
        leadersEvacuated,
        /* replicaCount= */ 1,
        /* leaderCount= */ 0,
        List.of(),
        lostShards,
        unconfirmedShards,
        Map.of(),
        CallCounters.getDefaultInstance());
  }
}
