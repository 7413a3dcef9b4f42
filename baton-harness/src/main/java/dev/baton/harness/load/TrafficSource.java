package dev.baton.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.harness.load.RequestSender.RetryPolicy;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.workload.PlanGenerator;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.WorkloadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Sends starts, status reads and probes when they are due, however slow the replies are. Each has
 * its own random sequence, so the plans do not depend on timing.
 */
final class TrafficSource {
  private static final int MAX_OPEN_REQUEST_COUNT = 200_000;
  private static final double PROBES_PER_SECOND_AND_REGION = 2;

  /** Above this lag a surge would measure the generator, and delay the workload's requests. */
  private static final long MAX_SURGE_LAG_NANOS = MILLISECONDS.toNanos(50);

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
  private final TaskDriver driver;
  private final SplittableRandom surgeRandom;
  private final PlanGenerator surgePlans;
  private final List<SurgeSource> surges = new ArrayList<>();
  private long signalCount;
  private int probeCount;
  private int omittedRequestCount;

  TrafficSource(
      WorkloadSettings settings,
      List<ProviderSettings> providers,
      TaskStarter starter,
      StatusReader statusReader,
      RequestSender sender,
      LiveTasks liveTasks,
      TaskDriver driver) {
    this.driver = driver;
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
    surgeRandom = random.split();
    surgePlans = new PlanGenerator(settings, providers, surgeRandom);
  }

  /** Returns the action that removes {@code surge}. */
  Runnable addSurge(Surge surge) {
    var source = new SurgeSource(surge, System.nanoTime());
    surges.add(source);
    return () -> surges.remove(source);
  }

  /** Multiplies the workload's rates by {@code factor}. Returns how many requests it omitted. */
  int sendDueRequests(long nowNanos, double factor) {
    omittedRequestCount = 0;
    starts.advanceTo(
        nowNanos,
        settings.startsPerSecond() * factor,
        scheduledNanos ->
            startTask(plans.drawPlan(), plans.drawRegionIndex(), startRandom, scheduledNanos));
    reads.advanceTo(nowNanos, settings.statusReadsPerSecond() * factor, this::readStatus);
    probes.advanceTo(nowNanos, PROBES_PER_SECOND_AND_REGION * regionCount, this::sendProbe);
    surges.forEach(source -> source.sendDueRequests(nowNanos));
    return omittedRequestCount;
  }

  private void startTask(
      TaskPlan plan, int homeRegionIndex, RandomGenerator random, long scheduledNanos) {
    if (!tryAdmitRequest()) {
      return;
    }
    LiveTask task = starter.createTask(plan, TaskOrigin.ARRIVAL, homeRegionIndex, scheduledNanos);
    int requestCount = random.nextDouble() < settings.repeatedStartFraction() ? 2 : 1;
    if (random.nextDouble() < settings.allRegionStartFraction()) {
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

  private final class SurgeSource {
    private final Surge surge;
    private final PoissonProcess extraStarts;
    private final PoissonProcess extraReads;
    private final PoissonProcess signals;

    SurgeSource(Surge surge, long startNanos) {
      this.surge = surge;
      extraStarts = new PoissonProcess(surgeRandom.split(), startNanos);
      extraReads = new PoissonProcess(surgeRandom.split(), startNanos);
      signals = new PoissonProcess(surgeRandom.split(), startNanos);
    }

    void sendDueRequests(long nowNanos) {
      extraStarts.advanceTo(
          nowNanos,
          settings.startsPerSecond() * (surge.startMultiplier() - 1),
          omitWhileLagging(nowNanos, this::startExtraTask));
      extraReads.advanceTo(
          nowNanos,
          settings.statusReadsPerSecond() * (surge.readMultiplier() - 1),
          omitWhileLagging(nowNanos, TrafficSource.this::readStatus));
      signals.advanceTo(
          nowNanos, surge.signalsPerSecond(), omitWhileLagging(nowNanos, _ -> sendSignal()));
    }

    private LongConsumer omitWhileLagging(long nowNanos, LongConsumer handler) {
      return scheduledNanos -> {
        if (Math.max(nowNanos - scheduledNanos, sender.getClientLagNanos()) > MAX_SURGE_LAG_NANOS) {
          omittedRequestCount++;
        } else {
          handler.accept(scheduledNanos);
        }
      };
    }

    private void startExtraTask(long scheduledNanos) {
      startTask(
          surge.transformPlan(surgePlans.drawPlan()),
          surgePlans.drawRegionIndex(),
          surgeRandom,
          scheduledNanos);
    }

    private void sendSignal() {
      if (liveTasks.getCount() > 0 && tryAdmitRequest()) {
        driver.sendUnawaitedSignal(
            liveTasks.drawUniformly(surgeRandom), signalCount++, surge.signalBytes());
      }
    }
  }
}
