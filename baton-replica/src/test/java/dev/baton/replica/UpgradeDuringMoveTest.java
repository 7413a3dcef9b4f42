package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts from data directories of release 0.1.0 with the values 1 to 10, whose servers stopped
 * while leader a was replacing voter c by d. That release announced no change, and sent the final
 * configuration to the voter that it removes.
 */
class UpgradeDuringMoveTest extends ClusterTestBase {
  private static final Path FIXTURE = Path.of("src/test/interrupted-moves/directory-5.zip");
  private static final List<String> ALL_NAMES = List.of("a", "b", "c", "d");

  @ParameterizedTest
  @CsvSource({
    "target-copied, false",
    "target-copied, true",
    "joint-on-leader-and-target, false",
    "joint-on-leader-and-target, true",
    "final-on-source-only, false",
    "final-on-source-only, true",
    "committed, false",
    "committed, true"
  })
  void completesTheMove(String stage, boolean areDisksCurrent) throws IOException {
    cluster.commitValues(5);
    cluster.cutPower(TestCluster.NODE_NAMES);
    for (String name : ALL_NAMES) {
      installDisk(stage, name);
      if (areDisksCurrent) {
        cluster.startNodeWithConfirmedDisk(name);
      } else {
        cluster.startNode(name);
      }
    }

    cluster.replaceVoter("c", "d");

    cluster.crashNode("c");
    cluster.crashNode("a");
    cluster.commitValues(1);
    for (String name : List.of("b", "d")) {
      assertThat(awaitValues(name))
          .startsWith(LongStream.rangeClosed(1, 10).boxed().toArray(Long[]::new))
          .hasSizeGreaterThan(10);
      assertThat(cluster.hasStoreSetAside(name)).isFalse();
    }
  }

  private void installDisk(String stage, String name) throws IOException {
    Path target = cluster.getDataDirectory(name);
    FileOperations.deleteDirectory(target);
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURE)) {
      Path source = archive.getPath(stage, name);
      for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(source)) {
        Files.copy(path, target.resolve(source.relativize(path).toString()));
      }
    }
  }
}
