package dev.baton.core.state;

import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;

import dev.baton.protocol.DataLoss;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.StepKind;
import java.util.List;

/** Relates a shard's suspected and accepted data losses to the steps of its tasks. */
public final class DataLosses {
  public static final String SUSPECTED_REASON = "disks_unconfirmed";
  private static final String ACCEPTED_REASON = "data_loss";

  private DataLosses() {}

  /** Returns the losses whose writes may have sent a step of {@code task}, oldest first. */
  public static List<DataLoss> listLosses(ShardState state, Task task, StepKind kind) {
    if (state.getRecord().getDataLossesCount() == 0 || kind != STEP_KIND_EFFECT) {
      return List.of();
    }
    return state.getRecord().getDataLossesList().stream()
        .filter(loss -> task.getInstance() <= loss.getLastInstance())
        .toList();
  }

  public static String selectReason(List<DataLoss> losses) {
    return losses.stream().anyMatch(DataLoss::getAccepted) ? ACCEPTED_REASON : SUSPECTED_REASON;
  }

  /**
   * Returns the entry of {@code step} in a listing. A loss takes precedence over the reason of the
   * step's own attempts, because a lookup by the effect key alone does not settle it.
   */
  public static EffectSummary buildListingEntry(ShardState state, OpenStep step) {
    EffectSummary entry = step.buildListingEntry();
    List<DataLoss> losses = listLosses(state, step.getTask(), step.getRecord().getKind());
    return losses.isEmpty() ? entry : entry.toBuilder().setReason(selectReason(losses)).build();
  }
}
