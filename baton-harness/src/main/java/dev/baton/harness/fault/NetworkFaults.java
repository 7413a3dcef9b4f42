package dev.baton.harness.fault;

import static java.util.Objects.requireNonNullElse;

import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Network;
import java.util.ArrayList;
import java.util.List;

/** Faults on links. Each has taken effect only if it met a packet. */
final class NetworkFaults {
  private NetworkFaults() {}

  /** The packets that are dropped, as seen from the fault's target. */
  enum Direction {
    OUTBOUND,
    INBOUND,
    BOTH
  }

  interface NetworkFault extends Fault {
    List<Network.Cut> cutLinks(FaultContext context, Network network);

    @Override
    default ActiveFault injectFault(FaultContext context) {
      List<Network.Cut> cuts = cutLinks(context, context.cluster().getNetwork());
      return new ActiveFault(
          () -> cuts.stream().allMatch(Network.Cut::hasTakenEffect),
          () -> cuts.forEach(Network.Cut::restoreLinks));
    }

    @Override
    default boolean needsNamespaces() {
      return true;
    }
  }

  /** The target reaches clients and providers, but no other host. */
  record Isolate() implements NetworkFault {
    @Override
    public List<Network.Cut> cutLinks(FaultContext context, Network network) {
      return new CutLink(HostSelector.ALL, Direction.BOTH).cutLinks(context, network);
    }

    @Override
    public String describeFault(FaultContext context) {
      return "isolation of " + context.describeTarget();
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.ISOLATION;
    }
  }

  /** Cuts the links between the target and {@code peer}, by default all other hosts. */
  record CutLink(HostSelector peer, Direction direction) implements NetworkFault {
    CutLink {
      peer = requireNonNullElse(peer, HostSelector.ALL);
      direction = requireNonNullElse(direction, Direction.BOTH);
    }

    @Override
    public List<Network.Cut> cutLinks(FaultContext context, Network network) {
      List<HostId> targets = context.listTargetIds();
      List<HostId> peers =
          context.listIds(peer).stream().filter(host -> !targets.contains(host)).toList();
      var cuts = new ArrayList<Network.Cut>();
      if (direction != Direction.INBOUND) {
        cuts.add(network.cutLinks(targets, peers));
      }
      if (direction != Direction.OUTBOUND) {
        cuts.add(network.cutLinks(peers, targets));
      }
      return cuts;
    }

    @Override
    public String describeFault(FaultContext context) {
      String target = context.describeTarget();
      String other = peer.equals(HostSelector.ALL) ? "the others" : context.describeHosts(peer);
      return switch (direction) {
        case OUTBOUND -> "one-way cut from %s to %s".formatted(target, other);
        case INBOUND -> "one-way cut from %s to %s".formatted(other, target);
        case BOTH -> "cut between %s and %s".formatted(target, other);
      };
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.LINK_CUT;
    }

    @Override
    public void checkCluster(ClusterSpec cluster) {
      peer.checkCluster(cluster);
    }
  }

  /** The target reaches clients and other hosts, but no provider. */
  record CutProviders() implements NetworkFault {
    @Override
    public List<Network.Cut> cutLinks(FaultContext context, Network network) {
      return List.of(network.cutProviders(context.listTargetIds()));
    }

    @Override
    public String describeFault(FaultContext context) {
      return "cut between %s and the providers".formatted(context.describeTarget());
    }

    @Override
    public FaultImpact getImpact() {
      return FaultImpact.PROVIDER_CUT;
    }
  }
}
