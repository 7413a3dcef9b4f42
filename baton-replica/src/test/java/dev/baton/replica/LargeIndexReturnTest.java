package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.StartTask;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.transport.TrafficClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns with an empty disk, and runs the real state machine before it has the index. */
@Execution(ExecutionMode.CONCURRENT)
class LargeIndexReturnTest {

  private static final int TASK_COUNT = 400;
  private static final int ENTRY_TASK_COUNT = 20;

  @TempDir Path root;
  private TestCluster cluster;
  private long lastSequence;

  @BeforeEach
  void returnWithoutIndex() throws IOException {
    cluster = new TestCluster(root, 4 << 20);
    List<Path> firstSegments = new ArrayList<>();
    for (String name : TestCluster.NODE_NAMES) {
      firstSegments.addAll(MoreFiles.listFiles(cluster.getDataDirectory(name).resolve("log")));
    }
    for (int firstNumber = 0; firstNumber < TASK_COUNT; firstNumber += ENTRY_TASK_COUNT) {
      commitCommands(
          IntStream.range(firstNumber, firstNumber + ENTRY_TASK_COUNT)
              .boxed()
              .flatMap(number -> Stream.of(buildStart(number), buildCancel(number)))
              .toArray(Command.Builder[]::new));
      if (firstNumber == 0) {
        commitCommands(buildExpiry(Long.MAX_VALUE));
      }
    }
    awaitCondition().until(() -> firstSegments.stream().noneMatch(Files::exists));
    cluster.cutPower(List.of("c"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    for (String name : TestCluster.getOtherNames("c")) {
      awaitApply(name);
      getStore(name).flush();
    }
    cluster.network.setFilter(
        (_, _, trafficClass, serviceId) ->
            trafficClass != TrafficClass.BULK || serviceId != RpcMethod.READ_RANGES.serviceId());
    cluster.startNode("c");
    awaitCondition().until(cluster.getNode("c").replica::hasState);
    assertThat(getStore("c").getAppliedIndex()).isNegative();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void leadsAndRecognizesRepeatedStartsAfterEitherPeerFails(String failedName) {
    String survivorName = failedName.equals("a") ? "b" : "a";
    TestNode node = cluster.getNode("c");
    int loadCount = node.loadCount.get();
    var hasSurvivorView = new AtomicBoolean();
    cluster.network.setFilter(
        (_, receiverName, trafficClass, serviceId) -> {
          boolean readsIndex = serviceId == RpcMethod.READ_RANGES.serviceId();
          hasSurvivorView.compareAndSet(false, readsIndex && receiverName.equals(survivorName));
          return !readsIndex || trafficClass != TrafficClass.BULK;
        });
    awaitCondition().untilTrue(hasSurvivorView);
    cluster.crashNode(failedName);
    awaitCondition()
        .until(
            () -> {
              cluster.getNode(survivorName).replica.transferLeadership("c");
              return node.isLeader();
            });
    assertThatThrownBy(
            () -> node.getStore().get(Keyspace.INDEX, StateKeys.encodeArchiveKey(buildId(300))))
        .hasMessageContaining("still being copied");

    // A remembered ID, a retained task, and a new task.
    commitCommands(buildStart(0), buildStart(300), buildStart(TASK_COUNT));
    assertThat(awaitApply("c").getLastInstance()).isEqualTo(TASK_COUNT + 1);
    commitCommands(buildExpiry(0), buildCancel(TASK_COUNT));
    commitCommands(
        Command.newBuilder()
            .setDeletePayloads(DeletePayloads.newBuilder().setTaskId(buildId(200))));
    // Only the first of these IDs has expired.
    commitCommands(buildStart(1), buildStart(30), buildStart(200));

    assertThat(awaitApply("c").getLastInstance()).isEqualTo(TASK_COUNT + 2);
    assertThat(node.isCopyingRecentHistories()).isTrue();
    assertEqualStoresAfterCopy(survivorName);
    assertThat(node.loadCount).hasValue(loadCount);
  }

  @Test
  void copiesStateAgainAfterAllViewsAreLost() throws IOException {
    int loadCount = cluster.getNode("c").loadCount.get();
    commitCommands(buildExpiry(0));
    TestCluster.getOtherNames("c").forEach(cluster::crashNode);
    cluster.network.isolateNode("c");
    cluster.startNode("a");
    cluster.startNode("b");
    // A new view shows the result of these entries, so it cannot supply their lookups.
    commitCommands(buildStart(TASK_COUNT), buildCancel(TASK_COUNT));
    TestCluster.getOtherNames("c").forEach(this::awaitApply);

    cluster.network.reconnectNode("c");

    awaitCondition().until(() -> cluster.getNode("c").loadCount.get() > loadCount);
    assertEqualStoresAfterCopy("a");
  }

  private void assertEqualStoresAfterCopy(String peerName) {
    cluster.network.clearFilter();
    awaitCondition().ignoreExceptions().until(() -> getStore("c").getBackfillCursor() == null);
    awaitApply("c");
    awaitApply(peerName);
    for (Keyspace keyspace : Keyspace.values()) {
      assertThat(hashRecords("c", keyspace))
          .as("keyspace=%s", keyspace)
          .isNotEmpty()
          .isEqualTo(hashRecords(peerName, keyspace));
    }
  }

  private List<Integer> hashRecords(String name, Keyspace keyspace) {
    var hashes = new ArrayList<Integer>();
    getStore(name)
        .scan(
            keyspace,
            StateKeys.encodeEventKey(0, 0),
            StateKeys.encodeEventKey(Long.MAX_VALUE, 0),
            (key, value) -> hashes.add(Arrays.hashCode(Bytes.concat(key, value))));
    return hashes;
  }

  private RocksStateStore getStore(String name) {
    return ((SupervisedReplica) cluster.getNode(name).replica).getStoreDirectory().getStore();
  }

  private ShardRecord awaitApply(String name) {
    return awaitCondition()
        .ignoreExceptions()
        .until(
            () -> HistoryCatalog.readShardRecord(getStore(name)),
            record -> record.getLastSequence() == lastSequence);
  }

  private void commitCommands(Command.Builder... commands) {
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setFormatVersion(FormatVersions.LOG_ENTRY)
            .setSequence(++lastSequence)
            .setTimeMillis(lastSequence);
    Stream.of(commands).forEach(entry::addCommands);
    awaitCondition()
        .ignoreExceptions()
        .until(() -> cluster.awaitLeader().proposeEntry(entry.build()).get(), Objects::nonNull);
  }

  private static Command.Builder buildStart(int taskNumber) {
    return Command.newBuilder().setStartTask(StartTask.newBuilder().setTaskId(buildId(taskNumber)));
  }

  private static Command.Builder buildCancel(int taskNumber) {
    return Command.newBuilder()
        .setCancelTask(CancelTask.newBuilder().setTaskId(buildId(taskNumber)));
  }

  private static Command.Builder buildExpiry(long idRetentionMillis) {
    return Command.newBuilder()
        .setExpireTasks(ExpireTasks.newBuilder().setIdRetentionMillis(idRetentionMillis));
  }

  /** Long, so that few tasks make an index that a checkpoint does not include. */
  private static String buildId(int taskNumber) {
    byte[] bytes = new byte[10_000];
    new Random(taskNumber).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
