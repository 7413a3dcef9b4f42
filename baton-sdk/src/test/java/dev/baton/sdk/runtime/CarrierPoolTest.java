package dev.baton.sdk.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** Exits with 10 plus the scheduler's parallelism after a busy tick of a worker. */
  static final class BusyWorkerProgram {
    public static void main(String[] arguments) throws InterruptedException {
      Thread.startVirtualThread(() -> {}).join();
      var runtime =
          new TaskRuntime(
              TaskRegistry.EMPTY,
              InstantSource.system(),
              RuntimeSettings.DEFAULT,
              /* isJvmDedicated= */ Boolean.getBoolean("dedicated"));
      ForkJoinPool scheduler = requireNonNull(CarrierPool.findScheduler());
      // A probe that a slow machine delays prevents the limit for one tick.
      for (int tick = 0; tick < 100 && scheduler.getParallelism() > 1; tick++) {
        runtime.recordFrame(CarrierLimit.BUSY_MESSAGE_COUNT);
        runtime.runMaintenance(System.nanoTime());
        Thread.startVirtualThread(() -> {}).join();
      }
      System.exit(10 + scheduler.getParallelism());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 4", "true, 1"})
  void limitsCarriersOnlyInADedicatedJvm(boolean isDedicated, int expectedParallelism)
      throws Exception {
    int exitCode = runProgram(BusyWorkerProgram.class, "-Ddedicated=" + isDedicated);

    assertThat(exitCode - 10).isEqualTo(expectedParallelism);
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
    assertThat(runProgram(program, "-Djdk.virtualThreadScheduler.parallelism=" + parallelism))
        .isZero();
  }

  private static int runProgram(Class<?> program, String javaOption) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--limit-modules=java.management,java.naming,java.xml",
                "-XX:ActiveProcessorCount=4",
                javaOption,
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(process.waitFor(60, SECONDS)).as("the waiting threads have run").isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }
}
