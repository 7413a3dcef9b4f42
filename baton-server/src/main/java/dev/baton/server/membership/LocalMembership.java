package dev.baton.server.membership;

import com.google.common.collect.Lists;
import dev.baton.protocol.Member;
import dev.baton.protocol.Membership;
import dev.baton.transport.MembershipHolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest version of the membership that this server knows. Thread-safe. */
public final class LocalMembership implements MembershipHolder {
  private static final Logger logger = LoggerFactory.getLogger(LocalMembership.class);

  private final MembershipFile file;
  private final Consumer<Membership> listener;
  private volatile Placement placement;
  private volatile Membership savedMembership = Membership.getDefaultInstance();
  private volatile @Nullable String clusterConflict;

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
      savedMembership = saved;
      adoptIfNewer(saved);
    }
  }

  public Placement getPlacement() {
    return placement;
  }

  @Override
  public Membership getMembership() {
    return placement.membership();
  }

  /** Adopts a peer's version if it is newer, unless it belongs to another cluster. */
  @Override
  public synchronized void offerMembership(Membership membership) {
    if (!placement.isEstablished() || membership.getClusterId() == getMembership().getClusterId()) {
      adoptIfNewer(membership);
    } else if (membership.getVersion() > getMembership().getVersion() && clusterConflict == null) {
      clusterConflict =
          "Another cluster of the same name, with nodes=%s, counts this server as its peer."
              .formatted(Lists.transform(membership.getMembersList(), Member::getName));
      logger.error("{} See docs/scaling.md.", clusterConflict);
    }
  }

  /** Describes the other cluster that has contacted this server, or returns null. */
  public @Nullable String findClusterConflict() {
    return clusterConflict;
  }

  /** Without a data loss, this is the order of the version numbers, whatever the clocks show. */
  static boolean isNewer(Membership membership, Membership other) {
    return membership.getChangedAtMillis() == other.getChangedAtMillis()
        ? membership.getVersion() > other.getVersion()
        : membership.getChangedAtMillis() > other.getChangedAtMillis();
  }

  synchronized void adoptIfNewer(Membership membership) {
    if (isNewer(membership, placement.membership())) {
      listener.accept(membership);
      placement = new Placement(membership);
    }
  }

  /** Returns the latest version once it is on disk. Blocks, and is called by one thread only. */
  Placement savePlacement() {
    Placement current = placement;
    if (isNewer(current.membership(), savedMembership)) {
      try {
        file.writeMembership(current.membership());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      savedMembership = current.membership();
    }
    return current;
  }
}
