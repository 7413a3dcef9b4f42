package dev.baton.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.Command;
import dev.baton.protocol.SetProviderPaused;
import java.util.HashSet;
import java.util.Set;

/** Counts each call's committed permits and its sends, and checks that each was allowed. */
final class AttemptLedger {
  private final Multiset<String> permitsByPath = HashMultiset.create();
  private final Multiset<String> sendsByPath = HashMultiset.create();
  private final Set<String> pausedProviders = new HashSet<>();
  private final ShardState state;
  private int pauseCount;

  AttemptLedger(ShardState state) {
    this.state = state;
  }

  int getPauseCount() {
    return pauseCount;
  }

  boolean isPaused(String provider) {
    return pausedProviders.contains(provider);
  }

  /** Must follow each command that has changed the committed state. */
  void recordCommand(Command command) {
    switch (command.getKindCase()) {
      case SET_PROVIDER_PAUSED -> recordPause(command.getSetProviderPaused());
      case GRANT_PERMIT -> recordPermits(command.getGrantPermit().getStep().getTaskId());
      case UPDATE_TASK ->
          recordPermits(command.getUpdateTask().getUpdate().getExecution().getTaskId());
      default -> {}
    }
  }

  void recordSend(String path) {
    sendsByPath.add(path);
    Invariant.FENCING.check(
        sendsByPath.count(path) <= permitsByPath.count(path),
        "path=%s has send_count=%d, expected at most permit_count=%d",
        path,
        sendsByPath.count(path),
        permitsByPath.count(path));
  }

  private void recordPause(SetProviderPaused command) {
    if (command.getPaused()) {
      pausedProviders.add(command.getProvider());
      pauseCount++;
    } else {
      pausedProviders.remove(command.getProvider());
    }
  }

  private void recordPermits(String taskId) {
    var task = state.getTasks().findLiveTask(taskId);
    if (task == null) {
      return;
    }
    for (OpenStep step : Iterables.filter(task.getOpenSteps(), OpenStep::isCall)) {
      String path = TaskProgram.buildPath(step.buildId(), step.getRecord().getName());
      int attemptCount = step.getRecord().getAttemptCount();
      if (permitsByPath.setCount(path, attemptCount) < attemptCount) {
        String provider = step.getRecord().getProvider();
        Invariant.PROVIDER_PAUSE.check(
            !isPaused(provider),
            "path=%s obtained attempt=%d while provider=%s was paused",
            path,
            attemptCount,
            provider);
        Invariant.TERMINATION.check(
            !task.getProgress().getTerminated(),
            "path=%s obtained attempt=%d after its task was terminated",
            path,
            attemptCount);
      }
    }
  }
}
