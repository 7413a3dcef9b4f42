package dev.baton.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 500;
  private static final int MOVING_SEED_COUNT = 200;

  @Test
  void keepsEveryInvariantThroughLeaderChanges() {
    List<Simulation.Summary> summaries =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(Simulation::runSeed).toList();

    assertThat(summaries.stream().mapToInt(Simulation.Summary::electionCount).sum())
        .isGreaterThan(3 * SEED_COUNT);
    assertThat(summaries.stream().mapToInt(Simulation.Summary::effectCount).sum())
        .isGreaterThan(50 * SEED_COUNT);
    assertThat(summaries.stream().filter(summary -> summary.expiredHistoryCount() > 0).count())
        .isBetween(SEED_COUNT / 10L, SEED_COUNT / 2L);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::resetCount).sum())
        .isGreaterThan(SEED_COUNT / 10);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::conditionalCancellationCount).sum())
        .isGreaterThan(SEED_COUNT / 10);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::repeatedLocalAttemptCount).sum())
        .isGreaterThan(SEED_COUNT);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::adoptionCount).sum()).isPositive();
    assertThat(summaries.stream().mapToLong(Simulation.Summary::earlierRunCount).sum())
        .isGreaterThan(SEED_COUNT);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::scheduledTaskCount).sum())
        .isGreaterThan(5 * SEED_COUNT);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::requeuedSignalCount).sum())
        .isPositive();
    assertThat(summaries.stream().mapToInt(Simulation.Summary::compensatedChildCount).sum())
        .isGreaterThan(SEED_COUNT / 20);
    assertThat(summaries.stream().mapToLong(Simulation.Summary::sampleCount).sum())
        .isGreaterThan(SEED_COUNT / 10);
    assertThat(summaries.stream().mapToInt(Simulation.Summary::refusalCount).sum())
        .isGreaterThan(SEED_COUNT);
    assertThat(
            summaries.stream()
                .mapToInt(summary -> summary.appliedKinds().count(Command.KindCase.RELEASE_TASK))
                .sum())
        .isGreaterThan(SEED_COUNT / 10);
    for (Command.KindCase kind :
        List.of(
            Command.KindCase.RETRY_TASK,
            Command.KindCase.TERMINATE_TASK,
            Command.KindCase.SKIP_COMPENSATION,
            Command.KindCase.DELETE_PAYLOADS,
            Command.KindCase.RESEND_EFFECT,
            Command.KindCase.SET_PROVIDER_PAUSED)) {
      assertThat(
              summaries.stream().filter(summary -> summary.appliedKinds().contains(kind)).count())
          .as("seeds that applied %s", kind)
          .isGreaterThan(SEED_COUNT / 10);
    }
    assertThat(
            summaries.stream().mapToLong(Simulation.Summary::maxClockErrorMillis).max().orElse(0))
        .isGreaterThan(Duration.ofDays(365).toMillis());
  }

  @Test
  void keepsEveryInvariantThroughReplicaMoves() {
    int moveCount =
        LongStream.range(-MOVING_SEED_COUNT, 0)
            .parallel()
            .mapToObj(Simulation::runSeed)
            .mapToInt(Simulation.Summary::moveCount)
            .sum();

    assertThat(moveCount).isGreaterThan(2 * MOVING_SEED_COUNT);
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = -5; seed < 20; seed++) {
      assertThat(Simulation.runSeed(seed)).isEqualTo(Simulation.runSeed(seed));
    }
  }
}
