package dev.baton.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class RaftSimulationTest {
  @Test
  void passesSeedsThatExerciseElectionsMovesAndLosses() {
    RaftSimulation.Summary summary = RaftSimulation.runSeeds(0, 200);

    assertThat(summary.electionCount()).isGreaterThan(1_000);
    assertThat(summary.moveCount()).isGreaterThan(100);
    assertThat(summary.diskLossCount()).isGreaterThan(100);
    assertThat(summary.clusterLossCount()).isGreaterThan(50);
    assertThat(summary.divergenceCount()).isGreaterThan(50);
  }

  @ParameterizedTest
  @FieldSource("dev.baton.simulation.raft.RaftSimulation#REGRESSION_SEEDS")
  void passesRegressionSeed(long seed) {
    assertThat(RaftSimulation.runSeed(seed).commitCount()).isPositive();
  }

  @Test
  @ExpectedFailure("T-stale-voter-after-loss")
  void finishesMoveAfterLossWasAcceptedWithOutdatedMembership() {
    assertThat(RaftSimulation.runSeed(866_833).moveCount()).isPositive();
  }

  @Test
  void patchesStillMatchSource() throws IOException {
    for (String fileName : List.of("mutations.txt", "election-designs.txt")) {
      for (SourcePatch patch : SourcePatch.readPatches(fileName)) {
        assertThat(patch.applyEdits()).as(patch.name()).isNotEmpty();
      }
    }
  }

  @Test
  void replaysSeedExactly() {
    assertThat(RaftSimulation.runSeeds(0, 10)).isEqualTo(RaftSimulation.runSeeds(0, 10));
  }
}
