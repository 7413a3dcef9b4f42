package dev.baton.server.membership;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.baton.protocol.Membership;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copy of the membership in a data directory: the message, followed by its CRC32C. */
public final class MembershipFile {
  private static final Logger logger = LoggerFactory.getLogger(MembershipFile.class);

  private final Path dataDirectory;
  private final Path file;

  public MembershipFile(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve("membership");
  }

  /** Returns null if the file is absent or corrupt. */
  @Nullable Membership readMembership() throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    byte[] content = Files.readAllBytes(file);
    byte[] message = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
    if (message.length == 0 || !Arrays.equals(content, appendChecksum(message))) {
      logger.warn("file={} has a wrong checksum, and will be replaced from a peer", file);
      return null;
    }
    return Membership.parseFrom(message);
  }

  public void writeMembership(Membership membership) throws IOException {
    Path temporaryFile = dataDirectory.resolve("membership.tmp");
    Files.write(
        temporaryFile,
        appendChecksum(membership.toByteArray()),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncDirectory(dataDirectory);
  }

  private static byte[] appendChecksum(byte[] message) {
    return Bytes.concat(message, Hashing.crc32c().hashBytes(message).asBytes());
  }
}
