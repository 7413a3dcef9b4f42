package dev.baton.server.membership;

import dev.baton.protocol.Membership;
import dev.baton.storage.file.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The copy of the membership in a data directory. */
public final class MembershipFile {
  private final ChecksummedFile file;

  public MembershipFile(Path dataDirectory) {
    file = new ChecksummedFile(dataDirectory.resolve("membership"), /* isDurable= */ true);
  }

  /** Returns null if the file is absent or corrupt. */
  @Nullable Membership readMembership() throws IOException {
    byte[] content = file.readContent();
    return content == null ? null : Membership.parseFrom(content);
  }

  public void writeMembership(Membership membership) throws IOException {
    file.writeContent(membership.toByteArray());
  }
}
