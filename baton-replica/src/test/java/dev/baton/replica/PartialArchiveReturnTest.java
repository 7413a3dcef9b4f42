package dev.baton.replica;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.MissingRecordsException;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StartTask;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.file.FileOperations;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

/** Node c returns with an empty disk, and runs the real state machine without its archive. */
@Execution(ExecutionMode.CONCURRENT)
class PartialArchiveReturnTest {
  private static final int ENTRY_TASK_COUNT = 20;

  /** The first {@link #ENTRY_TASK_COUNT} are remembered IDs, and the others are retained. */
  private static final int FINISHED_TASK_COUNT = 400;

  private static final int LIVE_TASK_NUMBER = FINISHED_TASK_COUNT;
  private static final int NEW_TASK_NUMBER = LIVE_TASK_NUMBER + 1;

  @TempDir Path root;
  private TestCluster cluster;
  private final AtomicInteger bulkRequestAllowance = new AtomicInteger();
  private volatile boolean dropsLookups;
  private long lastTerm;
  private long lastSequence;
  private long lastTimeMillis;

  @BeforeEach
  void returnWithoutArchive() throws IOException {
    cluster = new TestCluster(root, 4 << 20);
    TestCluster.NODE_NAMES.forEach(name -> awaitCondition().until(getNode(name).replica::hasState));
    List<Path> firstSegments = new ArrayList<>();
    for (String name : TestCluster.NODE_NAMES) {
      firstSegments.addAll(cluster.listFiles(name, ".segment"));
    }
    commitCommands(buildStart(LIVE_TASK_NUMBER), buildSignal(LIVE_TASK_NUMBER, 0));
    for (int firstNumber = 0; firstNumber < FINISHED_TASK_COUNT; firstNumber += ENTRY_TASK_COUNT) {
      commitCommands(
          IntStream.range(firstNumber, firstNumber + ENTRY_TASK_COUNT)
              .boxed()
              .flatMap(
                  number ->
                      Stream.of(buildStart(number), buildSignal(number, 0), buildCancel(number)))
              .toArray(Command[]::new));
      if (firstNumber == 0) {
        commitCommands(buildExpiry(/* idRetentionMillis= */ Long.MAX_VALUE));
      }
    }
    // The checkpoint includes the attachments of a finished task between two live ones.
    commitCommands(
        buildStart(410),
        buildSignal(410, 0),
        buildStart(411),
        buildSignal(411, 0),
        buildCancel(411),
        buildStart(412));
    awaitCondition().until(() -> firstSegments.stream().noneMatch(Files::exists));
    cluster.cutPower(List.of("c"));
    FileOperations.deleteDirectory(cluster.getDataDirectory("c"));
    commitCommands(buildSignal(LIVE_TASK_NUMBER, 1));
    TestCluster.getOtherNames("c").forEach(name -> awaitLastEntry(name));
    // The download itself copies the first 4 MiB of the archive.
    cluster.network.setFilter(
        (_, _, lane, serviceId) ->
            serviceId != RpcMethod.READ_ARCHIVE.serviceId()
                || (lane == Lane.BULK ? takeBulkRequest() : !dropsLookups));
    cluster.startNode("c");
    awaitCondition().until(getNode("c").replica::hasState);
    assertThat(getNode("c").getRocksStore().getAppliedIndex()).isNegative();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void leadsAndRecognizesRepeatedStartsAfterEitherPeerFails(String failedName) {
    String survivorName = failedName.equals("a") ? "b" : "a";
    cluster.crashNode(failedName);
    transferLeadershipToReturnedNode(survivorName);

    assertThat(commitCommands(buildStart(0), buildStart(300), buildStart(NEW_TASK_NUMBER)))
        .containsExactly(RESULT_CODE_DUPLICATE, RESULT_CODE_DUPLICATE, RESULT_CODE_OK);
    commitCommands(buildExpiry(/* idRetentionMillis= */ 0), buildDeletion(200));
    // Only the first of these IDs has expired.
    assertThat(commitCommands(buildStart(1), buildStart(30), buildStart(200)))
        .containsExactly(RESULT_CODE_OK, RESULT_CODE_DUPLICATE, RESULT_CODE_DUPLICATE);

    assertThat(commitCommands(buildDeletion(411))).containsExactly(RESULT_CODE_OK);
    assertThat(getNode("c").isCopyingRecentHistories()).isTrue();
    assertThat(cluster.hasCompleteHistory("c")).isFalse();
    assertEqualStoresAfterCopy(survivorName);
    assertThat(getNode("c").loadCount).hasValue(1);
  }

  /** Without the plan, apply blocks for each missing record. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hasResultsAndStoreOfPeerAfterRandomCommands(boolean plansReads) {
    getNode("c").plansReads = plansReads;
    var random = new Random(1);

    for (int count = 0; count < 60; count++) {
      commitCommands(Stream.generate(() -> buildCommand(random)).limit(6).toArray(Command[]::new));
      if (count % 7 == 0) {
        TestCluster.NODE_NAMES.forEach(name -> getNode(name).saveRealState());
      }
      if (count == 30) {
        bulkRequestAllowance.set(1);
      }
    }

    awaitLastEntry("a");
    awaitLastEntry("c");
    assertThat(getNode("a").realState.resultsByIndex)
        .containsAllEntriesOf(getNode("c").realState.resultsByIndex);
    assertThat(getNode("c").blockedReadCount.get() == 0).isEqualTo(plansReads);
    assertEqualStoresAfterCopy("a");
    assertThat(getNode("c").loadCount).hasValue(1);
  }

  @Test
  void failsQueryOfMissingRecordsWithoutWaiting() {
    assertThatThrownBy(
            () -> getNode("c").getStore().get(Keyspace.INDEX, StateKeys.encodeRememberedIdKey("x")))
        .isInstanceOf(MissingRecordsException.class);
    assertThatThrownBy(
            () ->
                getNode("c")
                    .getStore()
                    .scan(Keyspace.INDEX, new byte[] {'A'}, new byte[] {'F'}, (_, _) -> true))
        .isInstanceOf(MissingRecordsException.class);
  }

  @Test
  void leavesExecutorAndLeadershipToOthersWhileNoPeerSuppliesRecords() {
    transferLeadershipToReturnedNode(cluster.awaitLeader().name);
    TestNode node = getNode("c");
    long appliedIndex = node.getLastAppliedIndex();
    dropsLookups = true;

    var _ = node.proposeEntry(buildEntry(node, buildStart(0)));

    awaitCondition().until(() -> cluster.findLeader().filter(leader -> leader != node).isPresent());
    CompletableFuture.runAsync(() -> {}, node.shardExecutor).join();
    assertThat(node.getLastAppliedIndex()).isEqualTo(appliedIndex);
    dropsLookups = false;
    assertEqualStoresAfterCopy("a");
    assertThat(node.loadCount).hasValue(1);
  }

  @Test
  void copiesStateAgainAfterRestart() throws IOException {
    commitCommands(buildExpiry(/* idRetentionMillis= */ 0), buildCancel(LIVE_TASK_NUMBER));
    awaitLastEntry("c");
    getNode("c").saveRealState();
    getNode("c").getRocksStore().flush();
    cluster.crashNode("c");
    commitCommands(buildStart(0), buildDeletion(200));
    cluster.network.clearFilter();

    cluster.startNode("c");

    assertEqualStoresAfterCopy("a");
  }

  @Test
  void copiesStateAgainAfterAllViewsAreLost() throws IOException {
    TestCluster.getOtherNames("c").forEach(cluster::crashNode);
    cluster.network.isolateNode("c");
    cluster.startNode("a");
    cluster.startNode("b");
    // A new view shows the result of this entry, so it cannot supply its lookup.
    commitCommands(buildStart(NEW_TASK_NUMBER), buildCancel(NEW_TASK_NUMBER));
    for (String name : TestCluster.getOtherNames("c")) {
      awaitLastEntry(name);
      getNode(name).saveRealState();
    }
    cluster.network.clearFilter();

    cluster.network.reconnectNode("c");

    awaitCondition().until(() -> getNode("c").loadCount.get() == 2);
    assertEqualStoresAfterCopy("a");
  }

  /** A response of the maximum size needs longer than a request's timeout. */
  @Test
  void continuesArchiveOverSlowLink() {
    long expectedBytes = measureLocalIndexBytes() + (3 << 20);
    cluster.network.limitResponseRate("c", /* bytesPerSecond= */ 500_000);
    cluster.network.clearFilter();

    awaitCondition()
        .pollInterval(Duration.ofMillis(250))
        .until(() -> measureLocalIndexBytes() >= expectedBytes);

    cluster.network.setResponseDelay("c", (_, _) -> Duration.ZERO);
    assertEqualStoresAfterCopy("a");
    assertThat(getNode("c").loadCount).hasValue(1);
  }

  @Test
  void completesArchiveWhileProbesAndLookupsAreAnsweredLate() {
    cluster.network.setResponseDelay(
        "c", (lane, _) -> lane == Lane.FORWARDING ? Duration.ofMillis(2200) : Duration.ZERO);

    commitCommands(buildStart(0));
    awaitLastEntry("c");

    assertEqualStoresAfterCopy("a");
    assertThat(getNode("c").loadCount).hasValue(1);
  }

  private long measureLocalIndexBytes() {
    var sizeBytes = new AtomicLong();
    getNode("c")
        .getRocksStore()
        .scan(
            Keyspace.INDEX,
            new byte[0],
            new byte[] {(byte) 0xff},
            (key, value) -> sizeBytes.addAndGet(key.length + value.length) > 0);
    return sizeBytes.get();
  }

  private boolean takeBulkRequest() {
    TestNode node = getNode("c");
    return node == null
        || node.loadCount.get() == 0
        || bulkRequestAllowance.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  private TestNode getNode(String name) {
    return cluster.getNode(name);
  }

  private void transferLeadershipToReturnedNode(String leaderName) {
    awaitCondition()
        .until(
            () -> {
              getNode(leaderName).replica.transferLeadership("c");
              return getNode("c").isLeader();
            });
  }

  private void assertEqualStoresAfterCopy(String peerName) {
    cluster.network.clearFilter();
    commitCommands(buildStart(300));
    for (String name : List.of("c", peerName)) {
      awaitLastEntry(name);
      getNode(name).saveRealState();
    }
    awaitCondition().ignoreExceptions().until(() -> cluster.hasCompleteHistory("c"));
    for (Keyspace keyspace : Keyspace.values()) {
      assertThat(hashRecords("c", keyspace))
          .as("keyspace=%s", keyspace)
          .isNotEmpty()
          .isEqualTo(hashRecords(peerName, keyspace));
    }
  }

  private List<Integer> hashRecords(String name, Keyspace keyspace) {
    var hashes = new ArrayList<Integer>();
    getNode(name)
        .getStore()
        .scan(
            keyspace,
            StateKeys.encodeEventKey(0, 0),
            keyspace == Keyspace.HISTORY
                ? StateKeys.encodeEventKey(Long.MAX_VALUE, 0)
                : new byte[] {(byte) 0xff},
            (key, value) -> hashes.add(Arrays.hashCode(Bytes.concat(key, value))));
    return hashes;
  }

  private void awaitLastEntry(String name) {
    awaitCondition()
        .ignoreExceptions()
        .until(() -> getNode(name).replica.awaitReadIndex().thenApply(_ -> true).get());
  }

  /** Returns the leader's results. An entry whose outcome is unknown is proposed again. */
  private List<ResultCode> commitCommands(Command... commands) {
    return awaitCondition()
        .ignoreExceptions()
        .until(
            () -> {
              TestNode leader = cluster.awaitLeader();
              leader.proposeEntry(buildEntry(leader, commands)).get();
              return leader.realState.resultsByIndex.get(leader.getLastAppliedIndex());
            },
            results -> results.size() == commands.length);
  }

  private LogEntry buildEntry(TestNode leader, Command... commands) {
    long term = leader.leaderTerms.getLast();
    lastSequence = term == lastTerm ? lastSequence + 1 : 1;
    lastTerm = term;
    return LogEntry.newBuilder()
        .setFormatVersion(FormatVersions.LOG_ENTRY)
        .setSequence(lastSequence)
        .setTimeMillis(++lastTimeMillis)
        .addAllCommands(List.of(commands))
        .build();
  }

  private static Command buildCommand(Random random) {
    int taskNumber = random.nextInt(FINISHED_TASK_COUNT + 100);
    int kind = random.nextInt(100);
    if (kind < 2) {
      return buildExpiry(/* idRetentionMillis= */ random.nextBoolean() ? 0 : Long.MAX_VALUE);
    }
    return switch (kind % 4) {
      case 0 -> buildStart(taskNumber);
      case 1 -> buildCancel(taskNumber);
      case 2 -> buildSignal(taskNumber, random.nextInt(2));
      default -> buildDeletion(taskNumber);
    };
  }

  private static Command buildStart(int taskNumber) {
    return Command.newBuilder()
        .setStartTask(
            StartTask.newBuilder()
                .setTaskId(buildId(taskNumber))
                .setDigest(ByteString.copyFrom(new byte[32])))
        .build();
  }

  private static Command buildSignal(int taskNumber, int signalNumber) {
    return Command.newBuilder()
        .setSignalTask(
            SignalTask.newBuilder()
                .setTaskId(buildId(taskNumber))
                .setName("paid")
                .setSignalId("signal-" + signalNumber)
                .setValue(ByteString.copyFromUtf8("true")))
        .build();
  }

  private static Command buildCancel(int taskNumber) {
    return Command.newBuilder()
        .setCancelTask(CancelTask.newBuilder().setTaskId(buildId(taskNumber)))
        .build();
  }

  private static Command buildDeletion(int taskNumber) {
    return Command.newBuilder()
        .setDeletePayloads(DeletePayloads.newBuilder().setTaskId(buildId(taskNumber)))
        .build();
  }

  private static Command buildExpiry(long idRetentionMillis) {
    return Command.newBuilder()
        .setExpireTasks(ExpireTasks.newBuilder().setIdRetentionMillis(idRetentionMillis))
        .build();
  }

  /** Long, so that few tasks make an archive that the download does not complete. */
  private static String buildId(int taskNumber) {
    byte[] bytes = new byte[10_000];
    new Random(taskNumber).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
