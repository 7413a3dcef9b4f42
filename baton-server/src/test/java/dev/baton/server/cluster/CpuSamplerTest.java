package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuSamplerTest {
  @Test
  void sumsTheIdleTimeOfTheAllowedCores() {
    var cores = CpuSampler.parseCores(List.of("Name:\tjava", "Cpus_allowed_list:\t0-1,10"));
    List<String> statLines =
        List.of(
            "cpu  9 9 9 999 9 9",
            "cpu0 9 9 9 100 1 9",
            "cpu1 9 9 9 200 2 9",
            "cpu2 9 9 9 400 4 9",
            "cpu10 9 9 9 800 8 9",
            "intr 9");
    assertThat(Duration.ofNanos(CpuSampler.parseIdleNanos(statLines, cores))).hasMillis(11_110);
  }

  @ParameterizedTest
  @CsvSource({"4000, 4000, 50, 4000", "6000, 0, 100, 0", "1000, 0, 25, 0", "4000, 60000, 50, 4000"})
  void comparesTheUsedTimeWithWhatTheProcessCanGet(
      int usedNanos, long idleNanos, int expectedPercent, int expectedIdleMillicores) {
    var first = new CpuSampler.Sample(0, 0, 0, 8);
    var last = new CpuSampler.Sample(1_000, usedNanos, idleNanos, 8);
    assertThat(CpuSampler.computeUsage(first, last))
        .isEqualTo(new CpuSampler.Usage(expectedPercent, usedNanos, expectedIdleMillicores));
  }
}
