package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.UpdateAnswered;
import dev.baton.protocol.UpdateReply;
import dev.baton.protocol.UpdateRules;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.Update;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The waits of one execution for clients' updates. Each is a {@link SignalWaits.Wait} that skips
 * malformed values: it rejects one, and is then withdrawn and renewed, so the history has that
 * decision.
 *
 * <p>An answer is no step. One that precedes a recorded step was saved with it, and the server
 * ignores a repeated one.
 */
final class UpdateWaits {
  private static final int MAX_REASON_LENGTH = 2_000;

  /** The future of a wait, and then its update. */
  final class UpdateWait<T> implements StepFuture<Update<T>>, Update<T> {
    private final String updateName;
    private final SignalWaits.Wait<T> wait;
    private boolean isReceived;
    private boolean isAnswered;
    private @Nullable Supplier<T> decodedValue;

    private UpdateWait(String updateName, SignalWaits.Wait<T> wait) {
      this.updateName = updateName;
      this.wait = wait;
    }

    @Override
    public String getStepName() {
      return wait.getStepName();
    }

    @Override
    public Update<T> get() {
      startAwaiting(List.of(this));
      wait.markRead();
      do {
        scheduler.awaitResult(wait.renewIfWithdrawn(SignalWaits.AFTER_HISTORY).step());
      } while (rejectIfMalformed());
      markReceived();
      var unused = getValue();
      return this;
    }

    @Override
    public void detach() {}

    @Override
    public String getId() {
      return wait.getStep().getResult().getUpdateId();
    }

    @Override
    public T getValue() {
      if (decodedValue == null) {
        T value = wait.getCurrent().get();
        decodedValue = () -> value;
      }
      return decodedValue.get();
    }

    @Override
    public void reply(@Nullable Object result) {
      answerOnce(UpdateReply.newBuilder().setValue(Payloads.encodeValue(result)).build());
    }

    @Override
    public void reject(String reason) {
      answerOnce(buildRejection(reason));
    }

    private void answerOnce(UpdateReply reply) {
      scheduler.checkCaller();
      checkState(
          !isAnswered,
          "The update of step \"%s\" has an answer. An update without one is rejected when the code awaits the next one of its name",
          getStepName());
      isAnswered = true;
      sendAnswer(reply);
    }

    private void sendAnswer(UpdateReply reply) {
      if (history.getNextStepName() == null) {
        scheduler
            .getExecution()
            .answerUpdate(
                UpdateAnswered.newBuilder()
                    .setName(updateName)
                    .setUpdateId(getId())
                    .setStepIndex(wait.getStep().getIndex())
                    .setReply(reply)
                    .build());
      }
    }

    /** A value that earlier code has accepted is not rejected, and so suspends the task. */
    private boolean rejectIfMalformed() {
      if (isReceived
          || !wait.getStep().hasSucceeded()
          || history.getNextStepName() != null
          || scheduler.isLimitedToRecordedSteps()) {
        return false;
      }
      try {
        var unused =
            Payloads.decodeValue(
                wait.getStep().getResult().getValue(), wait.getCurrent().valueType());
        return false;
      } catch (InvalidJsonException e) {
        sendAnswer(buildRejection("The update's value is invalid: " + e.getMessage()));
        wait.withdraw();
        return true;
      }
    }

    private void markReceived() {
      if (isReceived) {
        return;
      }
      isReceived = true;
      if (wait.getStep().hasSucceeded()) {
        receivedUpdates.add(this);
      } else {
        abandonedNames.add(updateName);
      }
    }
  }

  private final StepScheduler scheduler;
  private final RecordedHistory history;
  private final SignalWaits signalWaits;
  private final List<UpdateWait<?>> receivedUpdates = new ArrayList<>();

  /** The names whose latest wait has lost {@code awaitAny} or has timed out. */
  private final Set<String> abandonedNames = new LinkedHashSet<>();

  UpdateWaits(StepScheduler scheduler, RecordedHistory history, SignalWaits signalWaits) {
    this.scheduler = scheduler;
    this.history = history;
    this.signalWaits = signalWaits;
  }

  /** Returns the signal wait of an update's future, and any other future itself. */
  static StepFuture<?> unwrapFuture(StepFuture<?> future) {
    return future instanceof UpdateWait<?> update ? update.wait : future;
  }

  <T> UpdateWait<T> startWait(StepDefinition definition, Class<T> valueType) {
    abandonedNames.remove(definition.getSignalName());
    return new UpdateWait<>(
        definition.getSignalName(), signalWaits.startWait(definition, valueType));
  }

  /** Rejects the unanswered updates that precede those of {@code futures}. */
  void startAwaiting(List<? extends StepFuture<?>> futures) {
    scheduler.checkCaller();
    for (UpdateWait<?> next : selectWaits(futures)) {
      abandonedNames.remove(next.updateName);
      for (UpdateWait<?> earlier : receivedUpdates) {
        if (!earlier.isAnswered && earlier.updateName.equals(next.updateName)) {
          earlier.answerOnce(UpdateRules.UNANSWERED);
        }
      }
    }
    receivedUpdates.removeIf(update -> update.isAnswered);
  }

  /**
   * Returns whether a wait among {@code futures} must be renewed. No result that arrives after this
   * call precedes, in the history, those that it has checked.
   */
  boolean rejectMalformedUpdates(List<? extends StepFuture<?>> futures) {
    List<UpdateWait<?>> waits = selectWaits(futures);
    if (waits.isEmpty() || history.getNextStepName() != null) {
      return false;
    }
    scheduler.getExecution().awaitCommit();
    boolean isAnyMalformed = false;
    for (UpdateWait<?> wait : waits) {
      isAnyMalformed |= wait.rejectIfMalformed();
    }
    return isAnyMalformed;
  }

  /** The futures other than {@code winners} have lost. */
  void finishAwaiting(
      List<? extends StepFuture<?>> futures, List<? extends StepFuture<?>> winners) {
    selectWaits(winners).forEach(UpdateWait::markReceived);
    for (UpdateWait<?> loser : selectWaits(futures)) {

      abandonedNames.add(loser.updateName);
    }
  }

  /**
   * Called before the code blocks. While a step is in progress, the code may soon wait for these
   * names again, so their updates stay queued.
   */
  void closeAbandonedNames() {
    if (!abandonedNames.isEmpty() && scheduler.getExecution().hasOnlyPassiveSteps()) {
      for (String name : abandonedNames) {
        signalWaits.withdrawLostWaits(StepKind.STEP_KIND_UPDATE, name);
        scheduler.getExecution().closeUpdateName(name);
      }
      abandonedNames.clear();
    }
  }

  private static UpdateReply buildRejection(String reason) {
    return UpdateRules.buildRejection(Ascii.truncate(reason, MAX_REASON_LENGTH, "..."));
  }

  /** Returns the update waits among {@code futures} whose result the code has not received. */
  private static List<UpdateWait<?>> selectWaits(List<? extends StepFuture<?>> futures) {
    List<UpdateWait<?>> waits = new ArrayList<>();
    for (StepFuture<?> future : futures) {
      if (future instanceof UpdateWait<?> wait && !wait.isReceived) {
        waits.add(wait);
      }
    }
    return waits;
  }
}
