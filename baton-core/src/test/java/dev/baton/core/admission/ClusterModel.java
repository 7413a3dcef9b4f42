package dev.baton.core.admission;

import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StageDelay;
import dev.baton.protocol.StartTask;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A closed loop of the real admission classes, one FIFO queue for all CPU work, and tasks whose
 * calls come long after their start. Costs are multiples of a call's, and the base load uses 75% of
 * the CPU. Clients try each request three times at once.
 */
final class ClusterModel {
  static final double BASE_STARTS_PER_SECOND = 200;
  static final double BASE_READS_PER_SECOND = 4 * BASE_STARTS_PER_SECOND;

  private static final int STEP_MILLIS = 25;
  private static final int SHARD_COUNT = 6;
  private static final int ATTEMPT_COUNT = 3;
  private static final int CALLS_PER_TASK = 15;
  private static final double SLEEP_PROBABILITY = 0.3;
  private static final double MEAN_CALL_MILLIS = 1_000;
  private static final double MEAN_SLEEP_MILLIS = 45_000;
  private static final double START_COST = 1.5;
  private static final double SIGNAL_COST = 0.6;
  private static final double READ_COST = 0.25;
  private static final double FORWARDED_REFUSAL_COST = 0.3;
  private static final double REFUSAL_COST = 0.04;
  private static final double BASE_CALLS_PER_SECOND = CALLS_PER_TASK * BASE_STARTS_PER_SECOND;
  private static final double BASE_COST_PER_SECOND =
      BASE_CALLS_PER_SECOND
          + START_COST * BASE_STARTS_PER_SECOND
          + READ_COST * BASE_READS_PER_SECOND;
  private static final Command START =
      Command.newBuilder().setStartTask(StartTask.getDefaultInstance()).build();
  private static final Command SIGNAL =
      Command.newBuilder().setSignalTask(SignalTask.getDefaultInstance()).build();

  /**
   * The offered load. A multiple is one of the base load.
   *
   * @param initialSleepMillis the wait of each task before its first call
   */
  record Traffic(
      double startMultiple, double readMultiple, double signalsPerSecond, int initialSleepMillis) {
    static final Traffic BASE = new Traffic(1, 1, 0, 0);
  }

  /**
   * The figures of one phase. Rates are multiples of the base load's.
   *
   * @param lastRefusalSeconds the time from the phase's start to its last refusal, or 0
   */
  record Figures(
      double callMultiple,
      double startMultiple,
      double readMultiple,
      double cpuRatio,
      double medianDelayMillis,
      double p99DelayMillis,
      double maxDelayMillis,
      double lastRefusalSeconds) {}

  private final Random random = new Random(1);
  private final AdmissionController controller = new AdmissionController();
  private final List<ShardAdmission> shards =
      Stream.generate(ShardAdmission::new).limit(SHARD_COUNT).toList();

  private final List<LogEntry.Builder> entries =
      Stream.generate(LogEntry::newBuilder).limit(SHARD_COUNT).toList();

  private final int[] callCountsByShard = new int[SHARD_COUNT];

  /** The calls that become due, by step. */
  private final int[] dueCallCounts = new int[1 << 16];

  private final Deque<Integer> recentDelaysMillis = new ArrayDeque<>(Collections.nCopies(10, 0));
  private double capacityPerSecond = BASE_COST_PER_SECOND / 0.75;
  private double queuedCost;
  private double meanDelayMillis;
  private double cpuRatio = 0.75;
  private int liveTaskCount;
  private int step;
  private int lastRefusalStep;

  /** Begins in the steady state of the base load. */
  ClusterModel() {
    double sleepingTaskCount =
        BASE_CALLS_PER_SECOND
            * (1 - 1.0 / CALLS_PER_TASK)
            * SLEEP_PROBABILITY
            * MEAN_SLEEP_MILLIS
            / 1_000;
    for (int count = 0; count < sleepingTaskCount; count++) {
      scheduleCall(random.nextExponential() * MEAN_SLEEP_MILLIS);
    }
    runPhase(Traffic.BASE, 60);
  }

  void multiplyCapacity(double factor) {
    capacityPerSecond *= factor;
  }

  Figures runPhase(Traffic traffic, int seconds) {
    int firstStep = step;
    lastRefusalStep = step;
    int[] delaysMillis = new int[seconds * 1_000 / STEP_MILLIS];
    double callCount = 0;
    double startCount = 0;
    double readCount = 0;
    double cpuRatioSum = 0;
    for (int index = 0; index < delaysMillis.length; index++, step++) {
      int admittedStartCount =
          offerCommands(START, traffic.startMultiple() * BASE_STARTS_PER_SECOND, START_COST);
      for (int count = 0; count < admittedStartCount; count++) {
        scheduleCall(traffic.initialSleepMillis());
      }
      startCount += admittedStartCount;
      offerCommands(SIGNAL, traffic.signalsPerSecond(), SIGNAL_COST);
      readCount += offerReads(traffic.readMultiple() * BASE_READS_PER_SECOND);
      callCount += sendDueCalls();
      cpuRatioSum += serveQueue();
      delaysMillis[index] = getDelayMillis();
      measureLoad();
      applyEntries();
    }
    Arrays.sort(delaysMillis);
    return new Figures(
        callCount / seconds / BASE_CALLS_PER_SECOND,
        startCount / seconds / BASE_STARTS_PER_SECOND,
        readCount / seconds / BASE_READS_PER_SECOND,
        cpuRatioSum / delaysMillis.length,
        delaysMillis[delaysMillis.length / 2],
        delaysMillis[delaysMillis.length * 99 / 100],
        delaysMillis[delaysMillis.length - 1],
        (lastRefusalStep - firstStep) * STEP_MILLIS / 1_000.0);
  }

  private int offerCommands(Command command, double ratePerSecond, double cost) {
    WorkClass workClass = WorkClass.classifyCommand(command);
    int admittedCount = 0;
    for (int count = drawArrivalCount(ratePerSecond); count > 0; count--) {
      int shard = random.nextInt(SHARD_COUNT);
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        if (controller.findRefusal(workClass, shard, 0, getNanos()) != null) {
          recordRefusal(REFUSAL_COST);
          continue;
        }
        boolean isAdmitted =
            shards
                .get(shard)
                .tryAdmit(command, controller.getAllowance(), (long) step * STEP_MILLIS);
        controller.recordResult(workClass, shard, isAdmitted ? null : "refused", getNanos());
        if (isAdmitted) {
          entries.get(shard).addCommands(command);
          admittedCount++;
          break;
        }
        recordRefusal(FORWARDED_REFUSAL_COST);
      }
    }
    queuedCost += admittedCount * cost;
    return admittedCount;
  }

  private int offerReads(double ratePerSecond) {
    int admittedCount = 0;
    for (int count = drawArrivalCount(ratePerSecond); count > 0; count--) {
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        if (controller.findRefusal(WorkClass.READ, 0, 0, getNanos()) == null) {
          admittedCount++;
          break;
        }
        recordRefusal(REFUSAL_COST);
      }
    }
    queuedCost += admittedCount * READ_COST;
    return admittedCount;
  }

  private void recordRefusal(double cost) {
    queuedCost += cost;
    lastRefusalStep = step;
  }

  private int sendDueCalls() {
    int index = step % dueCallCounts.length;
    int callCount = dueCallCounts[index];
    dueCallCounts[index] = 0;
    liveTaskCount -= callCount;
    queuedCost += callCount;
    for (int count = 0; count < callCount; count++) {
      callCountsByShard[random.nextInt(SHARD_COUNT)]++;
      if (random.nextInt(CALLS_PER_TASK) > 0) {
        scheduleCall(
            random.nextExponential()
                * (random.nextDouble() < SLEEP_PROBABILITY ? MEAN_SLEEP_MILLIS : MEAN_CALL_MILLIS));
      }
    }
    return callCount;
  }

  private void scheduleCall(double waitMillis) {
    int stepCount = 1 + (int) ((getDelayMillis() + waitMillis) / STEP_MILLIS);
    dueCallCounts[(step + stepCount) % dueCallCounts.length]++;
    liveTaskCount++;
  }

  /** Returns the used fraction of the step's CPU. */
  private double serveQueue() {
    double stepCapacity = capacityPerSecond * STEP_MILLIS / 1_000;
    double servedCost = Math.min(queuedCost, stepCapacity);
    queuedCost -= servedCost;
    cpuRatio += (servedCost / stepCapacity - cpuRatio) * STEP_MILLIS / 1_000;
    return servedCost / stepCapacity;
  }

  private void applyEntries() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      LogEntry entry = entries.get(shard).setTimeMillis((long) step * STEP_MILLIS).build();
      shards
          .get(shard)
          .observeEntry(
              entry,
              callCountsByShard[shard],
              /* isOwnEntry= */ true,
              controller.getAllowance(),
              liveTaskCount / SHARD_COUNT);
      entries.get(shard).clear();
      callCountsByShard[shard] = 0;
    }
  }

  private void measureLoad() {
    meanDelayMillis += (getDelayMillis() - meanDelayMillis) * STEP_MILLIS / 500;
    recentDelaysMillis.remove();
    recentDelaysMillis.add(getDelayMillis());
    int standingMillis = Collections.min(recentDelaysMillis);
    controller.updateLoad(
        ServerLoad.newBuilder()
            .setCpuUsedMillicores((int) (1_000 * cpuRatio))
            .setCpuAvailableMillicores(1_000)
            .setShardThreads(
                StageDelay.newBuilder()
                    .setMeanMillis((int) (meanDelayMillis / 2))
                    .setStandingMillis(standingMillis * 4 / 5))
            .setCommits(StageDelay.newBuilder().setStandingMillis(standingMillis))
            .build(),
        getNanos());
  }

  private int getDelayMillis() {
    return (int) (1_000 * queuedCost / capacityPerSecond);
  }

  private long getNanos() {
    return 1_000_000L * STEP_MILLIS * step;
  }

  /** The normal approximation of a Poisson distribution. */
  private int drawArrivalCount(double ratePerSecond) {
    double mean = ratePerSecond * STEP_MILLIS / 1_000;
    return (int) Math.max(0, mean + Math.sqrt(mean) * random.nextGaussian() + random.nextDouble());
  }
}
