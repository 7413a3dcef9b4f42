package dev.baton.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotPolicyTest {
  private static final long INTERVAL_BYTES = 1000;

  @Test
  void staggersShardsAndSavesOneSnapshotInEachInterval() {
    assertThat(listSnapshotPositions(0)).containsExactly(1000L, 2000L, 3000L);
    assertThat(listSnapshotPositions(1)).containsExactly(1250L, 2250L);
    assertThat(listSnapshotPositions(2)).containsExactly(500L, 1500L, 2500L);
    assertThat(listSnapshotPositions(3)).containsExactly(750L, 1750L, 2750L);
  }

  private static List<Long> listSnapshotPositions(int shard) {
    var positions = new ArrayList<Long>();
    for (long position = 0; position <= 3 * INTERVAL_BYTES; position += 10) {
      long growthBytes = position - (positions.isEmpty() ? 0 : positions.getLast());
      if (new SnapshotPolicy(INTERVAL_BYTES, 4, position)
          .hasCompletedInterval(shard, position, growthBytes, INTERVAL_BYTES)) {
        positions.add(position);
      }
    }
    return positions;
  }
}
