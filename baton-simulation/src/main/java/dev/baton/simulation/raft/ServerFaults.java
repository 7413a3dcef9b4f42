package dev.baton.simulation.raft;

import dev.baton.raft.Configuration;
import dev.baton.raft.Envelope;
import dev.baton.raft.Message;
import dev.baton.raft.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Injects the faults of the safety phase. Each seed enables its own subset, and bursts of faults
 * follow certain messages at once, because a random time would rarely hit those.
 */
public final class ServerFaults {
  public enum Fault {
    CRASH,
    REBOOT,
    POWER_LOSS,
    DISK_ROLLBACK,
    DISK_LOSS,
    DISK_RETURN,
    PAUSE,
    REPLICA_RESTART,
    SLOW_DISK,
    ISOLATION,
    PARTITION,
    ONE_WAY_CUT,
    HELD_LINK,
    HELD_MESSAGE_TYPE,
    DISTRUST,
    ELECTION,
    STEP_DOWN,
    TRANSFER
  }

  private static final List<Predicate<Message.Body>> MESSAGE_TYPES =
      List.of(
          body -> body instanceof Message.VoteRequest,
          body -> body instanceof Message.VoteResponse,
          body -> body instanceof Message.AppendResponse,
          body -> body instanceof Message.Append append && !append.entries().isEmpty(),
          body ->
              body instanceof Message.InstallSnapshot || body instanceof Message.AppendRejection,
          body -> body instanceof Message.RejoinBody || body instanceof Message.ForwardedEntries,
          body -> containsConfiguration(body, true),
          body -> containsConfiguration(body, false));

  public int diskLossCount;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private final int maxGapMillis;
  private final int maxDurationMillis;
  private final Predicate<Message.Body> trigger;
  private long nextTriggerMillis;
  private boolean isStopped;

  /** The server that lost data last, and the membership versions that it has to reach again. */
  private @Nullable SimulatedServer damagedServer;

  private final int[] versionsAtDamage;

  /** {@code gapFactor} multiplies the time between two faults. */
  public ServerFaults(SimulatedCluster cluster, int gapFactor) {
    this.cluster = cluster;
    random = cluster.random;
    versionsAtDamage = new int[cluster.shardCount];
    while (enabledFaults.isEmpty()) {
      Arrays.stream(Fault.values()).filter(_ -> random.nextInt(3) == 0).forEach(enabledFaults::add);
    }
    if (random.nextBoolean()) {
      // Pre-votes prevent most of the elections that would test the voting rules.
      enabledFaults.add(Fault.ELECTION);
    }
    if (cluster.checkers.getFirst().hasHadLoss()) {
      enabledFaults.addAll(Collections.nCopies(enabledFaults.size(), Fault.DISK_RETURN));
    }
    maxGapMillis = gapFactor * (int) Scheduler.drawValue(random, 200, 600, 1_500);
    maxDurationMillis = (int) Scheduler.drawValue(random, 100, 700, 2_000);
    trigger =
        MESSAGE_TYPES
            .get(random.nextInt(MESSAGE_TYPES.size()))
            .or(MESSAGE_TYPES.get(random.nextInt(MESSAGE_TYPES.size())));
    SimulatedNetwork network = cluster.network;
    network.jitterMillis = (int) Scheduler.drawValue(random, 0, 10, 60);
    network.lossProbability = Scheduler.drawValue(random, 0, 0.02, 0.2);
    network.duplicationProbability = Scheduler.drawValue(random, 0, 0.02, 0.2);
    network.longDelayProbability = Scheduler.drawValue(random, 0, 0.02, 0.2);
    network.dropsInTransit = random.nextInt(4) > 0;
    network.observer = this::triggerFaults;
    scheduleFault();
  }

  public void repairFaults() {
    isStopped = true;
    repairs.forEach(Runnable::run);
    repairs.clear();
    cluster.network.lossProbability = 0;
    cluster.network.longDelayProbability = 0;
    cluster.network.jitterMillis = 5;
    cluster.gossipProbability = 1;
  }

  /** Crashes one server, stalls its disk or cuts some of its links, and returns the repair. */
  Runnable startLastingFault() {
    SimulatedServer leader = cluster.findLeader(0);
    SimulatedServer server = leader != null && random.nextBoolean() ? leader : chooseServer();
    int faultType = random.nextInt(4);
    cluster.trace(server, "lasting fault of type " + faultType);
    if (faultType == 0) {
      return server.disk.stallSyncs();
    }
    if (faultType == 1) {
      var cuts = new ArrayList<Runnable>();
      for (SimulatedServer peer : cluster.servers) {
        int directions = random.nextInt(4);
        if ((directions & 1) != 0) {
          cuts.add(cluster.network.cutLink(server, peer));
        }
        if ((directions & 2) != 0) {
          cuts.add(cluster.network.cutLink(peer, server));
        }
      }
      return () -> cuts.forEach(Runnable::run);
    }
    return crashServers(List.of(server), _ -> {});
  }

  /** Returns whether every assigned replica has a current disk and a state. */
  public boolean areDisksIntact(boolean requiresMarkers) {
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      if (damagedServer != null
          && damagedServer.disk.records[shard].version() < versionsAtDamage[shard]) {
        return false;
      }
      for (SimulatedServer server : cluster.servers) {
        ShardImage image = server.disk.images[shard];
        ShardRecord record = cluster.moves.getRecord(shard);
        boolean isVoter = record.assignment().voterNames().contains(server.name);
        boolean mustBeIntact = isVoter || (image != null && record.containsServer(server.name));
        if ((mustBeIntact || (image != null && server.equals(damagedServer)))
            && (image == null
                || !image.hasState()
                || !isAfterLoss(shard, image)
                || image.hardState.hasLostRecords()
                || (!image.hasMarker && (requiresMarkers || server.equals(damagedServer))))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isAfterLoss(int shard, ShardImage image) {
    ShardChecker checker = cluster.checkers.get(shard);
    return !checker.predatesLoss(image) && checker.isCommitted(image.storedEntries);
  }

  private void scheduleFault() {
    cluster.scheduler.scheduleTask(
        random.nextInt(maxGapMillis),
        () -> {
          if (!isStopped) {
            SimulatedServer leader = cluster.findLeader(random.nextInt(cluster.shardCount));
            injectFault(
                leader != null && random.nextBoolean() ? leader : chooseServer(), chooseServer());
            if (random.nextInt(3) == 0) {
              chooseServer().disk.saveBackup();
            }
            scheduleFault();
          }
        });
  }

  /** Injects a burst of faults around the two ends of a message that the trigger selects. */
  private void triggerFaults(Envelope envelope) {
    if (cluster.scheduler.getNowMillis() < nextTriggerMillis
        || envelope.messages().stream().noneMatch(message -> trigger.test(message.body()))
        || random.nextBoolean()) {
      return;
    }
    nextTriggerMillis = cluster.scheduler.getNowMillis() + random.nextInt(maxGapMillis);
    SimulatedServer sender = cluster.getServer(envelope.senderName());
    SimulatedServer recipient = cluster.getServer(envelope.recipientName());
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      SimulatedServer server =
          random.nextBoolean() ? sender : random.nextBoolean() ? recipient : chooseServer();
      SimulatedServer peer =
          random.nextBoolean() ? chooseServer() : server.equals(sender) ? recipient : sender;
      cluster.scheduler.scheduleTask(
          random.nextBoolean() ? 0 : random.nextInt(100), () -> injectFault(server, peer));
    }
  }

  static boolean containsConfiguration(Message.Body body, boolean isJoint) {
    return body instanceof Message.Append append
        && append.entries().stream()
            .anyMatch(
                entry ->
                    entry.payload() instanceof Configuration voters && voters.isJoint() == isJoint);
  }

  private void injectFault(SimulatedServer server, SimulatedServer peer) {
    if (isStopped) {
      return;
    }
    Fault fault = enabledFaults.get(random.nextInt(enabledFaults.size()));
    int durationMillis = random.nextInt(random.nextInt(3) == 0 ? 30 : maxDurationMillis);
    if (fault.compareTo(Fault.PAUSE) < 0 && random.nextBoolean()) {
      // A quick restart meets the messages that were sent to the earlier process.
      durationMillis /= 20;
    }
    injectFault(fault, server, peer, durationMillis);
  }

  /** Starts a fault that ends after {@code durationMillis}, or at {@link #repairFaults}. */
  public void injectFault(
      Fault fault, SimulatedServer server, SimulatedServer peer, int durationMillis) {
    if (isStopped) {
      return;
    }
    cluster.trace(server, fault + " with " + peer.name + " for " + durationMillis);
    Runnable repair = startFault(fault, server, peer);
    Runnable tracedRepair =
        () -> {
          cluster.trace(server, "end of " + fault);
          repair.run();
        };
    repairs.add(tracedRepair);
    cluster.scheduler.scheduleTask(
        durationMillis,
        () -> {
          if (repairs.remove(tracedRepair)) {
            tracedRepair.run();
          }
        });
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(Fault fault, SimulatedServer server, SimulatedServer peer) {
    SimulatedNetwork network = cluster.network;
    return switch (fault) {
      case CRASH -> crashServers(List.of(server), _ -> {});
      case REBOOT -> crashServers(List.of(server), SimulatedDisk::clearMarkers);
      case POWER_LOSS ->
          crashServers(
              random.nextInt(4) == 0 ? cluster.servers : List.of(server, peer),
              SimulatedDisk::clearMarkers);
      case DISK_ROLLBACK -> damageDisk(server, SimulatedDisk::loseRecords);
      case DISK_RETURN ->
          server.disk.lostCopies.isEmpty()
              ? () -> {}
              : damageDisk(server, SimulatedDisk::returnLostCopy);
      case DISK_LOSS -> damageDisk(server, SimulatedDisk::eraseData);
      case PAUSE -> {
        server.setPaused(true);
        yield () -> server.setPaused(false);
      }
      case REPLICA_RESTART -> () -> server.restartReplica(random.nextInt(cluster.shardCount));
      case SLOW_DISK -> {
        server.disk.maxSyncMillis += 800;
        yield () -> server.disk.maxSyncMillis -= 800;
      }
      case ISOLATION -> network.isolateServer(server);
      case PARTITION -> network.partitionServers(List.of(server, peer));
      case ONE_WAY_CUT -> network.cutLink(server, peer);
      case HELD_LINK -> network.holdMessages(server, (recipient, _) -> recipient.equals(peer));
      case HELD_MESSAGE_TYPE -> {
        Predicate<Message.Body> type = MESSAGE_TYPES.get(random.nextInt(MESSAGE_TYPES.size()));
        yield network.holdMessages(
            server, (recipient, message) -> !recipient.equals(peer) && type.test(message.body()));
      }
      case DISTRUST -> {
        setDistrusted(server, true);
        yield () -> setDistrusted(server, false);
      }
      case ELECTION -> controlReplicas(peer, Replica::startElection);
      case STEP_DOWN -> controlReplicas(server, Replica::stepDown);
      case TRANSFER -> controlReplicas(server, replica -> replica.transferLeadership(peer.name));
    };
  }

  private Runnable crashServers(List<SimulatedServer> servers, Consumer<SimulatedDisk> damage) {
    for (SimulatedServer server : servers) {
      server.crashProcess();
      damage.accept(server.disk);
    }
    return () -> servers.forEach(SimulatedServer::startProcess);
  }

  /** The promises cover one damaged disk at a time, so the previous one must have recovered. */
  private Runnable damageDisk(SimulatedServer server, Consumer<SimulatedDisk> damage) {
    if (!areDisksIntact(false)) {
      return () -> {};
    }
    diskLossCount++;
    damagedServer = server;
    Arrays.setAll(versionsAtDamage, shard -> cluster.moves.getRecord(shard).version());
    cluster.trace(server, "loses data");
    return crashServers(List.of(server), damage);
  }

  private void setDistrusted(SimulatedServer server, boolean isDistrusted) {
    for (SimulatedServer other : cluster.servers) {
      if (!other.equals(server)) {
        other.setDistrusted(server, isDistrusted);
      }
    }
  }

  private Runnable controlReplicas(SimulatedServer server, Consumer<Replica> action) {
    for (SimulatedReplica replica : server.replicas) {
      if (replica != null && server.isRunning()) {
        replica.replica.setPriority(random.nextInt(3));
        server.runInput(() -> action.accept(replica.replica));
      }
    }
    return () -> {};
  }

  private SimulatedServer chooseServer() {
    return cluster.servers.get(random.nextInt(cluster.servers.size()));
  }
}
