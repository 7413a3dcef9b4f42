package dev.baton.harness.load;

import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.workload.PlanGenerator;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.WorkloadSettings;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Sends starts, status reads and probes when they are due, however slow the replies are. Each has
 * its own random sequence, so the plans do not depend on timing.
 */
final class TrafficSource {
  private static final int MAX_OPEN_REQUEST_COUNT = 200_000;
  private static final double PROBES_PER_SECOND_AND_REGION = 2;

  private final WorkloadSettings settings;
  private final TaskStarter starter;
  private final StatusReader statusReader;
  private final RequestSender sender;
  private final LiveTasks liveTasks;
  private final int regionCount;
  private final SplittableRandom startRandom;
  private final SplittableRandom readRandom;
  private final PlanGenerator plans;
  private final PlanGenerator probePlans;
  private final PoissonProcess starts;
  private final PoissonProcess reads;
  private final PoissonProcess probes;
  private int probeCount;
  private int omittedRequestCount;

  TrafficSource(
      WorkloadSettings settings,
      List<ProviderSettings> providers,
      TaskStarter starter,
      StatusReader statusReader,
      RequestSender sender,
      LiveTasks liveTasks) {
    this.settings = settings;
    this.starter = starter;
    this.statusReader = statusReader;
    this.sender = sender;
    this.liveTasks = liveTasks;
    this.regionCount = settings.regionShares().size();
    var random = new SplittableRandom(settings.seed());
    long nowNanos = System.nanoTime();
    startRandom = random.split();
    readRandom = random.split();
    plans = new PlanGenerator(settings, providers, startRandom);
    probePlans = new PlanGenerator(settings, providers, random.split());
    starts = new PoissonProcess(random.split(), nowNanos);
    reads = new PoissonProcess(random.split(), nowNanos);
    probes = new PoissonProcess(random.split(), nowNanos);
  }

  /** Multiplies the configured rates by the factors. Returns how many requests it had to omit. */
  int sendDueRequests(long nowNanos, double startFactor, double readFactor) {
    omittedRequestCount = 0;
    starts.advanceTo(nowNanos, settings.startsPerSecond() * startFactor, this::startTask);
    reads.advanceTo(nowNanos, settings.statusReadsPerSecond() * readFactor, this::readStatus);
    probes.advanceTo(nowNanos, PROBES_PER_SECOND_AND_REGION * regionCount, this::sendProbe);
    return omittedRequestCount;
  }

  private void startTask(long scheduledNanos) {
    if (!tryAdmitRequest()) {
      return;
    }
    LiveTask task =
        starter.createTask(
            plans.drawPlan(), TaskOrigin.ARRIVAL, plans.drawRegionIndex(), scheduledNanos);
    int requestCount = startRandom.nextDouble() < settings.repeatedStartFraction() ? 2 : 1;
    if (startRandom.nextDouble() < settings.allRegionStartFraction()) {
      requestCount = regionCount;
    }
    for (int offset = 0; offset < requestCount; offset++) {
      int regionIndex = (task.homeRegionIndex + offset) % regionCount;
      starter.sendStart(task, regionIndex, RetryPolicy.UNTIL_OVERLOADED, () -> {});
    }
  }

  private void readStatus(long scheduledNanos) {
    if (liveTasks.getCount() > 0 && tryAdmitRequest()) {
      statusReader.readStatus(
          liveTasks.drawByZipf(readRandom), readRandom.nextInt(regionCount), scheduledNanos);
    }
  }

  /** A probe is never repeated elsewhere, so it shows whether a refused start was saved anyway. */
  private void sendProbe(long scheduledNanos) {
    int regionIndex = probeCount++ % regionCount;
    LiveTask task =
        starter.createTask(
            probePlans.drawSingleCallPlan(0), TaskOrigin.PROBE, regionIndex, scheduledNanos);
    starter.sendStart(task, regionIndex, RetryPolicy.ONE_ATTEMPT, () -> {});
  }

  private boolean tryAdmitRequest() {
    boolean admitted = sender.getOpenRequestCount() < MAX_OPEN_REQUEST_COUNT;
    omittedRequestCount += admitted ? 0 : 1;
    return admitted;
  }
}
