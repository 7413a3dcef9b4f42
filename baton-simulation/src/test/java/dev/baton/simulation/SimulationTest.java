package dev.baton.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 500;

  @Test
  void keepsEveryInvariantThroughLeaderChanges() {
    List<Simulation.Summary> summaries =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(Simulation::runSeed).toList();

    assertThat(summaries.stream().mapToInt(Simulation.Summary::electionCount).sum())
        .isGreaterThan(3 * SEED_COUNT);
    assertThat(summaries.stream().mapToInt(Simulation.Summary::effectCount).sum())
        .isGreaterThan(50 * SEED_COUNT);
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(Simulation.runSeed(seed)).isEqualTo(Simulation.runSeed(seed));
    }
  }
}
