package dev.baton.replica.raft;

import static dev.baton.replica.raft.AppendAdmission.COMMIT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendAdmissionTest {
  private final AppendAdmission admission = new AppendAdmission();

  @Test
  void refusesWhileTheLeaderCommitsAndTheLogExceedsItsLimit() {
    for (int commitIndex = 1; commitIndex < 5; commitIndex++) {
      admission.runChecks(/* mayRefuse= */ true, commitIndex, commitIndex * COMMIT_TIMEOUT_MILLIS);
      assertThat(admission.isRefusing()).isTrue();
    }

    admission.runChecks(/* mayRefuse= */ false, 5, 5 * COMMIT_TIMEOUT_MILLIS);

    assertThat(admission.isRefusing()).isFalse();
  }

  @Test
  void backsOffExponentiallyWhileRefusalsStallCommits() {
    List<Long> refusalStartsMillis = new ArrayList<>();
    long commitIndex = 0;
    for (long nowMillis = 0; nowMillis < 10_000; nowMillis += 50) {
      boolean wasRefusing = admission.isRefusing();
      commitIndex += wasRefusing ? 0 : 1;
      admission.runChecks(/* mayRefuse= */ true, commitIndex, nowMillis);
      if (admission.isRefusing() && !wasRefusing) {
        refusalStartsMillis.add(nowMillis);
      }
    }

    assertThat(refusalStartsMillis).containsExactly(0L, 1_500L, 4_000L, 8_500L);
  }
}
