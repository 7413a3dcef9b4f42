package dev.baton.replica;

import java.io.IOException;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Applies a seeded sequence of faults under continuous writes. {@code -DfaultCount} extends it. */
class RandomFaultTest extends ClusterTestBase {
  private static final long SEED = 1;
  private static final int FAULT_COUNT = Integer.getInteger("faultCount", 10);

  @Test
  void retainsAcknowledgedWritesThroughRandomFaults() throws IOException {
    var random = new Random(SEED);
    try (ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          writer.scheduleWithFixedDelay(
              () -> cluster.commitValues(3), 0, 20, TimeUnit.MILLISECONDS);
      for (int count = 0; count < FAULT_COUNT; count++) {
        injectFault(random);
        awaitWrites(3);
        cluster.assertNoLossOnAnyNode();
      }
    }
  }

  private void injectFault(Random random) throws IOException {
    String name = TestCluster.NODE_NAMES.get(random.nextInt(3));
    int outageWriteCount = random.nextInt(150);
    switch (random.nextInt(7)) {
      case 0 -> {
        cluster.network.isolateNode(name);
        awaitWrites(outageWriteCount);
        cluster.network.reconnectNode(name);
      }
      case 1 -> {
        cluster.getNode(name).disk.setFull(true);
        awaitWrites(outageWriteCount);
        cluster.getNode(name).disk.setFull(false);
      }
      case 2 -> {
        cluster.cutPower(TestCluster.NODE_NAMES);
        cluster.startAllNodes();
      }
      case 3 -> cluster.awaitLeader().replica.transferLeadership(name);
      case 4 -> {
        cluster.crashNode(name);
        cluster.backUpDisk(name);
        awaitWrites(outageWriteCount);
        cluster.startNode(name);
      }
      default -> {
        cluster.crashNode(name);
        cluster.restoreDisk(name);
        cluster.startNode(name);
      }
    }
  }

  private void awaitWrites(int writeCount) {
    int expectedCount = cluster.getAcknowledgedCount() + writeCount;
    TestCluster.awaitCondition().until(() -> cluster.getAcknowledgedCount() >= expectedCount);
  }
}
