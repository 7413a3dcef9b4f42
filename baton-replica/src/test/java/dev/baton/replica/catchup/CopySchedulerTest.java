package dev.baton.replica.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CopySchedulerTest {
  private final CopyScheduler scheduler = new CopyScheduler(/* processorCount= */ 16);

  @Test
  void limitsWorkToEighthWhileServerIsBusyAndRecoversAfterward() {
    scheduler.setBusyCondition(() -> true);
    adjustRate(/* count= */ 10);
    assertThat(scheduler.getWorkLimit()).isCloseTo(0.25, within(1e-6));

    scheduler.setBusyCondition(() -> false);
    adjustRate(/* count= */ 50);
    assertThat(scheduler.getWorkLimit()).isCloseTo(2, within(1e-6));
  }

  @Test
  void limitsWorkAtOnceForTakeoverAndRecoversGradually() {
    scheduler.reduceRateToMinimum();
    assertThat(scheduler.getWorkLimit()).isCloseTo(0.25, within(1e-6));

    adjustRate(/* count= */ 12);
    assertThat(scheduler.getWorkLimit()).isLessThan(0.5);
    adjustRate(/* count= */ 32);
    assertThat(scheduler.getWorkLimit()).isCloseTo(2, within(1e-6));
  }

  @Test
  void defersOtherCopiesOnlyWhileCheckpointIsPending() {
    // Its waits throw instead of blocking.
    var closedClient = new CatchUpClient(/* channel= */ null, () -> true);

    try (var _ = scheduler.startCheckpoint(closedClient)) {
      assertThatThrownBy(() -> scheduler.awaitCheckpoints(closedClient))
          .isInstanceOf(CancellationException.class);
    }

    scheduler.awaitCheckpoints(closedClient);
  }

  @Test
  void copiesThreeArchivesAtOnceAndDefersHistoriesMeanwhile() {
    var closedClient = new CatchUpClient(/* channel= */ null, () -> true);

    try (var _ = scheduler.startArchive(closedClient, () -> {});
        var _ = scheduler.startArchive(closedClient, () -> {});
        var _ = scheduler.startArchive(closedClient, () -> {})) {
      assertThatThrownBy(() -> scheduler.startArchive(closedClient, () -> {}))
          .isInstanceOf(CancellationException.class);
      assertThatThrownBy(() -> scheduler.awaitArchives(closedClient, () -> {}))
          .isInstanceOf(CancellationException.class);
    }

    scheduler.awaitArchives(closedClient, () -> {});
  }

  @Test
  void endsWaitForLongCompactionWhenReplicaStops() {
    var checkCount = new AtomicInteger();
    var client = new CatchUpClient(/* channel= */ null, () -> checkCount.incrementAndGet() > 3);

    assertThatThrownBy(() -> scheduler.countCompactions(client, Duration.ofDays(1)))
        .isInstanceOf(CancellationException.class);
  }

  private void adjustRate(int count) {
    for (int index = 0; index < count; index++) {
      scheduler.adjustRate();
    }
  }
}
