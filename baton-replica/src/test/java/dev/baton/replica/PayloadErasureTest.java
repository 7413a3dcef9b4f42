package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.baton.protocol.LogEntry;
import dev.baton.storage.FileContents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the eraser's passes without their delay, on a cluster that is too idle to fill its log. */
class PayloadErasureTest extends ClusterTestBase {
  private static final String SECRET = "4111-1111-1111-1111";

  @Override
  long getSnapshotIntervalBytes() {
    return JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES;
  }

  /** The padding makes the leader compress the entry. */
  @ParameterizedTest
  @ValueSource(ints = {0, 16 << 10})
  void erasesExpiredPayloadFromEveryFileWithinTwoPasses(int paddingBytes) throws IOException {
    commitSecret(paddingBytes);
    expireSecret(TestCluster.NODE_NAMES);

    runPasses(TestCluster.NODE_NAMES, 2);

    awaitErasure(TestCluster.NODE_NAMES);
    cluster.commitValues(5);
    assertThat(cluster.awaitLeader().getLocalValues())
        .hasSizeGreaterThan(TaskSequence.LIVE_TASK_COUNT);
  }

  @Test
  void erasesEntriesThatAbsentPeerLacksWithinAnHour() throws IOException {
    List<String> names = List.of("a", "b");
    runPasses(names, 1);
    cluster.crashNode("c");
    commitSecret(/* paddingBytes= */ 0);
    expireSecret(names);

    runPasses(names, 3);
    awaitCondition()
        .until(() -> listFilesWithSecret("a").stream().allMatch(file -> file.endsWith(".segment")));
    assertThat(listFilesWithSecret("a"))
        .as("the log that the peer can still catch up from")
        .isNotEmpty();
    runPasses(names, 1);

    awaitErasure(names);
    assertThat(PayloadEraser.INTERVAL.multipliedBy(5)).isLessThan(Duration.ofHours(1));
    cluster.startNode("c");
    awaitCondition()
        .ignoreExceptions()
        .until(
            () ->
                cluster
                    .getNode("c")
                    .getLocalValues()
                    .equals(cluster.awaitLeader().getLocalValues()));
  }

  @Test
  void erasesPayloadThatExpiredBeforeRestartWithinOnePass() throws IOException {
    commitSecret(/* paddingBytes= */ 0);
    expireSecret(TestCluster.NODE_NAMES);
    runPasses(TestCluster.NODE_NAMES, 1);
    cluster.crashNode("c");
    cluster.startNode("c");
    awaitApply(List.of("c"));

    runPasses(TestCluster.NODE_NAMES, 1);

    awaitErasure(List.of("c"));
  }

  private void commitSecret(int paddingBytes) {
    // Compression replaces the part of SECRET that the padding repeats.
    String padding = SECRET.substring(0, 16).repeat(paddingBytes / 16);
    LogEntry.Builder entry = TestNode.createEntry(0).toBuilder();
    entry
        .getCommandsBuilder(0)
        .getStartTaskBuilder()
        .getSpecificationBuilder()
        .setInput(ByteString.copyFromUtf8(padding + SECRET));
    commitEntry(entry.build());
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT);
  }

  private void expireSecret(List<String> names) throws IOException {
    commitEntry(TestNode.createExpiryEntry());
    awaitApply(names);
    for (String name : names) {
      assertThat(listFilesWithSecret(name))
          .anyMatch(file -> file.endsWith(".segment"))
          .anyMatch(file -> file.startsWith("history"));
    }
  }

  private void commitEntry(LogEntry entry) {
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> cluster.awaitLeader().proposeEntry(entry).get());
  }

  private void awaitApply(List<String> names) {
    for (String name : names) {
      awaitCondition()
          .ignoreExceptions()
          .untilAsserted(() -> cluster.getNode(name).replica.awaitReadIndex().get());
    }
  }

  private void runPasses(List<String> names, int passCount) {
    for (int pass = 0; pass < passCount; pass++) {
      names.forEach(name -> cluster.getNode(name).journal.runErasurePass());
      // An idle leader proposes an expiry every 2 s.
      commitEntry(TestNode.createExpiryEntry());
      awaitApply(names);
    }
  }

  private void awaitErasure(List<String> names) {
    for (String name : names) {
      awaitCondition()
          .untilAsserted(() -> assertThat(listFilesWithSecret(name)).as("node=%s", name).isEmpty());
    }
  }

  private List<String> listFilesWithSecret(String name) throws IOException {
    var fileNames = new ArrayList<String>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(cluster.getDataDirectory(name))) {
      try {
        if (Files.isRegularFile(file) && FileContents.readUncompressedText(file).contains(SECRET)) {
          fileNames.add(file.getFileName().toString());
        }
      } catch (NoSuchFileException _) {
        // The file was deleted after the listing.
      }
    }
    return fileNames;
  }
}
