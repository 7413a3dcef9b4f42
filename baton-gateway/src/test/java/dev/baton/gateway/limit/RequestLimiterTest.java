package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private static final String FAILING_TASK_ID = "failing";

  private final AtomicLong nowNanos = new AtomicLong();
  private final RequestLimiter limiter = new RequestLimiter(nowNanos::get);
  private int failedCount;
  private int succeededCount;

  @Test
  void admitsEveryOtherRequestWhileOneTaskFailsConstantly() {
    runFor(
        30_000,
        millis -> {
          offerRequest(FAILING_TASK_ID, /* succeeds= */ false);
          if (millis % 3_000 == 2_999) {
            offerRequest("task-" + millis, /* succeeds= */ true);
          }
        });

    assertThat(succeededCount).isEqualTo(10);
    assertThat(failedCount).as("20 failures, then 10 probes a second").isBetween(310, 330);
  }

  @Test
  void admitsOnlyProbesWhileManyTasksFail() {
    runFor(10_000, millis -> offerRequest("task-" + millis % 500, /* succeeds= */ false));

    assertThat(limiter.isCircuitOpen()).isTrue();
    assertThat(failedCount).isBetween(110, 130);
  }

  @Test
  void closesAfterOutageAlthoughFailingTaskRequestsEachProbeFirst() {
    runFor(1_000, millis -> offerRequest("task-" + millis, /* succeeds= */ false));
    assertThat(limiter.isCircuitOpen()).isTrue();

    runFor(
        2_000,
        millis -> {
          offerRequest(FAILING_TASK_ID, /* succeeds= */ false);
          offerRequest("recovered-" + millis, /* succeeds= */ true);
        });

    assertThat(limiter.isCircuitOpen()).isFalse();
    assertThat(succeededCount).isGreaterThan(1_500);
  }

  private void runFor(int durationMillis, IntConsumer action) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos.addAndGet(MILLISECONDS.toNanos(1));
      action.accept(millis);
    }
  }

  private void offerRequest(String taskId, boolean succeeds) {
    RequestLimiter.Slot slot = limiter.tryAcquireSlot(taskId, 0, 1_000);
    if (slot == null) {
      return;
    }
    slot.recordStart();
    if (succeeds) {
      slot.recordSuccess();
      succeededCount++;
    } else {
      slot.recordFailure();
      failedCount++;
    }
    slot.releaseSlot();
  }
}
