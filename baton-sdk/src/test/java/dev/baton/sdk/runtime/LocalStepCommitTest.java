package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sdk.LocalStep;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LocalStepCommitTest extends RuntimeFixture {
  @Test
  void firstStepWithACompensationRunsOnlyOnceTheTaskHasACommittedStep() {
    var runCount = new AtomicInteger();
    LocalStep<Integer> step =
        LocalStep.of(Integer.class, attempt -> runCount.incrementAndGet())
            .withCompensation(value -> null);
    openSession((context, input) -> context.runLocalStep("save", step));

    startTask(ID);
    assertThat(takeOnlyUpdate().getSteps(0).getName()).isEqualTo("baton:start");
    assertThat(runCount).hasValue(0);

    sendNotification(ID, notification -> notification.setConfirmedStepIndex(0));
    assertThat(takeMessages().getFirst().getUpdate().getSteps(0).getName()).isEqualTo("save");
    assertThat(runCount).hasValue(1);
  }
}
