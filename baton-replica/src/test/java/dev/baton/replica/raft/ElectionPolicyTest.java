package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionPolicyTest {
  private Duration serverSilence = Duration.ZERO;

  @Test
  void campaignsAtStartOnlyAsPreferredLeader() {
    assertThat(countMillisUntilCampaign(createPolicy("a"))).isEqualTo(10);
    assertThat(countMillisUntilCampaign(createPolicy("b")))
        .isEqualTo(ElectionPolicy.SHARD_TIMEOUT_MILLIS);
  }

  // After a stall of this process, the transport reports a long silence at once.
  @Test
  void countsServerTimeoutInOwnTicks() {
    ElectionPolicy policy = createPolicy("b");
    policy.recordLeaderMessage("a");
    serverSilence = Duration.ofMinutes(1);

    assertThat(countMillisUntilCampaign(policy)).isEqualTo(ElectionPolicy.SERVER_TIMEOUT_MILLIS);
  }

  @Test
  @ExpectedFailure("K49")
  void stopsCampaigningAgainstLeaderThatPausesRepeatedly() {
    ElectionPolicy policy = createPolicy("b");
    List<Boolean> campaignsByPause = new ArrayList<>();

    for (int pauseIndex = 0; pauseIndex < 10; pauseIndex++) {
      serverSilence = Duration.ZERO;
      for (int millis = 0; millis < 3_000; millis += 10) {
        policy.recordLeaderMessage("a");
        policy.advanceFollowerTime(10);
      }
      boolean hasCampaigned = false;
      for (int millis = 10; millis <= 900; millis += 10) {
        serverSilence = Duration.ofMillis(millis);
        hasCampaigned |= policy.advanceFollowerTime(10);
      }
      campaignsByPause.add(hasCampaigned);
    }

    assertThat(campaignsByPause.subList(5, 10)).containsOnly(false);
  }

  @Test
  void waitsLongerWhileLeaderServerAnswers() {
    ElectionPolicy policy = createPolicy("b");
    policy.recordLeaderMessage("a");

    assertThat(countMillisUntilCampaign(policy)).isEqualTo(ElectionPolicy.SHARD_TIMEOUT_MILLIS);
  }

  @Test
  void campaignsLaterAsWitness() {
    ElectionPolicy policy = createPolicy("b");
    policy.recordLeaderMessage("a");
    long elapsedMillis = 0;

    do {
      policy.delayFirstCampaign();
      elapsedMillis += 10;
    } while (!policy.advanceFollowerTime(10));

    assertThat(elapsedMillis - ElectionPolicy.SHARD_TIMEOUT_MILLIS)
        .isBetween(ElectionPolicy.WITNESS_DELAY_MILLIS - 10, ElectionPolicy.WITNESS_DELAY_MILLIS);
  }

  @Test
  void waitsForSupportedCandidate() {
    ElectionPolicy policy = createPolicy("a");
    policy.postponeCampaign();

    assertThat(countMillisUntilCampaign(policy)).isEqualTo(ElectionPolicy.CANDIDATE_TIMEOUT_MILLIS);
  }

  @Test
  void takesPrecedenceOnlyOverLaterVoterThatHasNotRefused() {
    ElectionPolicy policy = createPolicy("b");
    assertThat(policy.hasPrecedenceOver("c")).isFalse();

    countMillisUntilCampaign(policy);
    assertThat(policy.hasPrecedenceOver("c")).isTrue();
    assertThat(policy.hasPrecedenceOver("a")).isFalse();

    policy.recordPreVoteRefusal("c");
    assertThat(policy.hasPrecedenceOver("c")).isFalse();
  }

  @Test
  void keepsCandidateTimeoutAfterShortPendingVote() {
    assertThat(countMillisUntilCandidateTimeout(createPolicy("b"), 400))
        .isEqualTo(ElectionPolicy.CANDIDATE_TIMEOUT_MILLIS);
  }

  @Test
  void extendsCandidateTimeoutWhileVoteIsPending() {
    assertThat(countMillisUntilCandidateTimeout(createPolicy("b"), 9000))
        .isEqualTo(9000 + ElectionPolicy.VOTE_RESULT_TIMEOUT_MILLIS);
  }

  @Test
  void takesPrecedenceAfterSplitVote() {
    ElectionPolicy policy = createPolicy("b");
    policy.recordPreVoteRefusal("c");

    countMillisUntilCandidateTimeout(policy, 0);

    assertThat(policy.hasPrecedenceOver("c")).isTrue();
  }

  private static long countMillisUntilCandidateTimeout(
      ElectionPolicy policy, long pendingVoteMillis) {
    long elapsedMillis = 0;
    do {
      if (elapsedMillis <= pendingVoteMillis) {
        policy.recordPendingVote();
      }
      elapsedMillis += 10;
    } while (!policy.advanceCandidateTime(10));
    return elapsedMillis;
  }

  private ElectionPolicy createPolicy(String nodeName) {
    return new ElectionPolicy(nodeName, List.of("a", "b", "c"), _ -> serverSilence);
  }

  private static long countMillisUntilCampaign(ElectionPolicy policy) {
    long elapsedMillis = 10;
    while (!policy.advanceFollowerTime(10)) {
      elapsedMillis += 10;
    }
    return elapsedMillis;
  }
}
