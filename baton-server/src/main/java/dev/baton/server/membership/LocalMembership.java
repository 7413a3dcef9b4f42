package dev.baton.server.membership;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.FormatRange;
import dev.baton.protocol.Membership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The latest version of the membership that this server knows. Thread-safe. */
public final class LocalMembership {
  private final FormatRange supportedFormats;
  private final MembershipFile file;
  private final Consumer<Membership> listener;
  private volatile Placement placement;
  private volatile long savedVersion;

  /** {@code listener} receives each adopted version, in order, and must not block. */
  public LocalMembership(
      Membership proposal,
      FormatRange supportedFormats,
      Path dataDirectory,
      Consumer<Membership> listener) {
    this.supportedFormats = supportedFormats;
    this.listener = listener;
    file = new MembershipFile(dataDirectory);
    placement =
        new Placement(proposal.toBuilder().setFormatVersion(supportedFormats.newest()).build());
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

  /** Returns the versions from the enabled one, which this server writes, to its newest. */
  public FormatRange getUsableFormats() {
    Placement current = placement;
    int enabledVersion = current.isEstablished() ? current.membership().getFormatVersion() : 0;
    return new FormatRange(
        Math.max(supportedFormats.oldest(), enabledVersion), supportedFormats.newest());
  }

  /** Throws {@link IllegalArgumentException} if this release lacks the enabled format version. */
  synchronized void adoptIfNewer(Membership membership) {
    if (membership.getVersion() > placement.membership().getVersion()) {
      int enabledVersion = membership.getFormatVersion();
      checkArgument(
          enabledVersion == 0 || supportedFormats.containsVersion(enabledVersion),
          "The cluster has enabled format_version=%s, but this release supports %s. Run a release that supports it.",
          enabledVersion,
          supportedFormats);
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
