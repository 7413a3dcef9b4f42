package dev.baton.harness.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ScenarioSuiteTest {
  @Test
  void printsTheFailuresOfARunBelowItsVerdict() {
    List<String> lines =
        List.of(
            "Stalls before any fault: 0",
            "Violation of P6 by trip-1: call-0 was listed at 1 s",
            "    0.5 s call-0 arrived",
            "Failure: P6: 1 violations",
            "FAILED crash: takeover 1 s");

    assertThat(ScenarioSuite.summarizeOutput(lines).lines())
        .containsExactly(
            "FAILED crash: takeover 1 s",
            "    Violation of P6 by trip-1: call-0 was listed at 1 s",
            "    Failure: P6: 1 violations");
  }
}
