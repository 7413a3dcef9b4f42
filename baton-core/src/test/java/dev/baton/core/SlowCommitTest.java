package dev.baton.core;

import static dev.baton.core.RecordingGateway.PLAIN;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.SendPermit;
import dev.baton.core.port.SendPermit.Decision;
import dev.baton.protocol.Command;
import dev.baton.protocol.ResultCode;
import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowCommitTest extends ShardFixture {
  private static final Duration COMMIT_LATENCY = Duration.ofSeconds(2);

  @Test
  void sendsCallsWhileEveryCommitIsSlowerThanTheUsualLease() {
    assertThat(startEffectWithSlowCommits().tryConsume()).isEqualTo(Decision.SEND);
  }

  @Test
  @ExpectedFailure("K50")
  void sendsCallsWhileEveryCommitIsSlowerThanTheMaximumLease() {
    SendPermit permit = startEffectWithCommitLatency(Duration.ofSeconds(9));

    assertThat(permit.tryConsume()).isEqualTo(Decision.SEND);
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
