package dev.baton.simulation.raft;

import dev.baton.raft.Configuration;
import dev.baton.raft.Lineage;
import dev.baton.raft.LossTerms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the disks of most servers at once, and acts as the operator afterward. The replaced
 * disks become {@link SimulatedDisk#lostCopies}, which later faults return.
 */
final class ClusterLoss {
  private static final int OPERATOR_INTERVAL_MILLIS = 500;

  /** Longer than a conflict with a majority on one side lasts on a healthy network. */
  private static final int CONFLICT_TIMEOUT_MILLIS = 5_000;

  /** {@code records} are the cluster's membership at the time of the copy, not the disk's. */
  private record Backup(DiskCopy copy, List<ShardRecord> records) {}

  /** The copies of all disks at one time, and the entries that were committed then. */
  private record ClusterBackup(
      Map<String, Backup> backupsByName, List<AppliedEntries> storedEntries) {}

  /** The copies that the operator had to erase. */
  int erasureCount;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;

  /** Invariant: all were taken after the last loss. */
  private final Map<String, Backup> backupsByName = new HashMap<>();

  private final List<ClusterBackup> clusterBackups = new ArrayList<>();
  private final List<SimulatedServer> survivors = new ArrayList<>();
  private final List<Runnable> survivorRepairs = new ArrayList<>();

  private final long[] conflictMillis;

  /** The operator erases none of these, which are current while the others have lost disks. */
  private final List<SimulatedServer> currentServers = new ArrayList<>();

  private boolean isOperatorPaused;

  ClusterLoss(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.random;
    conflictMillis = new long[cluster.shardCount];
    cluster.scheduler.repeatTask(OPERATOR_INTERVAL_MILLIS, this::runOperator);
  }

  /** Copies one disk, or all of them. A witness's copy could leave a shard without any state. */
  void saveBackups() {
    if (random.nextInt(3) > 0) {
      SimulatedServer server = cluster.scheduler.drawElement(cluster.servers);
      if (isComplete(server)) {
        backupsByName.put(server.name, createBackup(server));
      }
    } else if (cluster.servers.stream().allMatch(this::isComplete)) {
      cluster.servers.forEach(server -> backupsByName.put(server.name, createBackup(server)));
      clusterBackups.add(
          new ClusterBackup(
              Map.copyOf(backupsByName), streamShards().mapToObj(this::findNewestStore).toList()));
    }
  }

  /** Stops a minority, which then misses the last entries and keeps its disks and markers. */
  void stopSurvivors() {
    var servers = new ArrayList<>(cluster.servers);
    Collections.shuffle(servers, random);
    SimulatedServer leader = cluster.findLeader(0);
    if (leader != null && random.nextBoolean()) {
      Collections.swap(servers, 0, servers.indexOf(leader));
    }
    int maxCount = getVoterNames(0).size() / 2;
    for (SimulatedServer server : servers.subList(0, random.nextInt(maxCount + 1))) {
      if (!isComplete(server)) {
        continue;
      }
      survivors.add(server);
      if (random.nextBoolean()) {
        server.crashProcess();
      } else {
        server.setPaused(true);
        server.dropsSnapshots = true;
        survivorRepairs.add(() -> server.dropsSnapshots = false);
        survivorRepairs.add(cluster.network.isolateServer(server));
        survivorRepairs.add(() -> server.setPaused(false));
      }
    }
  }

  /** Replaces the disks, and starts every server. */
  void replaceDisks() {
    cluster.trace("loss", "survivors=" + survivors.stream().map(server -> server.name).toList());
    boolean isClusterRestore =
        survivors.isEmpty() && !clusterBackups.isEmpty() && random.nextBoolean();
    cluster.servers.stream()
        .filter(server -> !survivors.contains(server))
        .forEach(SimulatedServer::crashProcess);
    // The connections of the stopped processes end.
    cluster.scheduler.runFor(2L * SimulatedNetwork.MAX_LONG_DELAY_MILLIS);
    cluster.servers.forEach(server -> server.disk.lostCopies.add(server.disk.createCopy()));

    if (isClusterRestore) {
      restoreCluster(cluster.scheduler.drawElement(clusterBackups));
    } else {
      replaceEachDisk();
    }
    survivorRepairs.forEach(Runnable::run);
    survivorRepairs.clear();
    currentServers.clear();
    survivors.clear();
    backupsByName.clear();
  }

  /** Returns whether each shard has the same voters as before the last loss, on intact disks. */
  boolean canReturnMajority() {
    return cluster.servers.size() == getVoterNames(0).size()
        && cluster.servers.stream().allMatch(this::isComplete)
        && cluster.servers.stream()
            .flatMap(server -> server.disk.lostCopies.getLast().images().stream())
            .allMatch(ClusterLoss::isComplete);
  }

  /**
   * Gives a majority the disks from before the last loss, with their markers. The next log must
   * start with the entries of the other servers.
   */
  void returnMajority(Workload workload) {
    var servers = new ArrayList<>(cluster.servers);
    Collections.shuffle(servers, random);
    List<SimulatedServer> returnedServers = servers.subList(0, servers.size() / 2 + 1);
    currentServers.addAll(servers.subList(returnedServers.size(), servers.size()));
    cluster.trace("loss", "returns " + returnedServers.stream().map(each -> each.name).toList());
    isOperatorPaused = true;
    returnedServers.forEach(SimulatedServer::crashProcess);
    cluster.scheduler.runFor(2L * SimulatedNetwork.MAX_LONG_DELAY_MILLIS);
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.recordLoss(shard, new ShardChecker.Loss(findCurrentEntries(shard), false, false));
    }
    for (SimulatedServer server : returnedServers) {
      DiskCopy copy = server.disk.lostCopies.getLast();
      server.disk.installCopies(copy, copy, /* isDetected= */ false);
      server.disk.setMarkers(_ -> true);
    }
    // With a branch of their own, they would be the later log.
    boolean haveNeverStopped =
        random.nextBoolean()
            && returnedServers.stream()
                .flatMap(server -> Stream.of(server.disk.images))
                .noneMatch(ClusterLoss::awaitsBranch);
    Runnable repair = cluster.network.partitionServers(currentServers);
    startServers();
    if (haveNeverStopped) {
      // They elect a leader. Nothing can stop its commits before it hears from a current server.
      cluster.scheduler.runFor(cluster.options.replicaTimeoutMillis() + 1_000);
      repair.run();
      cluster.scheduler.runFor(1_000);
    } else {
      cluster.scheduler.scheduleTask(random.nextInt(2_000), repair);
    }
    workload.setStopped(false);
    cluster.scheduler.runFor(cluster.options.replicaTimeoutMillis());
    // A disk without a conflict passes as a lagging one, and needs its leader until it is current.
    if (random.nextBoolean()
        && streamShards().allMatch(shard -> cluster.findLeader(shard) == null)) {
      currentServers.forEach(SimulatedServer::crashProcess);
      cluster.scheduler.runFor(cluster.options.replicaTimeoutMillis() + 1_000);
      currentServers.forEach(SimulatedServer::startProcess);
    }
    isOperatorPaused = false;
  }

  /** The backup may be from before an earlier loss, or from the entries that it gave up. */
  private void restoreCluster(ClusterBackup backup) {
    boolean isConfirmed = random.nextInt(4) == 0;
    cluster.trace("loss", "restores all disks, isConfirmed=" + isConfirmed);
    for (SimulatedServer server : cluster.servers) {
      DiskCopy copy = backup.backupsByName().get(server.name).copy();
      server.disk.installCopies(copy, copy, /* isDetected= */ false);
    }
    restoreRecords(backup.backupsByName().get("a").records());
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.recordLoss(
          shard, new ShardChecker.Loss(backup.storedEntries().get(shard), !isConfirmed, false));
    }
    for (SimulatedServer server : cluster.servers) {
      // The marker of the copy's own time would have vouched for these shards.
      server.disk.setMarkers(shard -> isConfirmed && getVoterNames(shard).contains(server.name));
    }
    startServers();
    for (SimulatedServer server : cluster.servers) {
      Stream.of(server.replicas)
          .filter(replica -> replica != null && replica.replica.getStatus().hasJoined())
          .forEach(replica -> replica.replica.recordDiskConfirmation());
    }
  }

  private void replaceEachDisk() {
    double erasureProbability = Scheduler.drawValue(random, 0, 0.3, 0.8, 1);
    double newerStoreProbability = Scheduler.drawValue(random, 0, 0, 0.5);
    boolean returnsEarly = random.nextInt(3) == 0;
    boolean keepsRecords = random.nextBoolean() || returnsEarly || !survivors.isEmpty();
    var recordLists = new ArrayList<List<ShardRecord>>();
    var erasedServers = new ArrayList<SimulatedServer>();
    for (SimulatedServer server : cluster.servers) {
      if (survivors.contains(server)
          || (isLearnerOnly(server) && isComplete(server) && random.nextBoolean())) {
        keepsRecords = true;
        continue;
      }
      Backup backup =
          random.nextDouble() < erasureProbability ? null : backupsByName.get(server.name);
      DiskCopy logCopy = backup == null ? server.disk.createEmptyCopy() : backup.copy();
      boolean keepsStores =
          random.nextDouble() < newerStoreProbability && hasNewerStores(server, logCopy);
      cluster.trace(server, "is restored=" + (backup != null) + " keepsStores=" + keepsStores);
      server.disk.installCopies(
          logCopy, keepsStores ? server.disk.createCopy() : logCopy, random.nextInt(4) == 0);
      keepsRecords |= keepsStores;
      if (backup != null) {
        recordLists.add(backup.records());
      } else if (!keepsStores) {
        erasedServers.add(server);
      }
    }
    // The membership is at least as recent as every disk, and the handshake spreads it.
    restoreRecords(
        keepsRecords || recordLists.isEmpty()
            ? listRecords()
            : Collections.max(
                recordLists,
                Comparator.comparingInt(
                    records -> records.stream().mapToInt(ShardRecord::version).sum())));

    for (int shard = 0; shard < cluster.shardCount; shard++) {
      cluster.recordLoss(
          shard,
          new ShardChecker.Loss(
              findSurvivingEntries(shard), true, !returnsEarly && hasMajorityLostRecords(shard)));
    }
    if (random.nextInt(4) == 0) {
      runWithOriginalConfiguration(erasedServers);
    }
    startServers();
    if (returnsEarly) {
      SimulatedServer server = cluster.scheduler.drawElement(cluster.servers);
      cluster.scheduler.scheduleTask(
          random.nextInt(random.nextBoolean() ? 200 : 1_000), () -> returnDiskEarly(server));
    }
  }

  /** Empty servers that no member reaches take the cluster's first voters for the current ones. */
  private void runWithOriginalConfiguration(List<SimulatedServer> servers) {
    cluster.trace("loss", "starts the empty servers alone");
    double gossipProbability = cluster.gossipProbability;
    cluster.gossipProbability = 0;
    Runnable repair = cluster.network.partitionServers(servers);
    servers.forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(2_000);
    servers.forEach(SimulatedServer::crashProcess);
    repair.run();
    cluster.gossipProbability = gossipProbability;
  }

  private void startServers() {
    for (SimulatedServer server : cluster.servers) {
      server.receiveRecords();
      server.startProcess();
    }
  }

  /**
   * Returns a disk while the first leader may not have committed its branch. Either log may win.
   */
  private void returnDiskEarly(SimulatedServer server) {
    DiskCopy copy = server.disk.lostCopies.getLast();
    boolean hasOtherStates =
        streamShards()
            .allMatch(
                shard ->
                    getVoterNames(shard).stream()
                        .map(cluster::getServer)
                        .allMatch(
                            voter ->
                                isComplete(
                                    voter.equals(server)
                                        ? copy.images().get(shard)
                                        : voter.disk.images[shard])));
    if (cluster.checkers.stream().anyMatch(ShardChecker::isRecovering)
        && hasOtherStates
        && copy.images().stream().filter(Objects::nonNull).allMatch(ShardImage::hasState)) {
      cluster.trace(server, "returns its disk early");

      boolean wasStarted = server.isStarted();
      server.crashProcess();
      server.disk.installCopies(copy, copy, /* isDetected= */ false);
      server.receiveRecords();
      if (wasStarted) {
        server.startProcess();
      }
    }
  }

  /** Accepts each loss, and ends the conflicts of a recovery that have no majority on one side. */
  private void runOperator() {
    if (!cluster.checkers.getFirst().hasHadLoss() || isOperatorPaused) {
      return;
    }
    for (int shard = 0; shard < cluster.shardCount; shard++) {
      if (cluster.checkers.get(shard).isRecovering() && cluster.acceptLoss(shard)) {
        // The other voters may need an acceptance too before they form a majority.
        conflictMillis[shard] = 0;
      }
      SimulatedServer server = findServerToErase(shard);
      conflictMillis[shard] = server == null ? 0 : conflictMillis[shard] + OPERATOR_INTERVAL_MILLIS;
      if (server != null && conflictMillis[shard] > CONFLICT_TIMEOUT_MILLIS) {
        cluster.trace(server, "is erased by the operator in shard " + shard);
        erasureCount++;
        conflictMillis[shard] = 0;
        server.crashProcess();
        server.disk.deleteShard(shard);
        server.startProcess();
      }
    }
  }

  /**
   * Once a command is committed, only a lost copy is erased, and only if no majority has joined.
   */
  private @Nullable SimulatedServer findServerToErase(int shard) {
    ShardChecker checker = cluster.checkers.get(shard);
    return cluster.servers.stream()
        .filter(server -> server.isRunning() && server.replicas[shard] != null)
        .filter(server -> !(checker.isRecovering() && currentServers.contains(server)))
        .filter(server -> !server.getStatus(shard).conflictingNames().isEmpty())
        .filter(
            server ->
                checker.isRecovering()
                    || (!hasJoinedMajority(shard)
                        && checker.predatesLoss(server.disk.images[shard])))
        .min(Comparator.comparingLong(server -> server.getStatus(shard).commitIndex()))
        .orElse(null);
  }

  /** Depending on the surviving entries, either end of a pending move is no voter. */
  private AppliedEntries findSurvivingEntries(int shard) {
    List<String> targetNames =
        Objects.requireNonNullElse(
            cluster.moves.getRecord(shard).targetNames(), getVoterNames(shard));
    return getVoterNames(shard).stream()
        .filter(targetNames::contains)
        .map(name -> cluster.getServer(name).disk.images[shard])
        .filter(Objects::nonNull)
        .map(cluster.checkers.get(shard)::findSurvivingEntries)
        .max(Comparator.comparingLong(AppliedEntries::getIndex))
        .orElse(AppliedEntries.EMPTY);
  }

  /** A proposal that was in flight can have been committed by the replaced disks alone. */
  private AppliedEntries findCurrentEntries(int shard) {
    return currentServers.stream()
        .map(server -> cluster.checkers.get(shard).findSurvivingEntries(server.disk.images[shard]))
        .min(Comparator.comparingLong(AppliedEntries::getIndex))
        .orElseThrow();
  }

  private AppliedEntries findNewestStore(int shard) {
    return streamVoterImages(shard)
        .map(image -> image.storedEntries)
        .max(Comparator.comparingLong(AppliedEntries::getIndex))
        .orElse(AppliedEntries.EMPTY);
  }

  private boolean hasJoinedMajority(int shard) {
    long joinedCount =
        streamVoterImages(shard)
            .filter(image -> image.hasMarker && !cluster.checkers.get(shard).predatesLoss(image))
            .count();
    return 2 * joinedCount > getVoterNames(shard).size();
  }

  private boolean hasMajorityLostRecords(int shard) {
    long intactCount =
        streamVoterImages(shard).filter(image -> !image.hardState.hasLostRecords()).count();
    return !cluster.moves.isMoving(shard) && 2 * intactCount < getVoterNames(shard).size();
  }

  private boolean hasNewerStores(SimulatedServer server, DiskCopy copy) {
    return streamShards()
        .allMatch(
            shard -> {
              ShardImage older = copy.images().get(shard);
              ShardImage current = server.disk.images[shard];
              return older == null
                  || (current != null && current.getStoreIndex() >= older.getStoreIndex());
            });
  }

  /** Returns whether the server is only the target of moves that no log announces yet. */
  private boolean isLearnerOnly(SimulatedServer server) {
    return streamShards()
        .allMatch(
            shard -> {
              Configuration voters = cluster.checkers.get(shard).getCommittedVoters();
              return !voters.listAllMembers().contains(server.name)
                  && !getVoterNames(shard).contains(server.name);
            });
  }

  private boolean isComplete(SimulatedServer server) {
    return streamShards()
        .allMatch(
            shard -> {
              ShardImage image = server.disk.images[shard];
              ShardChecker checker = cluster.checkers.get(shard);
              return image == null
                  ? !getVoterNames(shard).contains(server.name)
                  : isComplete(image)
                      && !checker.predatesLoss(image)
                      && checker.isCommitted(image.storedEntries)
                      && !server.isWitness(shard);
            });
  }

  private static boolean isComplete(@Nullable ShardImage image) {
    return image != null && image.hasState() && !image.hardState.hasLostRecords();
  }

  private static boolean awaitsBranch(ShardImage image) {
    Lineage lineage = image.getConfiguration().lineage();
    LossTerms saved = image.hardState.lossTerms();
    return lineage.branches().isEmpty()
        || saved.acceptedTerm() > lineage.lossTerms().acceptedTerm()
        || saved.possibleTerm() > lineage.lossTerms().possibleTerm()
        || saved.rollbackTerm() > lineage.lossTerms().rollbackTerm()
        || saved.confirmedTerm() > lineage.lossTerms().confirmedTerm();
  }

  private Backup createBackup(SimulatedServer server) {
    return new Backup(server.disk.createCopy(), listRecords());
  }

  private List<ShardRecord> listRecords() {
    return streamShards().mapToObj(cluster.moves::getRecord).toList();
  }

  private void restoreRecords(List<ShardRecord> records) {
    streamShards().forEach(shard -> cluster.moves.restoreRecord(shard, records.get(shard)));
  }

  private Stream<ShardImage> streamVoterImages(int shard) {
    return getVoterNames(shard).stream()
        .map(name -> cluster.getServer(name).disk.images[shard])
        .filter(Objects::nonNull);
  }

  private List<String> getVoterNames(int shard) {
    return cluster.moves.getRecord(shard).assignment().voterNames();
  }

  private IntStream streamShards() {
    return IntStream.range(0, cluster.shardCount);
  }
}
