package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class WorkerWarmUpTest {
  @Test
  void completesEveryReplayOfSuccessiveSamples() {
    assertThatCode(WorkerWarmUp::runPlan).doesNotThrowAnyException();
  }
}
