package dev.baton.storage.file;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that is replaced atomically: its content, followed by the CRC32C of that.
 *
 * @param isDurable whether a write is synced
 */
public record ChecksummedFile(Path file, boolean isDurable) {
  private static final Logger logger = LoggerFactory.getLogger(ChecksummedFile.class);

  /** Returns null if the file is absent, corrupt or has no content. */
  public byte @Nullable [] readContent() throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    byte[] bytes = Files.readAllBytes(file);
    byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    if (content.length == 0 || !Arrays.equals(bytes, appendChecksum(content))) {
      logger.warn("file={} has a wrong checksum, and will be replaced from a peer", file);
      return null;
    }
    return content;
  }

  public void writeContent(byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING,
            LinkOption.NOFOLLOW_LINKS)) {
      FileOperations.writeFully(channel, 0, ByteBuffer.wrap(appendChecksum(content)));
      if (isDurable) {
        channel.force(/* metaData= */ true);
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    if (isDurable) {
      FileOperations.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
    }
  }

  private static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Hashing.crc32c().hashBytes(content).asBytes());
  }
}
