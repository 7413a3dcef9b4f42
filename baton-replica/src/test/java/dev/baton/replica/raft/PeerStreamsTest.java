package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PeerStreamsTest {
  private final PeerStreams streams = new PeerStreams(0);
  private long nowMillis;

  @Test
  void addsConnectionsAtOnceAndRemovesThemAfterHoldTime() {
    assertThat(countConnections(/* megabytesPerSecond= */ 4, 1_000)).isEqualTo(1);
    assertThat(countConnections(/* megabytesPerSecond= */ 10, 1_000)).isEqualTo(2);
    assertThat(countConnections(/* megabytesPerSecond= */ 40, 1_000)).isEqualTo(4);
    assertThat(countConnections(/* megabytesPerSecond= */ 1, 5_000)).isEqualTo(4);
    assertThat(countConnections(/* megabytesPerSecond= */ 1, 6_000)).isEqualTo(1);
  }

  @Test
  void movesOnlyShardWithBurstToSpareConnectionUntilHoldTimeHasPassed() {
    assertThat(streams.selectKey(3, 2 << 20, 0)).isEqualTo(1);

    assertThat(streams.selectKey(2, 100, 1)).isZero();
    assertThat(streams.selectKey(3, 100, 1)).isEqualTo(1);
    assertThat(streams.selectKey(3, 100, PeerStreams.HOLD_MILLIS)).isZero();
  }

  /** Returns how many connections eight shards use at the end of {@code durationMillis}. */
  private int countConnections(int megabytesPerSecond, long durationMillis) {
    Set<Integer> keys = new HashSet<>();
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 8) {
      keys.clear();
      for (int shard = 0; shard < 8; shard++) {
        keys.add(streams.selectKey(shard, megabytesPerSecond * 1_000L, nowMillis));
      }
    }
    return keys.size();
  }
}
