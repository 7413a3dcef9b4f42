package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.protobuf.Empty;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.Message;
import dev.baton.replica.format.PositionResponse;
import dev.baton.replica.rpc.RpcDispatcher;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.FaultySegmentStore;
import dev.baton.storage.file.FileOperations;
import dev.baton.transport.Lane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.FileUtils;
import org.awaitility.core.ConditionFactory;

/** Three {@link TestNode}s with real files, and the values that they have acknowledged. */
final class TestCluster implements AutoCloseable {
  static final ImmutableList<String> NODE_NAMES = ImmutableList.of("a", "b", "c");
  static final long SNAPSHOT_INTERVAL_BYTES = 256 << 10;

  /** Longer than the slowest election timeout, to observe that no election succeeds. */
  static final Duration ELECTION_WINDOW = Duration.ofMillis(2500);

  private static final VoterAssignment INITIAL_ASSIGNMENT =
      new VoterAssignment(NODE_NAMES, LineagePosition.EMPTY);

  final InMemoryNetwork network = new InMemoryNetwork();

  private final Path root;
  private final long snapshotIntervalBytes;
  private final Map<String, TestNode> nodes = new ConcurrentHashMap<>();
  private final List<Long> acknowledgedValues = new CopyOnWriteArrayList<>();
  private final AtomicLong lastValue = new AtomicLong();

  TestCluster(Path root) throws IOException {
    this(root, SNAPSHOT_INTERVAL_BYTES);
  }

  TestCluster(Path root, long snapshotIntervalBytes) throws IOException {
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    this.root = root;
    for (String name : NODE_NAMES) {
      openNode(name, INITIAL_ASSIGNMENT, false, journal -> journal.finishFirstStart(List.of(0)));
    }
    awaitCondition()
        .until(() -> nodes.values().stream().allMatch(node -> node.replica.hasJoined()));
  }

  static ConditionFactory awaitCondition() {
    return await()
        .atMost(Duration.ofSeconds(60))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20));
  }

  TestNode getNode(String name) {
    return nodes.get(name);
  }

  Path getDataDirectory(String name) {
    return root.resolve(name);
  }

  void startAllNodes() throws IOException {
    for (String name : NODE_NAMES) {
      startNode(name);
    }
  }

  void startNode(String name) throws IOException {
    startNode(name, INITIAL_ASSIGNMENT);
  }

  void startNode(String name, VoterAssignment assignment) throws IOException {
    openNode(name, assignment, false, _ -> {});
  }

  void startNodeWithConfirmedDisk(String name) throws IOException {
    openNode(name, INITIAL_ASSIGNMENT, true, _ -> {});
  }

  void startNodeWithoutStoreMaintenance(String name) throws IOException {
    openNode(name, INITIAL_ASSIGNMENT, false, journal -> journal.storeMaintenance.close());
  }

  /** Stops a node without a message to its peers. Unflushed state is lost, and the marker stays. */
  void crashNode(String name) {
    network.isolateNode(name);
    nodes.remove(name).close();
  }

  /** Discards the unsynced log writes of all {@code names} at once, and their markers. */
  void cutPower(List<String> names) throws IOException {
    for (String name : names) {
      getNode(name).disk.cutPower(FaultySegmentStore.UnsyncedData.DISCARDED);
    }
    for (String name : names) {
      crashNode(name);
      FileOperations.deleteDirectory(getMarkerDirectory(name));
    }
  }

  /** Copies the data directory of a stopped node. */
  void backUpDisk(String name) throws IOException {
    replaceDirectory(getDataDirectory(name), root.resolve(name + "-backup"));
  }

  /**
   * Rolls a stopped node's data directory back to its last backup, or empties it if there is none.
   */
  void restoreDisk(String name) throws IOException {
    replaceDirectory(root.resolve(name + "-backup"), getDataDirectory(name));
  }

  /** Returns whether the node may vote, although its Raft node may not have started yet. */
  boolean hasJoinedLog(String name) {
    return queryPosition(name).getJoined();
  }

  boolean hasCompleteHistory(String name) {
    return queryPosition(name).getHistoryComplete();
  }

  /** Returns once the node's store files hold the entries that it has applied. */
  void saveSnapshot(String name) {
    long appliedIndex = getNode(name).getLastAppliedIndex();
    awaitCondition()
        .pollInterval(Duration.ofMillis(250))
        .until(
            () -> {
              getNode(name).journal.expireLog();
              return queryPosition(name).getStateIndex() >= appliedIndex;
            });
  }

  /** Returns once the node's synced log holds the entries that it has applied. */
  void awaitSyncedLog(String name) {
    long appliedIndex = getNode(name).getLastAppliedIndex();
    awaitCondition().until(() -> queryPosition(name).getLastLogIndex() >= appliedIndex);
  }

  /** Returns whether the node has found writes in its store that the shard has given up. */
  boolean hasStoreSetAside(String name) {
    return Files.exists(getDataDirectory(name).resolve("shards/0/diverged"));
  }

  void dropVoteRequests() {
    network.setMessageFilter((_, _, body) -> !(body instanceof Message.VoteRequest));
  }

  private PositionResponse queryPosition(String name) {
    return new RpcDispatcher(network.createTransport("observer"))
        .openChannel(0)
        .sendRequest(
            name,
            Lane.CONTROL,
            RpcMethod.GET_POSITION,
            Empty.getDefaultInstance(),
            Duration.ofSeconds(60))
        .join();
  }

  boolean hasLeader() {
    return nodes.values().stream().anyMatch(TestNode::isLeader);
  }

  /** Returns the leader with the highest term. */
  TestNode awaitLeader() {
    return awaitCondition().until(this::findLeader, Optional::isPresent).orElseThrow();
  }

  Optional<TestNode> findLeader() {
    return nodes.values().stream()
        .filter(TestNode::isLeader)
        .max(Comparator.comparing(node -> node.leaderTerms.getLast()));
  }

  static List<String> getOtherNames(String name) {
    return NODE_NAMES.stream().filter(other -> !other.equals(name)).toList();
  }

  String getFollowerName() {
    return getOtherNames(awaitLeader().name).getFirst();
  }

  /** Proposes new values, and completes when each is acknowledged or its outcome is unknown. */
  CompletableFuture<Void> proposeValues(TestNode leader, int valueCount) {
    return proposeValues(leader, valueCount, TaskSequence.PAYLOAD_BYTES);
  }

  private CompletableFuture<Void> proposeValues(TestNode leader, int valueCount, int entryBytes) {
    var outcomes = new CompletableFuture<?>[valueCount];
    Arrays.setAll(
        outcomes,
        _ ->
            leader
                .proposeEntry(TestNode.createEntry(lastValue.incrementAndGet(), entryBytes))
                .handle(
                    (entry, failure) ->
                        failure == null && acknowledgedValues.add(entry.getSequence())));
    return CompletableFuture.allOf(outcomes);
  }

  /** Returns once {@code valueCount} more values are acknowledged. */
  void commitValues(int valueCount) {
    commitValues(valueCount, TaskSequence.PAYLOAD_BYTES);
  }

  void commitValues(int valueCount, int entryBytes) {
    int expectedCount = getAcknowledgedCount() + valueCount;
    awaitCondition()
        .until(
            () -> {
              proposeValues(
                      awaitLeader(),
                      Math.clamp(expectedCount - getAcknowledgedCount(), 0, 200),
                      entryBytes)
                  .get();
              return getAcknowledgedCount() >= expectedCount;
            });
  }

  int getAcknowledgedCount() {
    return acknowledgedValues.size();
  }

  /** Commits values until the running nodes have deleted every log segment that they hold now. */
  void commitUntilLogIsTruncated() throws IOException {
    commitUntilLogIsTruncated(nodes.keySet());
  }

  void commitUntilLogIsTruncated(Collection<String> names) throws IOException {
    // The last entry that a stopped node holds must not be the one at the snapshot.
    commitValues(1);
    var segments = new ArrayList<Path>();
    for (String name : names) {
      segments.addAll(listFiles(name, ".segment"));
    }
    awaitCondition()
        .until(
            () -> {
              commitValues(20);
              return segments.stream().noneMatch(Files::exists);
            });
  }

  /** Retries until the move has ended, and returns its position. */
  LineagePosition replaceVoter(String oldName, String newName) {
    return awaitCondition()
        .ignoreExceptions()
        .until(() -> tryReplaceVoter(oldName, newName), Objects::nonNull);
  }

  LineagePosition tryReplaceVoter(String oldName, String newName) {
    return tryReplaceVoter(awaitLeader(), oldName, newName);
  }

  LineagePosition tryReplaceVoter(TestNode leader, String oldName, String newName) {
    if (leader.name.equals(oldName)) {
      leader.replica.getVoterNames().stream()
          .filter(leader.replica::isFollowerCurrent)
          .findFirst()
          .ifPresent(leader.replica::transferLeadership);
    }
    return leader.replica.replaceVoter(oldName, newName).join();
  }

  /** Lists, in name order, the log and store files whose names contain {@code namePart}. */
  List<Path> listFiles(String name, String namePart) throws IOException {
    var files = new ArrayList<>(MoreFiles.listFiles(getDataDirectory(name).resolve("log")));
    files.addAll(MoreFiles.listFiles(getDataDirectory(name).resolve("shards/0/state")));
    return files.stream()
        .filter(file -> file.getFileName().toString().contains(namePart))
        .sorted()
        .toList();
  }

  /**
   * Asserts that the node's first successful read has every acknowledged value once and in order.
   */
  void assertNoLoss(String name) {
    // A former leader can acknowledge its values after its successor has acknowledged later ones.
    List<Long> expectedValues = acknowledgedValues.stream().sorted().toList();
    List<Long> values =
        awaitCondition()
            .ignoreExceptions()
            .until(() -> getNode(name).readValues().get(), Objects::nonNull);
    assertThat(values)
        .as("values of node=%s", name)
        .doesNotHaveDuplicates()
        .isSorted()
        .containsSubsequence(expectedValues);
  }

  void assertNoLossOnAnyNode() {
    nodes.keySet().forEach(this::assertNoLoss);
  }

  @Override
  public void close() {
    nodes.values().forEach(TestNode::close);
    network.close();
  }

  private static void replaceDirectory(Path source, Path target) throws IOException {
    FileOperations.deleteDirectory(target);
    if (Files.exists(source)) {
      FileUtils.copyDirectory(source.toFile(), target.toFile());
    }
  }

  private Path getMarkerDirectory(String name) {
    return root.resolve(name + "-marker");
  }

  private void openNode(
      String name,
      VoterAssignment assignment,
      boolean diskConfirmedCurrent,
      TestNode.JournalSetup journalSetup)
      throws IOException {
    var options =
        new JournalOptions(
            "test",
            name,
            1,
            getDataDirectory(name),
            getMarkerDirectory(name),
            diskConfirmedCurrent,
            snapshotIntervalBytes);
    nodes.put(name, new TestNode(options, network.createTransport(name), assignment, journalSetup));
    network.reconnectNode(name);
  }
}
