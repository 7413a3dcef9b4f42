package dev.baton.server.http;

import com.google.protobuf.ByteString;
import dev.baton.protocol.CallCounters;
import dev.baton.protocol.LeaderLimit;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.StageDelay;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskType;
import dev.baton.protocol.TaskTypeCount;
import dev.baton.server.cluster.ClusterLoad;
import dev.baton.server.cluster.ClusterLoad.NodeLoad;
import dev.baton.server.cluster.ClusterStatus;
import dev.baton.server.cluster.ClusterStatus.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** The states of {@link FakeCluster} that need an operator. */
final class ConsoleSamples {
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
        .setDataLossSuspected(true)
        .setSuspendedTaskCount(20)
        .setCompensationFailedTaskCount(2)
        .putConflictedCountsByProvider("card", 1)
        .addTasksWithoutWorker(createTypeCount("refund", 0, 4))
        .addTasksWithoutWorker(createTypeCount("booking", 2, 3))
        .build();
  }

  static ClusterStatus createHealthyStatus() {
    return createStatus(
        createNode("a", 0, Map.of()), createNode("b", 0, Map.of()), createNode("c", 0, Map.of()));
  }

  static ClusterStatus createStatusWithoutLeader() {
    ClusterStatus base = createHealthyStatus();
    return new ClusterStatus(
        base.observerName(),
        base.nodes(),
        List.of(new ClusterStatus.ShardInfo(0, null, 2, List.of("a1", "b1", "c1"))),
        base.workers(),
        base.membership(),
        base.load());
  }

  static ClusterStatus createDegradedStatus() {
    return createStatus(
        createNode("a", 0, Map.of()),
        createNode("b", 0, Map.of("node", 1_000L)),
        createNode("c", 2, Map.of()));
  }

  /** Server a1 is slow, region b is evacuated, and server c1 is overloaded. */
  static ClusterStatus createLoadedStatus() {
    ClusterStatus base = createHealthyStatus();
    ServerLoad load =
        ServerLoad.newBuilder()
            .setCpuUsedMillicores(6_400)
            .setCpuAvailableMillicores(8_000)
            .setCallsPerSecond(10_000)
            .setShardThreads(StageDelay.newBuilder().setMeanMillis(140))
            .build();
    LeaderLimit limit =
        LeaderLimit.newBuilder().setMaxLeaderCount(2).setCause("its <i>disk</i> is slow").build();
    return new ClusterStatus(
        base.observerName(),
        base.nodes(),
        base.shards(),
        base.workers(),
        base.membership().toBuilder().setEvacuatedRegion("b").build(),
        new ClusterLoad(
            OptionalDouble.of(0.96),
            Map.of(
                "a1", new NodeLoad("a1", load, limit, null),
                "b1", new NodeLoad("b1", load, null, null),
                "c1", new NodeLoad("c1", load, null, "its heap is 91% full"))));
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
        base.observerName(),
        List.of(nodes),
        base.shards(),
        base.workers(),
        base.membership(),
        base.load());
  }

  private static NodeInfo createNode(
      String region, int incompleteReplicaCount, Map<String, Long> certificateExpiriesMillis) {
    return new NodeInfo(
        region + "1",
        region,
        "127.0.0.1:" + Map.of("a", 7100, "b", 7200, "c", 7300).get(region),
        MemberState.MEMBER_STATE_ACTIVE,
        /* reachable= */ true,
        /* ready= */ true,
        /* draining= */ false,
        /* replicaCount= */ 1,
        /* leaderCount= */ 0,
        List.of(),
        CallCounters.getDefaultInstance(),
        region,
        incompleteReplicaCount,
        certificateExpiriesMillis,
        "0.2.0");
  }
}
