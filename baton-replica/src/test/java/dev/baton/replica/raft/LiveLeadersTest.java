package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LiveLeadersTest {
  private final Set<String> liveNames = new HashSet<>(Set.of("a1", "b1"));
  private final LiveLeaders leaders = new LiveLeaders(liveNames::contains);

  @Test
  void excludesTheTermsThatAServerLedBeforeItsSilence() {
    leaders.recordLeader(1, "a1");
    leaders.recordLeader(2, "b1");

    liveNames.remove("a1");
    leaders.updateLiveness();
    liveNames.add("a1");
    leaders.recordLeader(3, "a1");
    leaders.updateLiveness();

    assertThat(leaders.hasLiveLeader(1)).isFalse();
    assertThat(leaders.hasLiveLeader(2)).isTrue();
    assertThat(leaders.hasLiveLeader(3)).isTrue();
    assertThat(leaders.hasLiveLeader(4)).isFalse();
  }

  @Test
  void reportsAServerThatAnswersAgainAfterItsSilence() {
    leaders.recordLeader(1, "a1");

    liveNames.remove("a1");
    leaders.updateLiveness();
    assertThat(leaders.hasAnsweringLeader(1)).isFalse();

    liveNames.add("a1");
    leaders.updateLiveness();
    assertThat(leaders.hasAnsweringLeader(1)).isTrue();
    assertThat(leaders.hasAnsweringLeader(2)).isFalse();
  }
}
