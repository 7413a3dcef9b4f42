package dev.baton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.io.MoreFiles;
import dev.baton.replica.JournalOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Searches the data directories of idle servers for the payloads of an expired task. */
class IdleErasureTest extends DataFixtureTestBase {
  private static final String ZSTD_MAGIC = "(\265/\375";
  private static final Pattern SECRET_PATTERN = Pattern.compile("secret-[a-z]+-[a-z]+");

  @Test
  void erasesExpiredPayloadsAndRetainsThoseOfLiveTask() throws Exception {
    startServers(
        JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES, /* retention= */ Duration.ofSeconds(1));
    startTaskWithQueuedSignal("live");
    startTaskWithQueuedSignal("expired");
    sendRequest("PUT", "/v1/tasks/expired/signals/approved", "\"secret-expired-approval\"");
    runErasurePasses();
    replyPermits.release(2);
    try (var _ = startPlanWorker()) {
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> cluster.fetchPath("a1", "/v1/tasks/expired").statusCode() == 404);
    }
    assertThat(findSecrets("a1"))
        .contains("secret-expired-body", "secret-expired-queued", "secret-expired-approval");

    waitForErasure("secret-live-body", "secret-live-queued");
    assertThat(fetchStatus("live")).asString(UTF_8).contains("secret-live-body");
  }

  @Test
  void erasesExpiredUpdatesAndTheInputsOfReplacedOrDeletedSchedules() throws Exception {
    startServers(
        JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES, /* retention= */ Duration.ofSeconds(1));
    putSchedule("live", "secret-replaced-input");
    putSchedule("deleted", "secret-deleted-input");
    sendRequest(
        "PUT",
        "/v1/tasks/expired",
        """
        {"type": "plan", "input": {"steps": [
          {"name": "first", "update": "change"}, {"name": "approval", "signal": "approved"}]}}
        """);
    sendRequest("PUT", "/v1/tasks/expired/updates/unused/1?wait=0s", "\"secret-queued-update\"");
    try (var _ = startPlanWorker()) {
      assertThat(
              sendRequest(
                      "PUT",
                      "/v1/tasks/expired/updates/change/1?wait=30s",
                      "\"secret-answered-update\"")
                  .body())
          .asString(UTF_8)
          .contains("secret-answered-update");
      runErasurePasses();
      sendRequest("PUT", "/v1/tasks/expired/signals/approved", "null");
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> cluster.fetchPath("a1", "/v1/tasks/expired").statusCode() == 404);
    }
    putSchedule("live", "secret-live-input");
    sendRequest("DELETE", "/v1/schedules/deleted", "");

    assertThat(findSecrets("a1"))
        .contains(
            "secret-replaced-input",
            "secret-deleted-input",
            "secret-queued-update",
            "secret-answered-update");
    waitForErasure("secret-live-input");
  }

  private void putSchedule(String scheduleId, String input) throws Exception {
    sendRequest(
        "PUT",
        "/v1/schedules/" + scheduleId,
        "{\"type\": \"report\", \"input\": \"%s\", \"interval\": \"24h\"}".formatted(input));
  }

  private void waitForErasure(String... remainingSecrets) {
    // The tests of baton-replica count the passes. Here a replica may save the expiry after the
    // first.
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreException(NoSuchFileException.class)
        .untilAsserted(
            () -> {
              runErasurePasses();
              for (String nodeName : NODE_NAMES) {
                assertThat(findSecrets(nodeName)).containsOnly(remainingSecrets);
              }
            });
  }

  private void startTaskWithQueuedSignal(String taskId) throws Exception {
    String body =
        """
        {"type": "plan", "input": {"steps": [
          {"name": "capture", "effect": {"provider": "card", "path": "/", "body": "secret-%s-body"}},
          {"name": "approval", "signal": "approved"}]}}
        """
            .formatted(taskId);
    sendRequest("PUT", "/v1/tasks/" + taskId, body);
    sendRequest(
        "PUT",
        "/v1/tasks/%s/signals/unused".formatted(taskId),
        "\"secret-%s-queued\"".formatted(taskId));
  }

  private void runErasurePasses() {
    NODE_NAMES.forEach(nodeName -> cluster.getServer(nodeName).getJournal().runErasurePass());
  }

  private Set<String> findSecrets(String nodeName) throws IOException {
    var secrets = new TreeSet<String>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(cluster.getDataDirectory(nodeName))) {
      if (Files.isRegularFile(file)) {
        SECRET_PATTERN
            .matcher(readUncompressedText(file))
            .results()
            .forEach(match -> secrets.add(match.group()));
      }
    }
    return secrets;
  }

  /** A rewritten history file ends with Zstandard frames, which could hide a secret. */
  private static String readUncompressedText(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    int offset = text.indexOf(ZSTD_MAGIC);
    if (offset < 0 || !file.getFileName().toString().startsWith("history")) {
      return text;
    }
    try (var frames = new ZstdInputStream(new ByteArrayInputStream(bytes, offset, bytes.length))) {
      return new String(frames.readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
