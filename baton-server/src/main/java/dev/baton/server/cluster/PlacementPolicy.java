package dev.baton.server.cluster;

import static dev.baton.protocol.Stage.STAGE_COMMITS;
import static dev.baton.protocol.Stage.STAGE_DISK;
import static dev.baton.protocol.Stage.STAGE_PROVIDER_CONNECTION;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.baton.protocol.Member;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.Stage;
import dev.baton.protocol.TaskType;
import dev.baton.server.membership.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides where shards are led, and therefore which region's workers own their tasks. Every server
 * runs it on the statuses of all servers. It does no I/O, and servers do not coordinate: a shard
 * moves only away from a server that should not lead it, to its preferred leader, or to a server
 * that then still has less load, so the moves converge. See journal/slow-regions.md.
 */
public final class PlacementPolicy {
  /** What one server knows of the cluster. */
  public interface ClusterView {
    Placement getPlacement();

    /** Returns the empty status for a server that is not reachable. */
    NodeStatus getStatus(String nodeName);

    /** Returns whether a server is reachable, but has missed several status updates. */
    boolean isStatusStale(String nodeName);

    /** Returns the shards that this server leads and is not yet handing over. */
    List<Integer> listLeaderShards();

    boolean isFollowerCurrent(int shard, String nodeName);
  }

  public record Handover(int shard, String successorName) {}

  private record PendingHandover(String successorName, long plannedAtNanos) {}

  /** Each handover makes workers reload the shard's runnable tasks. */
  private static final long BALANCING_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** In a rolling restart the successor has just started, and its code is not compiled yet. */
  private static final long DRAIN_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** A shard refuses a handover until the former leader's send lease has expired. */
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** The time that a slow server gets for its own handovers, which need no wait for its lease. */
  private static final long HANDOVER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_200);

  /** A handover needs a commit. With slower ones, an election is faster. */
  private static final long MAX_HANDOVER_COMMIT_MILLIS = 750;

  /** Followers accept a slow leader again in every other period, in case they elect no other. */
  private static final long REJECTION_PERIOD_NANOS = SECONDS.toNanos(4);

  /** An election needs several serial log writes, during which the shard has no leader. */
  private static final long MAX_VOTER_DISK_MILLIS = 500;

  /** A move delays calls, and equal machines differ by about 10 points after a takeover. */
  private static final int MIN_CPU_DIFFERENCE_PERCENT = 15;

  private final String nodeName;
  private final ClusterView view;
  private final Map<String, ServerRecord> records = new HashMap<>();
  private final Multiset<String> preferredCounts = HashMultiset.create();

  /** By shard. The successors' statuses may not show these yet. */
  private final Map<Integer, PendingHandover> pendingHandovers = new HashMap<>();

  private Placement placement;
  private long nowNanos;
  private long lastHandoverNanos;

  public PlacementPolicy(String nodeName, ClusterView view, long nowNanos) {
    this.nodeName = nodeName;
    this.view = view;
    placement = view.getPlacement();
    lastHandoverNanos = nowNanos;
  }

  /** Must be called periodically, and before the other methods. */
  public void observeCluster(long nowNanos) {
    this.nowNanos = nowNanos;
    placement = view.getPlacement();
    preferredCounts.clear();
    for (int shard = 0; shard < placement.getShardCount(); shard++) {
      preferredCounts.add(placement.getPreferredLeader(shard));
    }
    List<String> names = Lists.transform(placement.listMembers(), Member::getName);
    records.keySet().retainAll(names);
    for (String name : names) {
      records
          .computeIfAbsent(name, _ -> new ServerRecord(nowNanos))
          .recordStatus(
              view.getStatus(name),
              !name.equals(nodeName) && view.isStatusStale(name),
              preferredCounts.count(name),
              nowNanos);
    }
    pendingHandovers
        .values()
        .removeIf(pending -> nowNanos - pending.plannedAtNanos() >= BALANCING_INTERVAL_NANOS);
  }

  /** Returns the handovers that this server must start now. */
  public List<Handover> planHandovers() {
    if (!records.containsKey(nodeName)) {
      return List.of();
    }
    Set<Integer> shards = new TreeSet<>(view.listLeaderShards());
    pendingHandovers.forEach(
        (shard, pending) -> {
          if (nowNanos - pending.plannedAtNanos() < RETRY_INTERVAL_NANOS) {
            shards.remove(shard);
          }
        });
    shards.forEach(pendingHandovers::remove);
    List<Handover> handovers = new ArrayList<>();
    for (Optional<Handover> next = selectHandover(shards);
        next.isPresent();
        next = selectHandover(shards)) {
      Handover handover = next.get();
      handovers.add(handover);
      shards.remove(handover.shard());
      pendingHandovers.put(
          handover.shard(), new PendingHandover(handover.successorName(), nowNanos));
      lastHandoverNanos = nowNanos;
    }
    return handovers;
  }

  /**
   * Returns whether this server's replica must treat {@code leaderName} as failed, because that
   * server is slow and has not handed {@code shard} over. It takes both followers to elect another.
   */
  public boolean shouldRejectLeader(int shard, String leaderName) {
    ServerRecord leader = records.get(leaderName);
    if (leader == null || !leader.isSlow()) {
      return false;
    }
    long slowNanos = leader.getSlowDurationNanos(nowNanos);
    boolean isRejected =
        (slowNanos >= HANDOVER_TIMEOUT_NANOS || !canHandOver(leaderName))
            && slowNanos / REJECTION_PERIOD_NANOS % 2 == 0
            && isDispensable(shard, leaderName);
    if (isRejected) {
      leader.recordRejection(nowNanos);
    }
    return isRejected;
  }

  /**
   * Returns whether this server must send {@code name} no entries of {@code shard}. A server that
   * could not even hand over needs its links and CPU for the results of its open calls, so it
   * neither sends nor receives entries.
   */
  public boolean shouldSuspendReplication(int shard, String name) {
    ServerRecord follower = records.get(name);
    return awaitsElection()
        || (follower != null
            && follower.isDeliveringResults(nowNanos)
            && isDispensable(shard, name));
  }

  /** Returns whether this server is slow, and expects the other replicas to replace it. */
  private boolean awaitsElection() {
    ServerRecord local = records.get(nodeName);
    return local != null
        && local.isSlow()
        && !canHandOver(nodeName)
        && isOnlyImpairedRegion(nodeName)
        && local.getSlowDurationNanos(nowNanos) < REJECTION_PERIOD_NANOS;
  }

  private boolean canHandOver(String name) {
    return !view.isStatusStale(name)
        && getDelayMillis(name, STAGE_COMMITS) <= MAX_HANDOVER_COMMIT_MILLIS;
  }

  /** Returns whether the shard's other replicas, this server's included, can do without one. */
  private boolean isDispensable(int shard, String name) {
    return !name.equals(nodeName)
        && isOnlyImpairedRegion(name)
        && placement.listHolders(shard).stream()
            .filter(other -> !other.equals(name))
            .allMatch(other -> getStatus(other).getReady() && hasFastDisk(other));
  }

  private Optional<Handover> selectHandover(Set<Integer> shards) {
    Predicate<Handover> rule = selectRule(shards.size());
    boolean mustLeave = !isEligible(nodeName);
    return shards.stream()
        .filter(shard -> mustLeave || !placement.getPreferredLeader(shard).equals(nodeName))
        .flatMap(
            shard ->
                placement.listLeaderCandidates(shard).stream()
                    .filter(name -> !name.equals(nodeName))
                    .map(name -> new Handover(shard, name)))
        .filter(rule)
        .filter(handover -> hasCaughtUp(handover.shard(), handover.successorName()))
        .min(
            Comparator.comparing((Handover handover) -> !isEligible(handover.successorName()))
                .thenComparing(handover -> !hasWorkers(handover.successorName()))
                .thenComparing(handover -> !isToPreferredLeader(handover))
                .thenComparingInt(handover -> getLeaderCount(handover.successorName())));
  }

  private Predicate<Handover> selectRule(int leaderCount) {
    long idleNanos = nowNanos - lastHandoverNanos;
    if (getStatus(nodeName).getDraining()) {
      return handover ->
          idleNanos >= DRAIN_INTERVAL_NANOS && getStatus(handover.successorName()).getReady();
    }
    if (getRecord(nodeName).isSlow()) {
      // A handover that fails raises the term, which would depose the leader that others elect.
      return handover -> !awaitsElection() && canRelieveSlowServer(handover.successorName());
    }
    if (isEvacuated(nodeName)) {
      return handover -> idleNanos >= DRAIN_INTERVAL_NANOS && isEligible(handover.successorName());
    }
    // The nearest survivor has the longest logs, and so wins all of a failed server's shards. It
    // passes them on before its workers have loaded their tasks.
    boolean hasExcess = leaderCount > computeFailoverShare(nodeName);
    return handover ->
        (hasExcess && canTakeExcess(handover, leaderCount))
            || (idleNanos >= BALANCING_INTERVAL_NANOS && isReturnDue(handover, leaderCount));
  }

  /** A cluster is sized to lose one region. Beyond that, the successor must have CPU to spare. */
  private boolean canRelieveSlowServer(String name) {
    ServerRecord successor = getRecord(name);
    if (!successor.isUsable()) {
      return false;
    }
    // A delay that follows its shard must not pass from server to server. A lost connection cannot.
    boolean isDisconnected = getDelayMillis(nodeName, STAGE_PROVIDER_CONNECTION) > 0;
    return isOnlyImpairedRegion(nodeName)
        ? !placement.getRegion(name).equals(placement.getRegion(nodeName))
        : successor.canCarry(getLeaderCount(name) + 1)
            && (isDisconnected || !successor.isRecovering());
  }

  private boolean canTakeExcess(Handover handover, int leaderCount) {
    String name = handover.successorName();
    return getLeaderCount(name) < computeFailoverShare(name)
        && improvesBalance(handover, leaderCount)
        && (!getRecord(name).isRecovering() || !getRecord(nodeName).canCarry(leaderCount));
  }

  private boolean isReturnDue(Handover handover, int leaderCount) {
    if (!improvesBalance(handover, leaderCount)
        || leaderCount != getStatus(nodeName).getLeaderTermsCount()
        || placement.getReplicaNames(handover.shard()).stream()
            .anyMatch(replica -> getRecord(replica).isLeaderCountChanging(nowNanos))) {
      return false;
    }
    String name = handover.successorName();
    boolean yields =
        placement.listLeaderCandidates(handover.shard()).stream()
            .filter(other -> !other.equals(name) && !other.equals(nodeName))
            .anyMatch(
                other ->
                    getLeaderCount(other) > leaderCount
                        || (getLeaderCount(other) == leaderCount && other.compareTo(nodeName) < 0));
    return getRecord(name).isReadyForNextShard(yields, nowNanos)
        && getLeaderCount(name) == getStatus(name).getLeaderTermsCount()
        && !wouldMoveAgain(handover);
  }

  private boolean improvesBalance(Handover handover, int leaderCount) {
    String name = handover.successorName();
    boolean reducesSkew =
        !placement.getPreferredLeader(handover.shard()).equals(nodeName)
            && hasMoreLoadThan(name, leaderCount)
            // The skew that a move causes ends with the move.
            && placement.listMovingShards().isEmpty();
    // During an outage the survivors have no capacity to spare for an exchange of shards.
    boolean isReturn =
        isToPreferredLeader(handover) && (leaderCount > getLeaderCount(name) || !isOutage());
    return (isReturn || reducesSkew)
        && isEligible(name)
        && hasWorkers(name)
        && hasFastDisk(name)
        && placement.getReplicaNames(handover.shard()).stream()
            .anyMatch(
                voter -> !voter.equals(name) && getStatus(voter).getReady() && hasFastDisk(voter));
  }

  /**
   * Returns whether this server has more load than {@code name} would have with one more shard.
   * Machines differ in speed, so survivors that are short of CPU divide a failed server's shards by
   * their CPU use. Otherwise the load is the number of leaders.
   */
  private boolean hasMoreLoadThan(String name, int leaderCount) {
    int successorCount = getLeaderCount(name) + 1;
    double cpuDifferencePercent =
        isOutage()
                && leaderCount > preferredCounts.count(nodeName)
                && successorCount > preferredCounts.count(name)
            ? getRecord(nodeName).projectExcessCpuPercent(leaderCount)
                - getRecord(name).projectExcessCpuPercent(successorCount)
            : 0;
    return cpuDifferencePercent >= (leaderCount > successorCount ? 0 : MIN_CPU_DIFFERENCE_PERCENT);
  }

  private boolean isOutage() {
    return !records.keySet().stream()
        .allMatch(name -> getStatus(name).getReady() && isEligible(name));
  }

  /** Returns whether the shard's preferred leader is elsewhere, and will get it back soon. */
  private boolean wouldMoveAgain(Handover handover) {
    String name = placement.getPreferredLeader(handover.shard());
    return !isToPreferredLeader(handover)
        && isEligible(name)
        && hasWorkers(name)
        && hasFastDisk(name)
        && (!getStatus(name).getReady() || hasCaughtUp(handover.shard(), name));
  }

  /** Returns how many shards {@code name} leads when another region has failed. */
  private int computeFailoverShare(String name) {
    Multiset<String> regions =
        HashMultiset.create(Lists.transform(placement.listMembers(), Member::getRegion));
    int largestRegionSize =
        Collections.max(regions.entrySet().stream().map(Multiset.Entry::getCount).toList());
    return Math.max(
        Math.ceilDiv(3 * preferredCounts.count(name), 2),
        Math.ceilDiv(placement.getShardCount(), regions.size() - largestRegionSize));
  }

  /** Returns whether every server outside the region of {@code name} can take more shards. */
  private boolean isOnlyImpairedRegion(String name) {
    String region = placement.getRegion(name);
    return placement.listMembers().stream()
        .filter(member -> !member.getRegion().equals(region))
        .map(member -> getRecord(member.getName()))
        .allMatch(other -> other.isUsable() && !other.isRecovering());
  }

  private boolean isEligible(String name) {
    return getRecord(name).isUsable() && !isEvacuated(name);
  }

  /** An evacuation is suspended while it would leave every shard to a single region. */
  private boolean isEvacuated(String name) {
    return placement.areLeadersEvacuated(name)
        && records.keySet().stream()
                .filter(other -> getRecord(other).isUsable())
                .filter(other -> !placement.areLeadersEvacuated(other))
                .map(placement::getRegion)
                .distinct()
                .count()
            > 1;
  }

  private boolean hasCaughtUp(int shard, String name) {
    NodeStatus status = getStatus(name);
    return (status.getReady() || status.getCaughtUpShardsList().contains(shard))
        && view.isFollowerCurrent(shard, name);
  }

  private boolean isToPreferredLeader(Handover handover) {
    return placement.getPreferredLeader(handover.shard()).equals(handover.successorName());
  }

  private int getLeaderCount(String name) {
    NodeStatus status = getStatus(name);
    return status.getLeaderTermsCount()
        + (int)
            pendingHandovers.entrySet().stream()
                .filter(entry -> entry.getValue().successorName().equals(name))
                .filter(entry -> !status.containsLeaderTerms(entry.getKey()))
                .count();
  }

  private boolean hasFastDisk(String name) {
    return getDelayMillis(name, STAGE_DISK) <= MAX_VOTER_DISK_MILLIS;
  }

  private int getDelayMillis(String name, Stage stage) {
    return getStatus(name).getDelaysList().stream()
        .mapToInt(delay -> delay.getStage() == stage ? delay.getMillis() : 0)
        .max()
        .orElse(0);
  }

  /** Returns whether {@code name} has a worker for every task type that this server has one for. */
  private boolean hasWorkers(String name) {
    return collectTaskTypes(name).containsAll(collectTaskTypes(nodeName));
  }

  private Set<TaskType> collectTaskTypes(String name) {
    return getStatus(name).getWorkersList().stream()
        .flatMap(worker -> worker.getTaskTypesList().stream())
        .collect(Collectors.toSet());
  }

  private NodeStatus getStatus(String name) {
    return getRecord(name).getStatus();
  }

  private ServerRecord getRecord(String name) {
    return requireNonNull(records.get(name), name);
  }
}
