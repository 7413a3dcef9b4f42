package dev.baton.sdk.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CarrierPoolTest {
  /** Exits normally if virtual threads run while others occupy every carrier thread. */
  static final class SpinningProgram {
    private static final int WAITING_THREAD_COUNT = 10;

    public static void main(String[] arguments) throws InterruptedException {
      var spinningCount = new AtomicInteger();
      var remainingThreads = new CountDownLatch(WAITING_THREAD_COUNT);
      Runnable spin =
          () -> {
            spinningCount.incrementAndGet();
            while (!Thread.currentThread().isInterrupted()) {
              Thread.onSpinWait();
            }
          };
      Thread.startVirtualThread(spin);
      Thread.startVirtualThread(spin);
      for (int index = 0; index < WAITING_THREAD_COUNT; index++) {
        Thread.startVirtualThread(
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
              remainingThreads.countDown();
            });
      }
      var carriers = new CarrierPool();
      while (!remainingThreads.await(CodeWatchdog.TICK_INTERVAL.toMillis(), MILLISECONDS)) {
        carriers.replaceOccupiedCarriers(spinningCount.get());
      }
    }
  }

  /** Exits normally if the backlog behind the only carrier thread runs once others are allowed. */
  static final class RestoringProgram {
    public static void main(String[] arguments) throws InterruptedException {
      var carriers = new CarrierPool();
      var isSpinning = new CountDownLatch(1);
      Thread.startVirtualThread(
          () -> {
            isSpinning.countDown();
            while (!Thread.currentThread().isInterrupted()) {
              Thread.onSpinWait();
            }
          });
      isSpinning.await();
      carriers.withholdCarriers(7);
      var remainingThreads = new CountDownLatch(10);
      for (int index = 0; index < 10; index++) {
        Thread.startVirtualThread(remainingThreads::countDown);
      }

      carriers.withholdCarriers(0);

      remainingThreads.await();
    }
  }

  @Test
  void runsTheBacklogOfAnOccupiedCarrierOnRestoredOnes() throws Exception {
    assertProgramExits(RestoringProgram.class, /* parallelism= */ 8);
  }

  /** Without {@code jdk.management}, the JVM lacks the scheduler's MBean, as Java 21 to 23 do. */
  @Test
  void replacesAnOccupiedCarrierWithoutTheSchedulerMBean() throws Exception {
    assertProgramExits(SpinningProgram.class, /* parallelism= */ 1);
  }

  private static void assertProgramExits(Class<?> program, int parallelism) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--limit-modules=java.management,java.naming,java.xml",
                "-Djdk.virtualThreadScheduler.parallelism=" + parallelism,
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(process.waitFor(60, SECONDS)).as("the waiting threads have run").isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
