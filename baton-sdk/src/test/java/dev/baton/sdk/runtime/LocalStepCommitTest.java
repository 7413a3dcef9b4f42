package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.TaskUpdate;
import dev.baton.sdk.LocalStep;
import dev.baton.sdk.RetryPolicy;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Local steps between the commit of their intent and that of their result. */
@Timeout(60)
class LocalStepCommitTest extends RuntimeFixture {
  private final AtomicInteger runCount = new AtomicInteger();
  private final LocalStep<Integer> step =
      LocalStep.of(Integer.class, attempt -> runCount.incrementAndGet());

  /** Loads a history whose worker was lost during the first attempt. */
  private LocalReport resumeLostAttempt(LocalStep<Integer> lostStep) {
    openSession((context, input) -> context.runLocalStep("save", lostStep));
    wakeTask(ID);
    takeMessages();
    var event = HistoryEvent.newBuilder();
    event.getStepScheduledBuilder().setDefinition(StepDefinitions.createLocalEffect("save"));
    sendHistory(createHistory(ID).addEvents(event.build().toByteString()));
    return takeMessages().getFirst().getUpdate().getLocalReport();
  }

  @Test
  void runsOnlyOnceItsIntentIsCommitted() {
    openSession((context, input) -> context.runLocalStep("save", step));

    startTask(ID);
    TaskUpdate intent = takeOnlyUpdate();
    assertThat(intent.getSteps(0).getName()).isEqualTo("save");
    assertThat(intent.hasBlockedAtCompletedCount()).isFalse();
    assertThat(runCount).hasValue(0);
    grantPermit(0);

    assertThat(takeMessages().getFirst().getUpdate().getLocalReport().hasResult()).isTrue();
    assertThat(runCount).hasValue(1);
  }

  @Test
  void computedValueWaitsForNoCommit() {
    openSession((context, input) -> context.computeValue("price", Integer.class, () -> 7));

    startTask(ID);

    assertThat(takeOnlyUpdate().getStateChange().getResult().toStringUtf8()).isEqualTo("7");
  }

  @Test
  void lostAttemptIsListedAndRepeatedUnderAnotherPermit() {
    LocalReport report = resumeLostAttempt(step);

    assertThat(report.getUnresolvedReason()).isEqualTo("worker_lost");
    assertThat(report.getRequestedAttempt()).isEqualTo(2);
    assertThat(runCount).hasValue(0);
  }

  @Test
  void lostLastAttemptIsOnlyListed() {
    LocalReport report =
        resumeLostAttempt(step.withRetryPolicy(RetryPolicy.DEFAULT.withMaxAttempts(1)));

    assertThat(report.getUnresolvedReason()).isEqualTo("worker_lost");
    assertThat(report.getKindCase()).isEqualTo(LocalReport.KindCase.KIND_NOT_SET);
  }

  @Test
  void lostAttemptIsQueriedFirst() {
    LocalReport report = resumeLostAttempt(step.withStatusQuery(key -> Optional.of(7)));

    assertThat(report.getResult().getValue().toStringUtf8()).isEqualTo("7");
    assertThat(runCount).hasValue(0);
  }

  @Test
  void revocationInterruptsTheCodeAndSendsNothing() throws InterruptedException {
    var codeStarted = new CountDownLatch(1);
    LocalStep<Void> blockingStep =
        LocalStep.ofAction(
            attempt -> {
              codeStarted.countDown();
              new CountDownLatch(1).await();
            });
    openSession((context, input) -> context.runLocalStep("save", blockingStep));
    startTask(ID);
    takeMessages();
    grantPermit(0);
    codeStarted.await();

    revokeEpoch(ID.getEpoch());

    assertThat(takeMessages()).isEmpty();
  }
}
