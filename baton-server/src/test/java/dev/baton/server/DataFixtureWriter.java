package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.baton.protocol.FormatVersions;
import dev.baton.replica.JournalOptions;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

/** Writes the fixture of the current format versions. Only {@code make data-fixture} runs it. */
class DataFixtureWriter extends DataFixtureTestBase {
  @Test
  void writeFixture() throws Exception {
    startServers(/* snapshotIntervalBytes= */ 1);
    waitUntilReady();
    createTasks(ID_PREFIXES.getFirst());
    // A shard checks four times a second whether a snapshot is due. DataFixtureTest checks the
    // result.
    Thread.sleep(Duration.ofSeconds(3));
    restartServers();
    createTasks(ID_PREFIXES.getLast());
    restartServers();

    Path archiveFile = directory.resolve("fixture.zip");
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", true))) {
      for (String prefix : ID_PREFIXES) {
        waitForStatus(prefix + UNRESOLVED, "/steps/0/state", "unresolved");
        for (String suffix : ID_SUFFIXES) {
          Files.write(archive.getPath(prefix + suffix + ".json"), fetchStatus(prefix + suffix));
        }
      }
      stopServers();
      for (String nodeName : NODE_NAMES) {
        copyDirectory(cluster.getDataDirectory(nodeName), archive.getPath("/" + nodeName));
      }
    }
    // Fails if the fixture exists, because that of a released format must never be replaced.
    Files.copy(archiveFile, Files.createDirectories(FIXTURE_DIRECTORY).resolve(formatFileName()));
  }

  private void createTasks(String idPrefix) throws Exception {
    try (var _ = startPlanWorker()) {
      replyPermits.release(2);
      startTask(idPrefix + FINISHED);
      signalTask(idPrefix + FINISHED);
      waitForStatus(idPrefix + FINISHED, "/state", "completed");
      startTask(idPrefix + WAITING);
      waitForStatus(idPrefix + WAITING, "/steps/1/state", "pending");
      // A signal that stays queued, in a log entry that is large enough to be compressed.
      String value = "\"" + "note".repeat(2_000) + "\"";
      assertThat(
              sendRequest("PUT", "/v1/tasks/" + idPrefix + WAITING + "/signals/unused", value)
                  .statusCode())
          .isBetween(200, 202);
      startTask(idPrefix + UNRESOLVED);
      await().atMost(InProcessCluster.TIMEOUT).until(replyPermits::hasQueuedThreads);
    }
  }

  /** Without a drain, so that the open call becomes unresolved. */
  private void restartServers() throws IOException {
    stopServers();
    replyPermits.release();
    startServers(JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES);
    waitUntilReady();
  }

  private String formatFileName() throws IOException {
    var identity = new Properties();
    try (var reader =
        Files.newBufferedReader(cluster.getDataDirectory("a1").resolve("identity.properties"))) {
      identity.load(reader);
    }
    return "directory-%s-entry-%d-state-%d.zip"
        .formatted(
            identity.getProperty("format_version"),
            FormatVersions.LOG_ENTRY,
            FormatVersions.STORED_STATE);
  }
}
