package dev.baton.harness.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.baton.harness.system.SandboxedMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  @TempDir private Path directory;

  @Test
  void flipsByteInWrittenPartOfLargestMatchingFile() throws IOException {
    try (var disk = new Disk(Disk.Kind.PLAIN, directory)) {
      Path data = Files.createDirectory(disk.getDataDirectory());
      Path large = Files.write(data.resolve("large.log"), new byte[] {1, 1, 1, 0, 0, 0, 0, 0});
      Path small = Files.write(data.resolve("small.log"), new byte[] {1});

      disk.flipByte("*.log");

      assertThat(large).hasBinaryContent(new byte[] {1, ~1, 1, 0, 0, 0, 0, 0});
      assertThat(small).hasBinaryContent(new byte[] {1});
      assertThatThrownBy(() -> disk.flipByte("*.sst")).hasMessage("No data file matches *.sst");
    }
  }

  @Test
  void restoresSavedImage() throws IOException {
    try (var disk = new Disk(Disk.Kind.PLAIN, directory)) {
      Path data = Files.createDirectory(disk.getDataDirectory());
      Path file = Files.writeString(data.resolve("file"), "old");
      disk.saveImage();
      Files.writeString(file, "new");
      Files.writeString(data.resolve("later"), "new");

      disk.restoreImage();

      assertThat(MoreFiles.listFiles(data)).containsExactly(file);
      assertThat(file).hasContent("old");
    }
  }

  @Test
  void mountedDisksLoseUnsyncedWritesAndRunOutOfSpace() throws IOException {
    SandboxedMain.runMain(DiskTest.class, Disk.FUSE_DEVICE, directory.toString());
  }

  public static void main(String[] arguments) throws IOException {
    try (var disk = new Disk(Disk.Kind.VOLATILE, Path.of(arguments[0]))) {
      assertPowerLossKeepsOnlySyncedWrites(disk);
    }
    try (var disk = new Disk(Disk.Kind.LIMITED, Path.of(arguments[0]))) {
      Path file = Files.createDirectory(disk.getDataDirectory()).resolve("file");
      disk.fillSpace(0);
      assertThatThrownBy(() -> Files.writeString(file, "refused")).isInstanceOf(IOException.class);
      disk.freeSpace();
      assertThat(Files.writeString(file, "saved")).hasContent("saved");
    }
  }

  private static void assertPowerLossKeepsOnlySyncedWrites(Disk disk) throws IOException {
    String content = "synced ".repeat(50_000);
    Path data = Files.createDirectory(disk.getDataDirectory());
    Path appended = Files.writeString(data.resolve("appended"), content, CREATE, SYNC);
    Path linked = Files.createLink(data.resolve("linked"), appended);
    Path overwritten = Files.writeString(data.resolve("overwritten"), content, CREATE, SYNC);
    Path truncated = Files.writeString(data.resolve("truncated"), content, CREATE, SYNC);
    Path neverSynced = Files.writeString(data.resolve("never-synced"), content);
    Path renamed = Files.writeString(data.resolve("renamed"), content, CREATE, SYNC);
    Files.writeString(appended, "lost", APPEND);
    Files.writeString(overwritten, "lost", WRITE);
    Files.writeString(truncated, "lost");
    Files.move(renamed, data.resolve("lost"));
    assertThat(linked).hasContent(content + "lost");
    assertThat(truncated).hasContent("lost");

    assertThat(disk.discardUnsyncedWrites()).isPositive();

    assertThat(MoreFiles.listFiles(data))
        .containsExactlyInAnyOrder(appended, linked, overwritten, truncated, neverSynced, renamed)
        .allSatisfy(file -> assertThat(file).hasContent(file.equals(neverSynced) ? "" : content));
  }
}
