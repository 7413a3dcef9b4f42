package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.BlobStoreWriter;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/**
 * Nodes a and b start with stores of data directory format 5, which each test migrates in steps.
 */
class StoreMigrationTest extends ClusterTestBase {
  private static final List<String> OLD_NODE_NAMES = List.of("a", "b");

  /** The migration moves these events in three batches. */
  private static final int VALUE_COUNT = 1200;

  @BeforeEach
  void restartWithOldStores() throws IOException, RocksDBException {
    cluster.commitValues(VALUE_COUNT);
    cluster.commitUntilLogIsTruncated();
    cluster.assertNoLossOnAnyNode();
    OLD_NODE_NAMES.forEach(cluster::saveSnapshot);
    TestCluster.NODE_NAMES.forEach(cluster::crashNode);
    for (String name : OLD_NODE_NAMES) {
      convertToBlobStore(cluster.getDataDirectory(name).resolve("shards/0/state"));
      cluster.startNodeWithoutStoreMaintenance(name);
    }
    cluster.commitValues(5);
    OLD_NODE_NAMES.forEach(cluster::assertNoLoss);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void copiesStateAndHistoriesFromUnfinishedMigration(int movedBatchCount) throws IOException {
    for (int count = 0; count < movedBatchCount; count++) {
      OLD_NODE_NAMES.forEach(this::moveBatch);
    }

    copyToEmptyNode();

    for (String name : OLD_NODE_NAMES) {
      assertThat(cluster.listFiles(name, ".blob")).isNotEmpty();
    }
  }

  @Test
  void copiesStateAndHistoriesWhileEventsMove() throws IOException {
    var requestCount = new AtomicInteger();
    cluster.network.setFilter(
        (_, receiverName, _, serviceId) -> {
          if (OLD_NODE_NAMES.contains(receiverName)
              && (serviceId == RpcMethod.READ_CHUNK.serviceId()
                  || serviceId == RpcMethod.READ_HISTORY.serviceId())) {
            requestCount.incrementAndGet();
            moveBatch(receiverName);
          }
          return true;
        });

    copyToEmptyNode();

    assertThat(requestCount).hasValueGreaterThan(1);
  }

  @Test
  void finishesInterruptedMigrationAfterRestart() throws IOException {
    moveBatch("a");
    cluster.commitValues(5);
    cluster.assertNoLoss("a");
    cluster.getNode("a").getRocksStore().flush();
    moveBatch("a");
    cluster.crashNode("a");

    cluster.startNode("a");

    awaitCondition().until(() -> cluster.listFiles("a", ".blob").isEmpty());
    cluster.assertNoLossOnAnyNode();
    assertThat(cluster.getNode("a").countStoredEvents())
        .isEqualTo(cluster.getNode("b").countStoredEvents());
  }

  private void copyToEmptyNode() throws IOException {
    cluster.restoreDisk("c");
    cluster.startNode("c");
    awaitCondition().until(() -> cluster.getNode("c").journal.hasCompleteCopy(0));
    cluster.assertNoLossOnAnyNode();
    assertThat(cluster.getNode("c").countStoredEvents())
        .isEqualTo(cluster.getNode("a").countStoredEvents());
  }

  private synchronized void moveBatch(String name) {
    cluster.getNode(name).getRocksStore().runMaintenance();
  }

  private static void convertToBlobStore(Path directory) throws IOException, RocksDBException {
    var puts = new ArrayList<Mutation>();
    SnapshotDescriptor descriptor;
    try (var resources = new StoreResources();
        var store = new RocksStateStore(directory, resources, _ -> {})) {
      descriptor = store.findDescriptor();
      for (Keyspace keyspace : Keyspace.values()) {
        store.scan(
            keyspace,
            new byte[0],
            new byte[] {Byte.MAX_VALUE},
            (key, value) -> puts.add(new Mutation(keyspace, key, value)));
      }
    }
    MoreFiles.deleteDirectoryContents(directory);
    BlobStoreWriter.writeStore(directory, descriptor.getIndex(), puts);
    // Unlike a log of that format, this one has a lineage, with which the store would conflict.
    try (var resources = new StoreResources();
        var store = new RocksStateStore(directory, resources, _ -> {})) {
      store.write(descriptor, List.of());
      store.flush();
    }
  }
}
