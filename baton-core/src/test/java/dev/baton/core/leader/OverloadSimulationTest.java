package dev.baton.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StartTask;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs {@link StartAdmission} in front of one FIFO queue. A task has 15 calls over 200 s, so an
 * admitted start adds load long after the delay that should have refused it.
 */
final class OverloadSimulationTest {
  private static final int CALLS_PER_TASK = 15;
  private static final double MEAN_CALL_INTERVAL_MILLIS = 200_000.0 / CALLS_PER_TASK;
  private static final double SERVICE_MILLIS = 2.5;
  private static final double CAPACITY_STARTS_PER_SECOND =
      1_000 / SERVICE_MILLIS / (CALLS_PER_TASK + 1);

  private record Call(double dueMillis, int remainingCount) {}

  private final PriorityQueue<Call> calls =
      new PriorityQueue<>(Comparator.comparingDouble(Call::dueMillis));
  private final Random random = new Random(1);
  private final StartAdmission admission = new StartAdmission();
  private Load.Signal signal = Load.Signal.COMMIT_DELAY;
  private double nowMillis;
  private double idleAtMillis;
  private double maxDelayMillis;
  private int completedCount;
  private int refusedCount;

  @Test
  void refusesNoStartAtFourFifthsOfCapacity() {
    offerStarts(0.8, 1_200);

    assertThat(refusedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"COMMIT_DELAY, 1000", "WORKER_DELAY, 4000"})
  void keepsThroughputAtTwiceTheCapacityAndRecovers(
      Load.Signal bottleneck, double delayLimitMillis) {
    signal = bottleneck;
    offerStarts(0.6, 600);
    offerStarts(2, 600);
    assertThat(maxDelayMillis).isLessThan(delayLimitMillis);

    offerStarts(2, 1_200);
    assertThat(completedCount / 1_200.0).isGreaterThan(0.95 * CAPACITY_STARTS_PER_SECOND);
    assertThat(maxDelayMillis).isLessThan(delayLimitMillis);

    offerStarts(0.6, 300);
    offerStarts(0.6, 300);
    assertThat(refusedCount).isZero();
    assertThat(maxDelayMillis).isLessThan(100);
  }

  /** Resets the counts, and offers Poisson starts at a multiple of the capacity. */
  private void offerStarts(double capacityMultiple, int seconds) {
    completedCount = 0;
    refusedCount = 0;
    maxDelayMillis = 0;
    double endMillis = nowMillis + 1_000.0 * seconds;
    while (nowMillis < endMillis) {
      nowMillis += random.nextExponential() * 1_000 / capacityMultiple / CAPACITY_STARTS_PER_SECOND;
      while (!calls.isEmpty() && calls.element().dueMillis() <= nowMillis) {
        serveCall(calls.remove());
      }
      var load = new Load(signal, (long) Math.max(0, idleAtMillis - nowMillis));
      if (admission.tryAdmitStart(load, (long) nowMillis)) {
        admission.observeEntry(
            LogEntry.newBuilder()
                .setTimeMillis((long) nowMillis)
                .addCommands(Command.newBuilder().setStartTask(StartTask.getDefaultInstance()))
                .build());
        serveCall(new Call(nowMillis, CALLS_PER_TASK));
      } else {
        refusedCount++;
      }
    }
  }

  private void serveCall(Call call) {
    idleAtMillis = Math.max(idleAtMillis, call.dueMillis()) + SERVICE_MILLIS;
    maxDelayMillis = Math.max(maxDelayMillis, idleAtMillis - call.dueMillis());
    if (call.remainingCount() == 0) {
      completedCount++;
    } else {
      double dueMillis = idleAtMillis + random.nextExponential() * MEAN_CALL_INTERVAL_MILLIS;
      calls.add(new Call(dueMillis, call.remainingCount() - 1));
    }
  }
}
