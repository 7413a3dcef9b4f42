package dev.baton.replica;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class UncommittedBacklogTest extends ClusterTestBase {
  @Override
  long getSnapshotIntervalBytes() {
    return JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES;
  }

  @Test
  void commitsAfterLeaderRestartWithBacklogAboveFollowerMemoryLimit() throws IOException {
    cluster.crashNode("c");
    for (int count = 0; count < 10; count++) {
      cluster.commitValues(5, 1 << 20);
    }
    cluster.crashNode("a");
    cluster.crashNode("b");

    cluster.startNode("b");
    cluster.startNode("c");

    cluster.commitValues(1);
    cluster.assertNoLossOnAnyNode();
  }
}
