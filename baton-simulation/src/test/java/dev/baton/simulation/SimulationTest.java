package dev.baton.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 48;
  private static final int MOVING_SEED_COUNT = 16;

  @Test
  void keepsEveryInvariantThroughLeaderChanges() {
    List<Simulation.Summary> summaries =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(Simulation::runSeed).toList();

    assertThat(computeMean(summaries, Simulation.Summary::shardCount)).isGreaterThan(1.5);
    assertThat(computeMean(summaries, Simulation.Summary::diskLossCount)).isGreaterThan(1);
    assertThat(computeMean(summaries, Simulation.Summary::plannedHandoverCount)).isGreaterThan(1);
    assertThat(computeMean(summaries, Simulation.Summary::rejectionCount)).isPositive();
    assertThat(computeMean(summaries, Simulation.Summary::readCount)).isGreaterThan(100);
    assertThat(computeMean(summaries, Simulation.Summary::electionCount)).isGreaterThan(3);
    assertThat(computeMean(summaries, Simulation.Summary::effectCount)).isGreaterThan(50);
    assertThat(computeMean(summaries, Simulation.Summary::expiryCount)).isGreaterThan(3);
    assertThat(computeMean(summaries, Simulation.Summary::reusedIdCount)).isGreaterThan(0.1);
    assertThat(computeMean(summaries, Simulation.Summary::retryCount)).isGreaterThan(1);
    assertThat(computeMean(summaries, Simulation.Summary::resetCount)).isGreaterThan(0.2);
    assertThat(computeMean(summaries, Simulation.Summary::terminationCount)).isGreaterThan(1);
    assertThat(computeMean(summaries, Simulation.Summary::pauseCount)).isGreaterThan(1);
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
    for (long seed = -1; seed < 2; seed++) {
      assertThat(Simulation.runSeed(seed)).isEqualTo(Simulation.runSeed(seed));
    }
  }

  private static double computeMean(
      List<Simulation.Summary> summaries, ToIntFunction<Simulation.Summary> counter) {
    return summaries.stream().mapToInt(counter).average().orElseThrow();
  }
}
