package dev.baton.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.baton.harness.system.ManagedProcess;
import dev.baton.harness.system.ProcessStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class CpuFaultsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private ManagedProcess process;

  @BeforeEach
  void startProcess(@TempDir Path directory) throws IOException {
    process = new ManagedProcess("sleep", List.of("sleep", "600"), Map.of(), directory);
    process.start();
  }

  @AfterEach
  void killProcess() {
    ManagedProcess.killAll(List.of(process));
  }

  @Test
  void limitsCoresUntilHeal() throws IOException, InterruptedException {
    long pid = process.getHandle().orElseThrow().pid();
    List<Integer> cores = ProcessStatus.listAllowedCores(pid);
    assumeThat(cores).hasSizeGreaterThan(1);

    ActiveFault fault =
        new CpuFaults.LimitCores(ProcessSelection.SERVER, 1).limitProcesses(List.of(process));
    assertThat(ProcessStatus.listAllowedCores(pid)).containsExactly(cores.getFirst());

    fault.healAction().healFault();
    assertThat(ProcessStatus.listAllowedCores(pid)).isEqualTo(cores);
  }

  @Test
  void refusesLimitThatRemovesNoCore() {
    var fault =
        new CpuFaults.LimitCores(ProcessSelection.SERVER, ProcessStatus.listAllowedCores().size());

    assertThatIllegalStateException()
        .isThrownBy(() -> fault.limitProcesses(List.of(process)))
        .withMessageContaining("expected fewer than");
  }

  @Test
  void dutyCycleAlternatesAndLeavesProcessRunning() {
    var cycler = new DutyCycler(List.of(process), Duration.ofMillis(170), Duration.ofMillis(170));

    cycler.startCycles();
    await().atMost(TIMEOUT).until(cycler::hasSeenPause);
    await().atMost(TIMEOUT).until(() -> !process.isPaused());
    await().atMost(TIMEOUT).until(process::isPaused);
    cycler.endCycles();

    assertThat(process.isPaused()).isFalse();
  }
}
