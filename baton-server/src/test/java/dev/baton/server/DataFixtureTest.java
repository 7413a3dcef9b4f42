package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.replica.JournalOptions;
import dev.baton.sdk.TaskStatus;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts a cluster from the saved data directories of each format. */
class DataFixtureTest extends DataFixtureTestBase {
  static List<Path> listClusterFixtures() throws IOException {
    return MoreFiles.listFiles(FIXTURE_DIRECTORY);
  }

  /** Each holds only the data directory of node a1. */
  static List<Path> listSingleDiskFixtures() throws IOException {
    return MoreFiles.listFiles(FIXTURE_DIRECTORY.resolveSibling("data-directories"));
  }

  @ParameterizedTest
  @MethodSource("listClusterFixtures")
  void keepsAndContinuesEverySavedTask(Path fixture) throws Exception {
    try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
      for (String nodeName : NODE_NAMES) {
        copyFixtureDisk(archive.getPath("/" + nodeName), nodeName);
      }

      startServers(JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
      waitUntilReady();

      assertTasksContinue(archive);
    }
  }

  /** The first start ends before the servers are ready, wherever their migration is. */
  @ParameterizedTest
  @MethodSource("listClusterFixtures")
  void keepsEverySavedTaskThroughRestartsAfterUpgrade(Path fixture) throws Exception {
    try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
      for (String nodeName : NODE_NAMES) {
        copyFixtureDisk(archive.getPath("/" + nodeName), nodeName);
      }

      startServers(JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
      stopServers();
      startServers(JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
      waitUntilReady();
      stopServers();
      startServers(JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
      waitUntilReady();

      assertTasksContinue(archive);
    }
  }

  @ParameterizedTest
  @MethodSource("listSingleDiskFixtures")
  void continuesEverySavedTaskAfterAcceptedLossOfTwoDisks(Path fixture) throws Exception {
    try (FileSystem archive = FileSystems.newFileSystem(fixture)) {
      copyFixtureDisk(archive.getPath("/data"), "a1");

      startServers(JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
      acceptDataLoss();
      waitUntilReady();

      assertTasksContinue(archive);
    }
  }

  private void copyFixtureDisk(Path source, String nodeName) throws IOException {
    copyDirectory(source, cluster.getDataDirectory(nodeName));
    assertThat(countLiveTasksInStores(source, nodeName)).as("half of the live tasks").isEqualTo(2);
  }

  private void assertTasksContinue(FileSystem archive) throws Exception {
    for (String prefix : ID_PREFIXES) {
      for (String suffix : ID_SUFFIXES) {
        assertTaskIsUnchanged(archive, prefix + suffix);
      }
    }
    try (var _ = startPlanWorker()) {
      for (String prefix : ID_PREFIXES) {
        assertThat(signalTask(prefix + FINISHED)).as("repeated signal").isEqualTo(200);
        resolveListedEffect(prefix + UNRESOLVED);
        for (String taskId : List.of(prefix + WAITING, prefix + UNRESOLVED)) {
          signalTask(taskId);
          waitForStatus(taskId, "/state", "completed");
        }
      }
    }
    assertThat(receivedKeys).isEmpty();
  }

  private void acceptDataLoss() {
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(
            () -> {
              sendRequest("POST", "/v1/cluster/accept-data-loss", "{\"reason\": \"test\"}");
              return cluster.isReady("b1") && cluster.isReady("c1");
            });
  }

  private void assertTaskIsUnchanged(FileSystem archive, String taskId) throws Exception {
    TaskStatus expected = parseStatus(Files.readAllBytes(archive.getPath(taskId + ".json")));
    TaskStatus actual = parseStatus(fetchStatus(taskId));

    assertThat(actual.state()).isEqualTo(expected.state());
    assertThat(actual.steps()).isNotEmpty().isEqualTo(expected.steps());
    assertThat(actual.result()).isEqualTo(expected.result());
    assertThat(actual.ownerEpoch()).isGreaterThanOrEqualTo(expected.ownerEpoch());
    assertThat(startTask(taskId)).as("repeated start").isEqualTo(200);
  }

  private void resolveListedEffect(String taskId) throws Exception {
    String effectKey = parseStatus(fetchStatus(taskId)).steps().getFirst().effectKey();
    assertThat(sendRequest("GET", "/v1/effects", "").body()).asString(UTF_8).contains(effectKey);
    sendRequest(
        "PUT",
        "/v1/effects/" + effectKey + "/outcome",
        "{\"outcome\": \"succeeded\", \"reason\": \"test\"}");
  }

  /** Opens a second copy, because RocksDB rewrites some files when it opens a database. */
  private int countLiveTasksInStores(Path dataDirectory, String nodeName) throws IOException {
    Path shardsDirectory = directory.resolve(nodeName + "-shards");
    copyDirectory(dataDirectory.resolve("shards"), shardsDirectory);
    int taskCount = 0;
    try (var resources = new StoreResources()) {
      for (Path shard : MoreFiles.listFiles(shardsDirectory)) {
        try (var store = new RocksStateStore(shard.resolve("state"), resources, _ -> {})) {
          taskCount += HistoryCatalog.listLiveInstances(store).length;
        }
      }
    }
    return taskCount;
  }

  private static TaskStatus parseStatus(byte[] document) {
    return JsonCodec.ENVELOPE.readValue(ByteString.copyFrom(document), TaskStatus.class);
  }
}
