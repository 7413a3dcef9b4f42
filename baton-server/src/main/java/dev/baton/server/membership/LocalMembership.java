package dev.baton.server.membership;

import dev.baton.protocol.Membership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The latest version of the membership that this server knows. Thread-safe. */
public final class LocalMembership {
  private final MembershipFile file;
  private final Consumer<Membership> listener;
  private volatile Placement placement;
  private volatile long savedVersion;

  /** {@code listener} receives each adopted version, in order, and must not block. */
  public LocalMembership(Membership proposal, Path dataDirectory, Consumer<Membership> listener) {
    this.listener = listener;
    file = new MembershipFile(dataDirectory);
    placement = new Placement(proposal);
  }

  /** Called once, when the data directory is locked. It makes the first call of the listener. */
  public void loadFile() throws IOException {
    Membership saved = file.readMembership();
    if (saved == null) {
      listener.accept(placement.membership());
    } else {
      savedVersion = saved.getVersion();
      adoptIfNewer(saved);
    }
  }

  public Placement getPlacement() {
    return placement;
  }

  synchronized void adoptIfNewer(Membership membership) {
    if (membership.getVersion() > placement.membership().getVersion()) {
      listener.accept(membership);
      placement = new Placement(membership);
    }
  }

  /** Returns the latest version once it is on disk. Blocks, and is called by one thread only. */
  Placement savePlacement() {
    Placement current = placement;
    if (current.membership().getVersion() > savedVersion) {
      try {
        file.writeMembership(current.membership());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      savedVersion = current.membership().getVersion();
    }
    return current;
  }
}
