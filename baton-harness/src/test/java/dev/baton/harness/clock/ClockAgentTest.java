package dev.baton.harness.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.system.Commands;
import dev.baton.harness.system.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockAgentTest {
  private static final Duration OFFSET = Duration.ofDays(10);

  @Test
  void shiftsEveryWallClockMethodOnce(@TempDir Path directory) throws IOException {
    Path offsetFile = directory.resolve("offset");
    var clock = new ClockOffsetFile(offsetFile);
    clock.addOffset(OFFSET);

    Commands.runCommand(
        JavaCommand.buildCommand(
            List.of(ClockAgent.createJavaOption(offsetFile)),
            ClockAgentTest.class.getName(),
            List.of(Long.toString(System.currentTimeMillis()))));

    assertThat(clock.getShiftedReadCount()).isGreaterThanOrEqualTo(5);
  }

  public static void main(String[] arguments) {
    long realTimeMillis = Long.parseLong(arguments[0]);
    long directReadMillis = System.currentTimeMillis();
    List<LongSupplier> clocks =
        List.of(
            () -> directReadMillis,
            System::currentTimeMillis,
            () -> Instant.now().toEpochMilli(),
            Clock.systemUTC()::millis,
            InstantSource.system()::millis);
    assertThat(clocks)
        .extracting(clock -> Duration.ofMillis(clock.getAsLong() - realTimeMillis).toDays())
        .containsOnly(OFFSET.toDays());
  }
}
