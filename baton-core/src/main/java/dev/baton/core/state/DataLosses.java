package dev.baton.core.state;

import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.DataLoss;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.ParentLink;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.TaskProgress;
import java.util.ArrayList;
import java.util.List;

/** Relates a shard's suspected and accepted data losses to the steps of its tasks. */
public final class DataLosses {
  public static final String SUSPECTED_REASON = "disks_unconfirmed";
  private static final String ACCEPTED_REASON = "data_loss";

  /** Stands for whatever the lost writes have sent. No report can clear it. */
  public static final AttemptId LOST_ATTEMPT = AttemptId.newBuilder().setPermitTerm(1).build();

  /** The index of a step that is being scheduled, which follows any release. */
  public static final int NEW_STEP_INDEX = Integer.MAX_VALUE;

  /** Keeps new owner epochs above those that clients and providers saw in the lost writes. */
  public static final long SKIPPED_EPOCH_COUNT = 1L << 24;

  private DataLosses() {}

  /**
   * Returns the changes that give each group of a restored {@code store} a new epoch. Its first
   * reads precede the first transfer, and would show an epoch that the lost writes had superseded.
   */
  public static List<Mutation> listEpochChanges(StateReader store) {
    ShardRecord.Builder shard = HistoryCatalog.readShardRecord(store).toBuilder();
    shard.setLastEpoch(shard.getLastEpoch() + SKIPPED_EPOCH_COUNT);
    var mutations = new ArrayList<Mutation>();
    store.scan(
        Keyspace.LIVE,
        new byte[] {StateKeys.GROUP},
        new byte[] {StateKeys.GROUP + 1},
        (key, value) -> {
          shard.setLastEpoch(shard.getLastEpoch() + 1);
          GroupRecord.Builder group =
              StoredValues.parseValue(GroupRecord.parser(), value).toBuilder()
                  .setEpoch(shard.getLastEpoch());
          return mutations.add(new Mutation(Keyspace.LIVE, key, group.build().toByteArray()));
        });
    mutations.add(
        new Mutation(Keyspace.LIVE, StateKeys.encodeShardKey(), shard.build().toByteArray()));
    return mutations;
  }

  /** Returns the losses whose writes may have sent a step of {@code task}, oldest first. */
  public static List<DataLoss> listLosses(ShardState state, Task task, StepKind kind) {
    if (state.getRecord().getDataLossesCount() == 0 || kind != STEP_KIND_EFFECT) {
      return List.of();
    }
    return state.getRecord().getDataLossesList().stream()
        .filter(loss -> isSurvivor(task, loss))
        .toList();
  }

  /** Returns whether {@code task} may have run in the writes of {@code loss}. */
  static boolean isSurvivor(Task task, DataLoss loss) {
    if (task.getFirstInstance() <= loss.getLastInstance()) {
      return true;
    }
    ParentLink parent = task.findParent();
    return parent != null && parent.getMayHaveStarted();
  }

  /** Leaves out the losses after which an operator released the task before {@code stepIndex}. */
  public static List<DataLoss> listHoldingLosses(
      ShardState state, Task task, StepKind kind, int stepIndex) {
    List<DataLoss> losses = listLosses(state, task, kind);
    if (losses.isEmpty()) {
      return losses;
    }
    TaskProgress progress = task.getProgress().buildMessage();
    return stepIndex < progress.getReleasedStepCount()
        ? losses
        : losses.stream()
            .filter(loss -> loss.getTimeMillis() >= progress.getReleasedAtMillis())
            .toList();
  }

  /** Returns whether an accepted loss holds the further effects of {@code task}. */
  public static boolean isHeld(ShardState state, Task task) {
    return !task.isFinished()
        && listHoldingLosses(state, task, STEP_KIND_EFFECT, NEW_STEP_INDEX).stream()
            .anyMatch(DataLoss::getAccepted);
  }

  /** Returns whether lost writes may have started the next child of {@code task}. */
  public static boolean mayHaveStartedChild(ShardState state, Task task) {
    return !listHoldingLosses(state, task, STEP_KIND_EFFECT, NEW_STEP_INDEX).isEmpty()
        || task.getProgress().findField(TaskProgress.HOLDS_CHILDREN_FIELD_NUMBER).isPresent();
  }

  /**
   * Returns whether lost writes may have applied {@code step}, also at another step index and so
   * under a key that no resend would repeat.
   */
  public static boolean hasLostAttempt(OpenStep step) {
    return step.hasFlag(OpenStep.Flag.HAS_LOST_ATTEMPT);
  }

  public static String selectReason(List<DataLoss> losses) {
    return losses.stream().anyMatch(DataLoss::getAccepted) ? ACCEPTED_REASON : SUSPECTED_REASON;
  }

  /**
   * Returns the entry of {@code step} in a listing. A loss takes precedence over the reason of the
   * step's own attempts, because a lookup by the effect key alone does not settle it.
   */
  public static EffectSummary buildListingEntry(ShardState state, OpenStep step) {
    EffectSummary.Builder entry = step.buildListingEntry().toBuilder();
    if (hasLostAttempt(step)) {
      entry.setReason(selectReason(listLosses(state, step.getTask(), step.getRecord().getKind())));
    }
    long deadlineMillis = DeliveryDeadlines.getDeadlineMillis(step);
    if (deadlineMillis > state.getTimeMillis()) {
      entry.setInFlightUntilMillis(deadlineMillis + state.getCalendarOffsetMillis());
    }
    return entry.build();
  }
}
