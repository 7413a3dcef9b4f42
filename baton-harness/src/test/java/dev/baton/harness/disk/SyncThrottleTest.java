package dev.baton.harness.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.harness.system.SandboxedMain;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncThrottleTest {
  private static final long SECOND = 1_000_000_000;

  @TempDir private Path directory;

  @Test
  void syncWaitsForAllBytesWrittenBeforeIt() {
    var device = new DeviceQueue(new DiskLimits(7, 1000));

    assertThat(device.submitSync(50_000, 0)).isEqualTo(7);
    assertThat(device.submitSync(52_000, 0)).isEqualTo(2 * SECOND + 7);
    assertThat(device.submitSync(52_500, SECOND)).isEqualTo(3 * SECOND / 2 + 7);
    assertThat(device.submitSync(100, 10 * SECOND)).isEqualTo(7);
    assertThat(device.submitSync(1100, 20 * SECOND)).isEqualTo(SECOND + 7);
  }

  @Test
  void delaysSyncsOfItsProcessesOnlyUnderLimits() throws IOException {
    SandboxedMain.runMain(SyncThrottleTest.class, directory, directory.toString());
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var fsync = new ProcessBuilder("sync", arguments[0]);
    var fdatasync = new ProcessBuilder("sync", "--data", arguments[0]);
    try (var disk = new Disk(Disk.Kind.THROTTLED, Path.of(arguments[0]))) {
      SyncThrottle throttle = disk.getThrottle();
      assertThat(disk.startProcess(fsync).waitFor()).isZero();
      assertThat(throttle.getDelayedSyncCount()).isZero();

      throttle.setLimits(new DiskLimits(SECOND / 2, 0));
      long startNanos = System.nanoTime();
      assertThat(disk.startProcess(fdatasync).waitFor()).isZero();
      assertThat(System.nanoTime() - startNanos).isGreaterThan(SECOND / 2);

      throttle.setLimits(new DiskLimits(3600 * SECOND, 0));
      Process killed = disk.startProcess(fsync);
      Process waiting = disk.startProcess(fsync);
      await().atMost(Duration.ofMinutes(1)).until(() -> throttle.getDelayedSyncCount() == 3);
      killed.destroyForcibly().waitFor();
      assertThat(fsync.start().waitFor()).isZero();
      assertThat(waiting.isAlive()).isTrue();

      throttle.setLimits(DiskLimits.NONE);
      assertThat(waiting.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(waiting.exitValue()).isZero();
    }
  }
}
