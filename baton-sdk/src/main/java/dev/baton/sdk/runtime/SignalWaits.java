package dev.baton.sdk.runtime;

import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.sdk.StepFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The waits of one execution for signals, and for the values of {@link UpdateWaits}.
 *
 * <p>A wait that has lost {@code awaitAny} stays open, because the code may still await it. It is
 * withdrawn when the code starts another wait for its signal, or finishes. If the code awaits it
 * after that, it is renewed as a new step.
 */
final class SignalWaits {
  private static final String RENEWAL_PREFIX = "baton:renewed:";

  /** The step index of code that is not inside a recorded {@code awaitAny}. */
  static final int AFTER_HISTORY = Integer.MAX_VALUE;

  /** The future of a wait and of its renewals. */
  final class Wait<T> implements StepFuture<T> {
    private final StepDefinition definition;
    private ScheduledStep<T> current;
    private int renewalCount;
    private boolean isRead;
    private boolean isLost;

    /** What an update has left of the timeout, so that malformed ones do not extend it, or -1. */
    private long remainingMillis = -1;

    private Wait(StepDefinition definition, ScheduledStep<T> current) {
      this.definition = definition;
      this.current = current;
    }

    @Override
    public String getStepName() {
      return definition.getName();
    }

    @Override
    public T get() {
      markRead();
      return renewIfWithdrawn(AFTER_HISTORY).get();
    }

    @Override
    public void detach() {}

    StepScheduler getScheduler() {
      return scheduler;
    }

    ScheduledStep<T> getCurrent() {
      return current;
    }

    Step getStep() {
      return current.step();
    }

    /** Keeps the wait from being withdrawn while the code awaits it. */
    void markAwaited() {
      scheduler.checkCaller();
      isLost = false;
    }

    void markRead() {
      markAwaited();
      isRead = true;
      unreadWaits.remove(this);
    }

    void markLost() {
      isLost = !isRead;
      if (isLost && !unreadWaits.contains(this)) {
        unreadWaits.add(this);
      }
    }

    /**
     * Returns the step that stands for this wait at {@code stepIndex}. The history shows that a
     * wait was withdrawn before a recorded step by a renewal that precedes that step.
     */
    ScheduledStep<T> renewIfWithdrawn(int stepIndex) {
      while (current.step().isWithdrawn()) {
        String name = StepRules.deriveName(RENEWAL_PREFIX, getStepName(), renewalCount + 1);
        if (history.findStepIndex(name) > stepIndex) {
          break;
        }
        renewalCount++;
        StepDefinition.Builder renewal = definition.toBuilder().setName(name);
        if (getStep().hasSucceeded() && getStep().getResult().hasRemainingWaitMillis()) {
          remainingMillis = getStep().getResult().getRemainingWaitMillis();
        }
        if (remainingMillis >= 0) {
          renewal.setDurationMillis(remainingMillis);
        }
        current = scheduleWait(renewal.build(), current.valueType());
      }
      return current;
    }

    void withdraw() {
      scheduler.getExecution().withdrawWait(current.step(), definition.getSignalName());
    }
  }

  private final StepScheduler scheduler;
  private final RecordedHistory history;

  /** Lacks those that a later wait has replaced. */
  private final List<Wait<?>> unreadWaits = new ArrayList<>();

  private @Nullable UpdateWaits updateWaits;

  SignalWaits(StepScheduler scheduler, RecordedHistory history) {
    this.scheduler = scheduler;
    this.history = history;
  }

  /** Returns null until the code has waited for an update, which most tasks never do. */
  @Nullable UpdateWaits findUpdateWaits() {
    return updateWaits;
  }

  UpdateWaits getUpdateWaits() {
    if (updateWaits == null) {
      updateWaits = new UpdateWaits(scheduler, history, this);
    }
    return updateWaits;
  }

  <T> Wait<T> startWait(StepDefinition definition, Class<T> valueType) {
    var wait = new Wait<>(definition, scheduleWait(definition, valueType));
    unreadWaits.add(wait);
    return wait;
  }

  /** A recorded wait withdraws nothing: the history has the withdrawals that preceded it. */
  <T> ScheduledStep<T> scheduleWait(StepDefinition definition, Class<T> valueType) {
    Step step = scheduler.matchRecordedStep(definition);
    if (step == null) {
      withdrawLostWaits(definition.getKind(), definition.getSignalName());
    } else {
      removeLostWaits(definition.getKind(), definition.getSignalName(), wait -> {});
    }
    return new ScheduledStep<>(
        scheduler, step == null ? scheduler.getExecution().addStep(definition) : step, valueType);
  }

  void withdrawLostWaits(StepKind kind, String name) {
    removeLostWaits(kind, name, Wait::withdraw);
  }

  private void removeLostWaits(StepKind kind, String name, Consumer<Wait<?>> action) {
    for (var iterator = unreadWaits.iterator(); iterator.hasNext(); ) {
      Wait<?> wait = iterator.next();
      if (wait.isLost
          && wait.definition.getKind() == kind
          && wait.definition.getSignalName().equals(name)) {
        iterator.remove();
        action.accept(wait);
      }
    }
  }

  /** Called when the task finishes, so that its status shows no unread signal as received. */
  void withdrawLostWaits() {
    for (Wait<?> wait : unreadWaits) {
      if (wait.isLost) {
        wait.withdraw();
      }
    }
  }

  void markUnreadWaitsLost() {
    unreadWaits.forEach(wait -> wait.isLost = true);
  }
}
