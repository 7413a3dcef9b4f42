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

  private final @Nullable Long configuredClusterId;
  private final MembershipFile file;
  private final Consumer<Membership> listener;
  private volatile Placement placement;
  private volatile Membership savedMembership = Membership.getDefaultInstance();
  private volatile @Nullable String clusterConflict;

  /**
   * Creates the holder of {@code proposal}.
   *
   * @param configuredClusterId if not null, the only cluster that this server joins. It then never
   *     takes part in creating one.
   * @param listener receives each adopted version, in order, and must not block
   */
  public LocalMembership(
      Membership proposal,
      @Nullable Long configuredClusterId,
      Path dataDirectory,
      Consumer<Membership> listener) {
    this.configuredClusterId = configuredClusterId;
    this.listener = listener;
    file = new MembershipFile(dataDirectory);
    placement = new Placement(proposal);
  }

  /**
   * Called once, when the data directory is locked. It makes the first call of the listener.
   *
   * @param founderId see {@link dev.baton.replica.Journal#getFounderId}
   */
  public void loadFile(long founderId) throws IOException {
    Membership saved = file.readMembership();
    if (saved == null) {
      if (founderId != 0) {
        placement = new Placement(getMembership().toBuilder().addFounderIds(founderId).build());
      }
      listener.accept(placement.membership());
    } else if (!matchesConfiguredId(saved)) {
      throw new IOException(
          "The data directory belongs to cluster_id=%s, which is not that of the configuration."
              .formatted(new Placement(saved).getClusterId()));
    } else {
      savedMembership = saved;
      adoptIfNewer(saved);
    }
  }

  boolean hasConfiguredClusterId() {
    return configuredClusterId != null;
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
    if (placement.isEstablished()
        ? membership.getClusterId() == getMembership().getClusterId()
        : matchesConfiguredId(membership)) {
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

  synchronized void adoptIfNewer(Membership membership) {
    if (MembershipVersion.of(membership).isNewerThan(MembershipVersion.of(getMembership()))) {
      adoptMembership(membership);
    }
  }

  /** Adopts the result of a linearizable read, also in place of a version that was given up. */
  synchronized void adoptSavedVersion(Membership saved, Membership versionBeforeRead) {
    if (getMembership().equals(versionBeforeRead)
        && MembershipVersion.of(saved).conflictsWith(MembershipVersion.of(versionBeforeRead))) {
      adoptMembership(saved);
    } else {
      adoptIfNewer(saved);
    }
  }

  private void adoptMembership(Membership membership) {
    listener.accept(membership);
    placement = new Placement(membership);
  }

  private boolean matchesConfiguredId(Membership membership) {
    return configuredClusterId == null || configuredClusterId == membership.getClusterId();
  }

  /** Returns the latest version once it is on disk. Blocks, and is called by one thread only. */
  Placement savePlacement() {
    Placement current = placement;
    if (current.isEstablished() && !current.membership().equals(savedMembership)) {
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
