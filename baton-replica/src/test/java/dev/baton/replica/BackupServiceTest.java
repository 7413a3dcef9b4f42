package dev.baton.replica;

import static dev.baton.replica.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.baton.replica.backup.BackupService;
import dev.baton.replica.backup.RestoredStore;
import dev.baton.replica.format.BackupRequest;
import dev.baton.replica.format.BackupResponse;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupServiceTest extends ClusterTestBase {
  private static final BackupRequest OPEN = BackupRequest.newBuilder().setOpen(true).build();
  private static final BackupRequest RENEW = BackupRequest.newBuilder().setRenew(true).build();

  @Test
  void suppliesIntactStoreAfterItsHistoriesHaveExpired() throws IOException {
    cluster.commitValues(TaskSequence.LIVE_TASK_COUNT + 10);
    List<BackupResponse.File> files = openCheckpoint("b");
    assertThat(cluster.awaitLeader().proposeEntry(TestNode.createExpiryEntry()))
        .succeedsWithin(TIMEOUT);
    cluster.commitUntilLogIsTruncated();
    cluster.getNode("b").journal.runErasurePass();
    cluster.getNode("b").journal.runErasurePass();

    assertThat(verifyStore(downloadFiles("b", files))).isEqualTo(TaskSequence.LIVE_TASK_COUNT);
  }

  @Test
  void verificationFindsHistoryThatWasDamagedOnTheServer() throws IOException {
    Path directory = downloadFiles("b", openCheckpoint("b"));
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(path -> path.toString().contains("history-")).toList()) {
        byte[] content = Files.readAllBytes(path);
        content[content.length / 2] ^= 1;
        Files.write(path, content);
      }
    }

    assertThatThrownBy(() -> verifyStore(directory)).hasMessageContaining("was damaged");
  }

  @Test
  void refusesCheckpointWithoutQuorumAndDeletesItsLinksAtTheNextStart() throws IOException {
    openCheckpoint("b");
    TestCluster.NODE_NAMES.forEach(cluster::crashNode);
    Path leftover = Files.createDirectories(cluster.getDataDirectory("b").resolve("checkpoints/x"));
    cluster.startNode("b");

    BackupService service = cluster.getNode("b").journal.getBackupService();
    assertThat(leftover).doesNotExist();
    assertThat(service.sendRequest("b", RENEW).join().getRefusal()).contains("not open");
    assertThat(service.sendRequest("b", OPEN).join().getRefusal()).isNotEmpty();
  }

  @Test
  void closesOnlyCheckpointThatIsNotRenewed() throws IOException {
    var nanos = new AtomicLong();
    Duration step = BackupService.IDLE_TIMEOUT.multipliedBy(2).dividedBy(3);
    Path directory = root.resolve("links");
    try (var service =
        new BackupService(
            "x",
            directory,
            (_, target) -> cluster.getNode("b").getRocksStore().createCheckpoint(target),
            cluster.network.createTransport("x"),
            Runnable::run,
            nanos::get)) {
      assertThat(service.sendRequest("x", OPEN).join().getFilesList()).isNotEmpty();
      for (int index = 0; index < 2; index++) {
        nanos.addAndGet(step.toNanos());
        service.closeIdleCheckpoints();
        assertThat(service.sendRequest("x", RENEW).join().getRefusal()).isEmpty();
      }

      nanos.addAndGet(2 * step.toNanos());
      service.closeIdleCheckpoints();

      assertThat(service.sendRequest("x", RENEW).join().getRefusal()).contains("not open");
      assertThat(directory).isEmptyDirectory();
    }
  }

  private List<BackupResponse.File> openCheckpoint(String name) {
    return awaitCondition()
        .until(() -> sendRequest(name, OPEN), response -> response.getRefusal().isEmpty())
        .getFilesList();
  }

  private Path downloadFiles(String name, List<BackupResponse.File> files) throws IOException {
    Path directory = Files.createDirectory(root.resolve("copy"));
    for (BackupResponse.File file : files) {
      try (OutputStream output = Files.newOutputStream(directory.resolve(file.getName()))) {
        for (long offset = 0; offset < file.getSizeBytes(); offset += BackupService.CHUNK_BYTES) {
          BackupRequest.Builder request = BackupRequest.newBuilder();
          request.getReadFileBuilder().setFileId(file.getId()).setOffset(offset);
          byte[] frame = sendRequest(name, request.build()).getFrame().toByteArray();
          output.write(Zstd.decompress(frame, BackupService.CHUNK_BYTES));
        }
      }
    }
    return directory;
  }

  private BackupResponse sendRequest(String name, BackupRequest request) {
    return cluster.getNode("a").journal.getBackupService().sendRequest(name, request).join();
  }

  private static int verifyStore(Path directory) throws IOException {
    try (var resources = new StoreResources()) {
      return new RestoredStore(directory, resources).verifyContents();
    }
  }
}
