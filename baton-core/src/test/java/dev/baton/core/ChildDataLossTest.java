package dev.baton.core;

import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.state.DataLosses;
import dev.baton.core.state.InMemoryStateStore;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.AcknowledgeMessages;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.DeliverMessages;
import dev.baton.protocol.DeliveryStamp;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskMessageRules;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs parents and children on several state machines, whose messages are repeated and whose logs
 * lose their ends independently.
 */
class ChildDataLossTest {
  private static final int SHARD_COUNT = 3;
  private static final int SEED_COUNT = 300;
  private static final int CHILD_COUNT = 2;
  private static final int MAX_DEPTH = 2;
  private static final TaskSpecification SPECIFICATION =
      TaskSpecification.newBuilder().setType("test").setTypeVersion(1).build();

  private final List<ModelShard> shards = new ArrayList<>();
  private final Set<String> startedChildIds = new HashSet<>();
  private Random random = new Random(0);
  private long nowMillis;
  private int restartCount;

  @Test
  void everyTaskEndsAndARestartedChildIsHeld() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed);
      for (ModelShard shard : shards) {
        assertThat(shard.state.getTasks().streamLiveTasks().map(Task::getId))
            .as("seed=%d", seed)
            .isEmpty();
        assertThat(shard.state.getOutbox().getMessageCount()).as("seed=%d", seed).isZero();
      }
    }
    assertThat(restartCount).isGreaterThan(SEED_COUNT / 10);
  }

  private void runSeed(int seed) {
    random = new Random(seed);
    shards.clear();
    startedChildIds.clear();
    IntStream.range(0, SHARD_COUNT).forEach(index -> shards.add(new ModelShard(index)));
    List<String> rootIds = List.of("a" + seed, "b" + seed, "c" + seed);
    for (String taskId : rootIds) {
      findShard(taskId)
          .applyCommand(
              Command.newBuilder()
                  .setStartTask(
                      StartTask.newBuilder().setTaskId(taskId).setSpecification(SPECIFICATION)));
    }
    for (int round = 0; round < 80; round++) {
      ModelShard shard = shards.get(random.nextInt(SHARD_COUNT));
      String rootId = rootIds.get(random.nextInt(rootIds.size()));
      int choice = random.nextInt(40);
      if (choice == 0) {
        shard.loseWrites();
      } else if (choice == 1) {
        findShard(rootId)
            .applyCommand(
                Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(rootId)));
      } else if (choice < 20) {
        shard.runTasks();
      } else {
        shard.deliverMessages(
            random.nextInt(SHARD_COUNT), /* isAcknowledged= */ random.nextInt(3) > 0);
      }
    }
    for (int round = 0; round < 40; round++) {
      for (ModelShard shard : shards) {
        shard.runTasks();
        IntStream.range(0, SHARD_COUNT)
            .forEach(target -> shard.deliverMessages(target, /* isAcknowledged= */ true));
      }
    }
  }

  private ModelShard findShard(String taskId) {
    return shards.get(TaskHash.getShard(TaskHash.computeSlot(taskId), SHARD_COUNT));
  }

  /** A shard with the part of its leader and its worker that children need. */
  private final class ModelShard implements ApplyObserver {
    private final int index;
    private final List<LogEntry> log = new ArrayList<>();
    private ShardState state = new ShardState(new InMemoryStateStore());
    private StateMachine stateMachine = new StateMachine("test", state, this);
    private CommandResult lastResult = CommandResult.getDefaultInstance();

    ModelShard(int index) {
      this.index = index;
    }

    @Override
    public void onCommandApplied(CommandResult result) {
      lastResult = result;
    }

    @CanIgnoreReturnValue
    CommandResult applyCommand(Command.Builder command) {
      log.add(
          LogEntry.newBuilder()
              .setFormatVersion(FormatVersions.LOG_ENTRY)
              .setSequence(log.size() + 1)
              .setTimeMillis(++nowMillis)
              .addCommands(command)
              .build());
      stateMachine.applyEntry(log.size(), 1, log.getLast());
      return lastResult;
    }

    /** The shard continues from a stored state, as after a restore. */
    void loseWrites() {
      log.subList(random.nextInt(log.size() + 1), log.size()).clear();
      var store = new InMemoryStateStore();
      state = new ShardState(store);
      stateMachine = new StateMachine("test", state, this);
      log.forEach(entry -> stateMachine.applyEntry(entry.getSequence(), 1, entry));
      state.saveChanges();
      state = new ShardState(store);
      stateMachine = new StateMachine("test", state, this);
      applyCommand(
          Command.newBuilder()
              .setRecordDataLoss(
                  DataLoss.newBuilder()
                      .setAccepted(true)
                      .setLastInstance(state.getRecord().getLastInstance())
                      .setTimeMillis(state.getTimeMillis())
                      .setShard(index)
                      .setShardCount(SHARD_COUNT)));
    }

    void deliverMessages(int targetIndex, boolean isAcknowledged) {
      ModelShard target = shards.get(targetIndex);
      AcknowledgeMessages.Builder acknowledgements = AcknowledgeMessages.newBuilder();
      for (var header : List.copyOf(state.getOutbox().getHeadersAfter(0))) {
        if (TaskHash.getShard(header.targetSlot(), SHARD_COUNT) == targetIndex) {
          Command command = state.getOutbox().readMessage(header.sequence()).getCommand();
          CommandResult result =
              target
                  .applyCommand(
                      Command.newBuilder()
                          .setDeliverMessages(
                              DeliverMessages.newBuilder()
                                  .addCommands(command)
                                  .setSourceShard(index)
                                  .setStamp(
                                      DeliveryStamp.newBuilder()
                                          .setTimeMillis(state.getTimeMillis())
                                          .setAttempt(++nowMillis))))
                  .getParts(0);
          acknowledgements
              .addAcknowledgementsBuilder()
              .setSequence(header.sequence())
              .setResult(result);
          if (command.hasStartTask() && CommandResults.isOk(result)) {
            target.checkStart(command.getStartTask().getTaskId());
          }
        }
      }
      if (isAcknowledged && acknowledgements.getAcknowledgementsCount() > 0) {
        applyCommand(Command.newBuilder().setAcknowledgeMessages(acknowledgements));
      }
    }

    private void checkStart(String childId) {
      if (!startedChildIds.add(childId)) {
        restartCount++;
        assertThat(DataLosses.isHeld(state, requireNonNull(state.getTasks().findLiveTask(childId))))
            .as("%s is held", childId)
            .isTrue();
      }
    }

    void runTasks() {
      for (Task task : ImmutableList.copyOf(state.getTasks().getLiveTasks())) {
        if (task.isActive() && task.getOpenStepCount() == 0) {
          applyCommand(
              Command.newBuilder()
                  .setUpdateTask(UpdateTask.newBuilder().setUpdate(buildUpdate(task))));
        }
      }
    }

    /** A task starts its children, and if it is cancelled by their end, it compensates them. */
    private TaskUpdate.Builder buildUpdate(Task task) {
      int stepCount = task.getProgress().getStepCount();
      TaskUpdate.Builder update = TaskUpdate.newBuilder().setFirstStepIndex(stepCount);
      update
          .getExecutionBuilder()
          .setTaskId(task.getId())
          .setInstance(task.getInstance())
          .setEpoch(task.getGroup().getEpoch())
          .setGeneration(task.getProgress().getGeneration());
      boolean hasChildren = task.getAncestorCount() < MAX_DEPTH;
      if (hasChildren && (stepCount == 0 || (stepCount == CHILD_COUNT && task.isStopping()))) {
        // A replay after a loss can give a child another step index.
        int rotation = random.nextInt(CHILD_COUNT);
        for (int childIndex = 0; childIndex < CHILD_COUNT; childIndex++) {
          StepDefinition.Builder step =
              update
                  .addStepsBuilder()
                  .setName("step-" + (stepCount + childIndex))
                  .setKind(STEP_KIND_CHILD)
                  .setTargetTaskId(
                      TaskMessageRules.deriveChildId(
                          task.buildIdentity(), "step-" + (childIndex + rotation) % CHILD_COUNT));
          if (stepCount == 0) {
            step.setChild(SPECIFICATION);
          } else {
            step.setCompensation(true);
          }
        }
        return update;
      }
      return update.setStateChange(
          StateChanged.newBuilder()
              .setState(task.isStopping() ? TASK_STATE_CANCELLED : TASK_STATE_COMPLETED));
    }
  }
}
