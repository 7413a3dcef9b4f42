package dev.baton.server.membership;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Member;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.Membership;
import dev.baton.server.config.NodeConfig;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/**
 * An operator's changes. Each is idempotent, and throws {@link IllegalArgumentException} with the
 * reason if it is not allowed.
 */
public final class MembershipChanges {

  private MembershipChanges() {}

  static Member createMember(NodeConfig node) {
    return Member.newBuilder()
        .setName(node.name())
        .setRegion(node.region())
        .setAddress(node.address().toString())
        .build();
  }

  /**
   * Adds {@code node}. If it is a member, makes it active again and updates its address. The region
   * of a member without replicas can be corrected.
   */
  public static Membership addNode(
      Membership membership, NodeConfig node, boolean allowsNewRegion) {
    var placement = new Placement(membership);
    checkArgument(
        isUrlAuthority(node.address()),
        "address=%s is not a valid host name or IP address with a port.",
        node.address());
    Member existing = placement.findMember(node.name());
    checkArgument(
        !membership.getRemovedNamesList().contains(node.name())
            && (existing == null || existing.getState() != MemberState.MEMBER_STATE_REMOVING),
        "node=%s was removed, and a name is never used again. Choose another name.",
        node.name());
    for (Member other : placement.listMembers()) {
      checkArgument(
          other.getName().equals(node.name())
              || !node.sharesPortWith(
                  new NodeConfig(
                      other.getName(),
                      other.getRegion(),
                      HostAndPort.fromString(other.getAddress()))),
          "The ports of address=%s overlap those of node=%s at address=%s.",
          node.address(),
          other.getName(),
          other.getAddress());
    }
    if (existing != null && existing.getRegion().equals(node.region())) {
      return replaceMember(membership, existing, createMember(node));
    }
    checkArgument(
        allowsNewRegion || placement.listActiveRegions().contains(node.region()),
        "region=%s is not one of %s. To replace a region, pass --new-region (new_region=true in the API).",
        node.region(),
        placement.listActiveRegions());
    if (existing == null) {
      return membership.toBuilder().addMembers(createMember(node)).build();
    }
    Membership changed = replaceMember(membership, existing, createMember(node));
    checkArgument(
        placement.listShards(node.name()).isEmpty()
            && new Placement(changed).listActiveRegions().size() >= Limits.REGION_COUNT,
        "node=%s has replicas in region=%s or is its last active server, and cannot move to region=%s.",
        node.name(),
        existing.getRegion(),
        node.region());
    return changed;
  }

  /** Returns whether workers can build a URL from {@code address}. */
  public static boolean isUrlAuthority(HostAndPort address) {
    try {
      var url = new URI("http://" + address);
      return url.getHost() != null
          && url.getUserInfo() == null
          && url.getPort() == address.getPort();
    } catch (URISyntaxException _) {
      return false;
    }
  }

  public static Membership drainNode(Membership membership, String nodeName) {
    return deactivateNode(membership, nodeName, MemberState.MEMBER_STATE_DRAINING);
  }

  public static Membership removeNode(Membership membership, String nodeName) {
    return membership.getRemovedNamesList().contains(nodeName)
        ? membership
        : deactivateNode(membership, nodeName, MemberState.MEMBER_STATE_REMOVING);
  }

  public static Membership evacuateLeaders(Membership membership, String region) {
    checkRegionExists(membership, region);
    String evacuatedRegion = membership.getEvacuatedRegion();
    checkArgument(
        evacuatedRegion.equals(region) || !listRegions(membership).contains(evacuatedRegion),
        "The leaders of region=%s are evacuated, and one region cannot lead every shard. Restore them first.",
        evacuatedRegion);
    return membership.toBuilder().setEvacuatedRegion(region).build();
  }

  public static Membership restoreLeaders(Membership membership, String region) {
    if (membership.getEvacuatedRegion().equals(region)) {
      return membership.toBuilder().clearEvacuatedRegion().build();
    }
    checkRegionExists(membership, region);
    return membership;
  }

  private static void checkRegionExists(Membership membership, String region) {
    List<String> regions = listRegions(membership);
    checkArgument(regions.contains(region), "region=%s is not one of %s.", region, regions);
  }

  private static List<String> listRegions(Membership membership) {
    return membership.getMembersList().stream().map(Member::getRegion).distinct().toList();
  }

  private static Membership deactivateNode(
      Membership membership, String nodeName, MemberState state) {
    Member member = new Placement(membership).findMember(nodeName);
    checkArgument(
        member != null,
        "node=%s is not one of %s.",
        nodeName,
        Lists.transform(membership.getMembersList(), Member::getName));
    // A repeated drain must not undo a later removal.
    if (member.getState() == MemberState.MEMBER_STATE_REMOVING) {
      return membership;
    }
    Membership changed =
        replaceMember(membership, member, member.toBuilder().setState(state).build());
    checkArgument(
        new Placement(changed).listActiveRegions().size() >= Limits.REGION_COUNT,
        "node=%s is the last active server of region=%s, and durability (P1) needs a replica of every shard in each of %s regions. First add a server in that region or in a new one.",
        nodeName,
        member.getRegion(),
        Limits.REGION_COUNT);
    return changed;
  }

  private static Membership replaceMember(
      Membership membership, Member member, Member replacement) {
    return membership.toBuilder()
        .setMembers(membership.getMembersList().indexOf(member), replacement)
        .build();
  }
}
