package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.Election;
import dev.baton.core.state.OpenStep;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpirePermits;
import dev.baton.protocol.ShardRecordOrBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lists the open permits of earlier terms as unresolved, unless their gateway keeps confirming
 * them.
 */
final class InheritedPermits {
  private static final long CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Map<Long, Long> deadlineNanosByTerm = new TreeMap<>();
  private final LeaderContext context;

  InheritedPermits(LeaderContext context, Election election) {
    this.context = context;

    for (OpenStep step : context.state().getSteps().getCalls()) {
      if (step.hasOpenPermit()) {
        deadlineNanosByTerm.put(step.getRecord().getOpenPermitTerm(), context.getNanos());
      }
    }
    ShardRecordOrBuilder record = context.state().getRecord();
    boolean isPlannedHandover = record.getReleasedTerm() == record.getLastTerm();
    boolean isLastLeaderAlive = isPlannedHandover || election.areAllVotersAlive();
    // An earlier term is still open only because its gateway kept confirming it.
    confirmTerms(
        deadlineNanosByTerm.keySet().stream()
            .filter(term -> isLastLeaderAlive || term != record.getLastTerm())
            .toList());
  }

  void confirmTerms(List<Long> terms) {
    for (Long term : terms) {
      deadlineNanosByTerm.replace(term, context.getNanos() + CONFIRMATION_TIMEOUT_NANOS);
    }
  }

  void proposeExpiries() {
    Iterator<Map.Entry<Long, Long>> deadlines = deadlineNanosByTerm.entrySet().iterator();
    while (deadlines.hasNext()) {
      Map.Entry<Long, Long> deadline = deadlines.next();
      if (context.getNanos() - deadline.getValue() >= 0) {
        context
            .proposals()
            .addCommand(
                Command.newBuilder()
                    .setExpirePermits(ExpirePermits.newBuilder().setTerm(deadline.getKey()))
                    .build(),
                result -> {});
        deadlines.remove();
      }
    }
  }
}
