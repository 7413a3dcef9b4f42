package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path root;

  @BeforeEach
  void createDirectory() throws IOException {
    try (DataDirectory directory = openDirectory("zimlo", "a1", 24)) {
      Files.createDirectories(directory.getShardDirectory(0));
    }
  }

  @Test
  void refusesOtherIdentity() throws IOException {
    assertRefusedWithoutChange("staging", "a1", 24, "cluster_name=zimlo, expected staging");
    assertRefusedWithoutChange("zimlo", "b1", 24, "node_name=a1, expected b1");
    assertRefusedWithoutChange("zimlo", "a1", 12, "shard_count=24, expected 12");
  }

  @Test
  void refusesNewerFormat() throws IOException {
    Files.writeString(root.resolve("identity.properties"), "format_version=99\n");

    assertRefusedWithoutChange("zimlo", "a1", 24, "format_version=99, expected 7");
  }

  @Test
  void migratesFormatWithoutLogBounds() throws IOException {
    Path file = root.resolve("identity.properties");
    Files.writeString(file, Files.readString(file).replace("format_version=7", "format_version=4"));

    openDirectory("zimlo", "a1", 24).close();

    assertThat(file).content().contains("format_version=7");
    assertThat(root.resolve("log/bounds")).isNotEmptyFile();
  }

  @Test
  void keepsLogBoundsOfFormat5() throws IOException {
    Path file = root.resolve("identity.properties");
    Files.writeString(file, Files.readString(file).replace("format_version=7", "format_version=5"));
    Path boundsFile = Files.createDirectory(root.resolve("log")).resolve("bounds");
    Files.writeString(boundsFile, "saved bounds");
    // An earlier migration was interrupted before its rename.
    Files.writeString(root.resolve("identity.properties.tmp"), "format_ver");

    openDirectory("zimlo", "a1", 24).close();

    assertThat(file).content().contains("format_version=7");
    assertThat(boundsFile).hasContent("saved bounds");
  }

  @Test
  void refusesLogWithoutIdentity() throws IOException {
    Files.delete(root.resolve("identity.properties"));
    Files.createDirectory(root.resolve("log"));

    assertRefusedWithoutChange("zimlo", "a1", 24, "no identity.properties");
  }

  @Test
  void refusesInterruptedRestoreWhichAnotherRestoreReplaces() throws IOException {
    Files.createFile(root.resolve(DataDirectory.RESTORE_FILE_NAME));
    assertRefusedWithoutChange("zimlo", "a1", 24, "has not finished");

    try (var target = new RestoreTarget(root, "zimlo", "b1", 24)) {
      target.finishRestore(7);
    }

    try (DataDirectory directory = openDirectory("zimlo", "b1", 24)) {
      assertThat(directory.getFounderId()).isEqualTo(7);
      assertThat(directory.getShardDirectory(0)).doesNotExist();
    }
  }

  @Test
  void refusesDirectoryInUse() throws IOException {
    try (var _ = openDirectory("zimlo", "a1", 24)) {
      assertRefusedWithoutChange("zimlo", "a1", 24, "in use by another server");
    }
  }

  private void assertRefusedWithoutChange(
      String clusterName, String nodeName, int shardCount, String expectedMessage)
      throws IOException {
    List<String> expectedFiles = describeFiles();

    assertThatThrownBy(() -> openDirectory(clusterName, nodeName, shardCount))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(describeFiles()).isEqualTo(expectedFiles);
  }

  private List<String> describeFiles() throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.map(file -> file + " " + file.toFile().lastModified()).sorted().toList();
    }
  }

  private DataDirectory openDirectory(String clusterName, String nodeName, int shardCount)
      throws IOException {
    return DataDirectory.open(
        new JournalOptions(
            clusterName,
            nodeName,
            shardCount,
            root,
            root.resolve("marker"),
            false,
            JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES));
  }
}
