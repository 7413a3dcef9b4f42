package dev.baton.core.admission;

import static dev.baton.core.admission.WorkClass.BACKLOG;
import static dev.baton.core.admission.WorkClass.CONTROL;
import static dev.baton.core.admission.WorkClass.READ;
import static dev.baton.core.admission.WorkClass.SIGNAL;
import static dev.baton.core.admission.WorkClass.START;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AllowanceTest {
  @Test
  void shrinksTheLowerClassFirstAtEveryDelay() {
    for (int delayMillis = 0; delayMillis < 2_000; delayMillis += 10) {
      Allowance allowance = Allowance.UNLIMITED.withPressure(Resource.SHARD_THREADS, delayMillis);

      assertThat(Stream.of(START, BACKLOG, SIGNAL, CONTROL).map(allowance::getShare)).isSorted();
      assertThat(Stream.of(START, READ, SIGNAL).map(allowance::getShare)).isSorted();
    }
  }

  @Test
  void shrinksReadsFirstAtEveryDelayOfHttpThreads() {
    for (int delayMillis = 0; delayMillis < 4_000; delayMillis += 10) {
      Allowance allowance = Allowance.UNLIMITED.withPressure(Resource.HTTP_THREADS, delayMillis);

      assertThat(Stream.of(READ, START, SIGNAL, CONTROL).map(allowance::getShare)).isSorted();
    }
  }

  @Test
  void stopsEverySurgeBeforeAnyUsualRateShrinks() {
    Allowance allowance = Allowance.UNLIMITED.withPressure(Resource.SHARD_THREADS, 90);

    assertThat(Stream.of(READ, START, BACKLOG, SIGNAL))
        .allMatch(workClass -> allowance.getGrowthFactor(workClass) < 1)
        .allMatch(workClass -> allowance.getShare(workClass) == 1);
  }

  @Test
  void namesTheResourceThatIsClosestToItsLimit() {
    Allowance allowance =
        Allowance.UNLIMITED
            .withPressure(Resource.COMMITS, 400)
            .withPressure(Resource.WORKERS, 600)
            .withPressure(Resource.HTTP_THREADS, 100);

    assertThat(allowance.describeRefusal(START))
        .isEqualTo("limits new tasks: commits are delayed by 400 ms");
    assertThat(allowance.describeRefusal(READ))
        .isEqualTo("limits reads: its HTTP threads are delayed by 100 ms");
  }

  @Test
  void cutsOffOnlyStartsWhenTheDiskIsFull() {
    Allowance allowance = Allowance.UNLIMITED.withPressure(Resource.DISK, 0);

    assertThat(Stream.of(WorkClass.values()).filter(allowance::isCutOff)).containsExactly(START);
  }

  @Test
  void letsSurgeRiseFasterWithMoreSpareCpu() {
    assertThat(Allowance.UNLIMITED.withCpuRatio(1).getGrowthFactor(START)).isEqualTo(2);
    assertThat(Allowance.UNLIMITED.withCpuRatio(0.5).getGrowthFactor(START)).isEqualTo(3);
  }
}
