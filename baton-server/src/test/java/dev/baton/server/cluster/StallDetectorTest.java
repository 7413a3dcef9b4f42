package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallDetectorTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "working leader,                1, true,  false, 2, true,  false, false",
    "leader without commits,        0, true,  false, 2, true,  true,  true",
    "leader of one lagging peer,    0, true,  false, 1, true,  true,  false",
    "follower with a stalled disk,  0, false, false, 2, true,  true,  false",
    "blocked thread,                0, false, true,  1, true,  true,  true",
    "blocked threads on all,        0, true,  true,  0, true,  true,  false",
    "no inbound connection,         1, true,  false, 2, false, true,  true"
  })
  void detectsStall(
      String name,
      int eventsPerSample,
      boolean isLeader,
      boolean isThreadBlocked,
      int availablePeerCount,
      boolean hasPeerStatus,
      boolean expectsStall,
      boolean expectsSuspension) {
    var detector = new StallDetector();

    for (long index = 1; index <= StallDetector.TIMEOUT_SAMPLE_COUNT; index++) {
      assertThat(detector.findStallCause()).isNull();
      assertThat(detector.shouldSuspendLeadership()).isFalse();
      detector.recordSample(
          new StallDetector.Sample(
              index * eventsPerSample,
              isLeader,
              isThreadBlocked,
              availablePeerCount,
              hasPeerStatus));
    }

    assertThat(detector.findStallCause() != null).as(name).isEqualTo(expectsStall);
    assertThat(detector.shouldSuspendLeadership()).as(name).isEqualTo(expectsSuspension);
  }
}
