package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.core.port.SendPermit.Decision;
import dev.baton.protocol.Command;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowCommitTest extends ShardFixture {
  private static final Duration COMMIT_LATENCY = Duration.ofSeconds(2);

  @Test
  void sendsCallsWhileEveryCommitIsSlowerThanTheUsualLease() {
    assertThat(startEffectWithSlowCommits().tryConsume()).isEqualTo(Decision.SEND);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 25, 55})
  void sendsCallsWhileEveryCommitTakesUpToAMinute(int latencySeconds) {
    SendPermit permit = startEffectWithCommitLatency(Duration.ofSeconds(latencySeconds));

    assertThat(permit.tryConsume()).isEqualTo(Decision.SEND);
  }

  @Test
  void newLeaderWaitsForALeaseOfManySeconds() {
    startEffectWithCommitLatency(Duration.ofSeconds(20));
    takeOver();
    Command.Builder resolution = buildResolution(OUTCOME_DECLINED);

    runFor(Duration.ofSeconds(23));
    assertThat(executeCommand(resolution)).isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);
    runFor(Duration.ofSeconds(4));
    assertThat(executeCommand(resolution)).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void newLeaderWaitsForAnExtendedLease() {
    SendPermit permit = startEffectWithSlowCommits();

    takeOver();

    assertResolutionWaitsForExpiry(permit);
  }

  @Test
  void extendedLeaseOutlivesAnIntermediateLeader() {
    SendPermit permit = startEffectWithSlowCommits();
    electLeader();
    startTask("trip-2");

    takeOver();

    assertResolutionWaitsForExpiry(permit);
  }

  @Test
  void takeoverIsFastAgainAfterCommitsAre() {
    startEffectWithSlowCommits();
    startTask("trip-2");
    runFor(COMMIT_LATENCY.multipliedBy(2));
    startTask("trip-3");

    takeOver();

    assertThat(executeCommand(buildResolution(OUTCOME_DECLINED)))
        .isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  private SendPermit startEffectWithSlowCommits() {
    return startEffectWithCommitLatency(COMMIT_LATENCY);
  }

  private SendPermit startEffectWithCommitLatency(Duration latency) {
    startTask(TASK_ID);
    shard.submitCommand(
        Command.newBuilder().setStartTask(buildStart("slow")).build(), result -> {});
    commitSlowly(latency);
    submitUpdate(buildUpdate(TASK_ID, 0, buildEffect(PLAIN)));
    commitSlowly(latency);
    return gateway.calls.getFirst().permit();
  }

  private void commitSlowly(Duration latency) {
    proposeCommands();
    advanceClock(latency);
    commitEntries();
  }

  private void assertResolutionWaitsForExpiry(SendPermit permit) {
    Command.Builder resolution = buildResolution(OUTCOME_DECLINED);
    assertThat(executeCommand(resolution)).isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);

    runFor(COMMIT_LATENCY.multipliedBy(2));

    assertThat(executeCommand(resolution)).isEqualTo(ResultCode.RESULT_CODE_OK);
    assertThat(permit.tryConsume()).isEqualTo(Decision.HOLD);
  }

  /** Slow commits make entries rarer, so a command waits for the next one. */
  @Override
  ResultCode executeCommand(Command.Builder command) {
    advanceClock(Duration.ofMillis(100));
    return super.executeCommand(command);
  }
}
