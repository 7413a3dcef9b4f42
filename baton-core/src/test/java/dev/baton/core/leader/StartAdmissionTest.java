package dev.baton.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StartTask;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StartAdmissionTest {
  private static final int USUAL_RATE = 100;

  private final StartAdmission admission = new StartAdmission();
  private long nowMillis;

  @BeforeEach
  void observeUsualRateAsFollower() {
    for (int count = 0; count < 300 * USUAL_RATE; count++) {
      nowMillis += 1_000 / USUAL_RATE;
      observeStart();
    }
  }

  @Test
  void admitsSurgeWhileCommitsAreFast() {
    assertThat(offerStarts(1_000, Duration.ofMillis(20))).isEqualTo(10_000);
  }

  @Test
  void admitsRepeatedStartsOfTakeoverUnderModerateDelay() {
    assertThat(offerStarts(2 * USUAL_RATE, Duration.ofMillis(200))).isEqualTo(2_000);
  }

  @Test
  void refusesSurgeUnderModerateDelay() {
    assertThat(offerStarts(1_000, Duration.ofMillis(200))).isBetween(2_000, 4_000);
  }

  @Test
  void refusesEveryStartUnderLongDelay() {
    assertThat(offerStarts(USUAL_RATE, Duration.ofMillis(500))).isZero();
  }

  /** Returns the number of starts that are admitted in 10 seconds. */
  private int offerStarts(int ratePerSecond, Duration queueingDelay) {
    int admittedCount = 0;
    for (int count = 0; count < 10 * ratePerSecond; count++) {
      nowMillis += 1_000 / ratePerSecond;
      if (admission.tryAdmitStart(
          new Load(Load.Signal.COMMIT_DELAY, queueingDelay.toMillis()), nowMillis)) {
        admittedCount++;
        observeStart();
      }
    }
    return admittedCount;
  }

  private void observeStart() {
    admission.observeEntry(
        LogEntry.newBuilder()
            .setTimeMillis(nowMillis)
            .addCommands(Command.newBuilder().setStartTask(StartTask.getDefaultInstance()))
            .build());
  }
}
