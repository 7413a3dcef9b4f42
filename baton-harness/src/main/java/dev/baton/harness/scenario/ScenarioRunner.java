package dev.baton.harness.scenario;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ListeningExecutorService;
import com.google.common.util.concurrent.MoreExecutors;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.cluster.ResourceSampler;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.fault.FaultContext;
import dev.baton.harness.fault.FaultExecution;
import dev.baton.harness.fault.ScheduledFault;
import dev.baton.harness.load.LoadGenerator;
import dev.baton.harness.load.LoadProgress;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.ResourceScope;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Takes a running cluster through a scenario's phases: preload, warm-up, faults and drain. */
final class ScenarioRunner {
  private static final int STEADY_STATE_SECONDS = 4;
  private static final int RAMP_STEP_CALLS_PER_SECOND = 20;
  private static final int MAX_RAMP_STEP_COUNT = 40;
  private static final Duration MAX_EXTRA_WARM_UP = Duration.ofSeconds(90);

  private final Scenario scenario;
  private final TestCluster cluster;
  private final LoadGenerator load;
  private final ResourceSampler sampler;
  private final ProgressPrinter progress;
  private final ListeningExecutorService executor =
      MoreExecutors.listeningDecorator(Executors.newCachedThreadPool());
  private long nextTickNanos;

  ScenarioRunner(Scenario scenario, TestCluster cluster, Path recordDirectory, ResourceScope scope)
      throws IOException {
    this.scenario = scenario;
    this.cluster = cluster;
    TaskClient client = cluster.getSystem().createClient();
    scope.register(client);
    load =
        new LoadGenerator(
            scenario.workload(),
            scenario.providers(),
            client,
            cluster.getProviderControl(),
            recordDirectory);
    scope.register(load);
    scope.register(executor::shutdownNow);
    sampler = new ResourceSampler(cluster);
    progress = new ProgressPrinter(System.out, scenario.duration());
    nextTickNanos = System.nanoTime() + SECONDS.toNanos(1);
  }

  RunDescription runScenario(RunRequest request) throws InterruptedException, ExecutionException {
    warmUp();

    progress.printEvent("Measuring");
    long startNanos = System.nanoTime();
    long plannedEndNanos = startNanos + scenario.duration().toNanos();
    int regionOffset = Topology.REGIONS.indexOf(request.overrides().region());
    List<FaultEvent> faultEvents = runFaults(regionOffset, startNanos, plannedEndNanos);
    monitorUntil(plannedEndNanos);
    long endNanos = System.nanoTime();

    progress.printEvent("Stopping the starts and reading the final status of every task");
    monitorUntilDone(
        executor.submit(
            () -> {
              load.stopAndDrain(scenario.drainTimeout());
              return true;
            }));
    List<Host> healthyHosts = listHealthyHosts(faultEvents);
    cluster.awaitServersReady(healthyHosts);
    long staleRefusalCount = countStaleRefusals();
    cluster.stopProviders();
    return new RunDescription(
        request.name(),
        Topology.REGIONS,
        scenario.providers(),
        scenario.cluster().retention(),
        startNanos,
        endNanos,
        faultEvents,
        sampler.getSamples(),
        staleRefusalCount,
        scenario.expect());
  }

  /**
   * Cold JVMs on few cores are many times slower than warm ones. A backlog from that time must
   * neither overwhelm them nor count toward the first fault.
   */
  private void warmUp() throws InterruptedException, ExecutionException {
    progress.printEvent("Warming up");
    boolean needsRamp = scenario.workload().preloadedTaskCount() == 0;
    load.setStartRateMultiplier(needsRamp ? 0 : 1);
    long fixedEndNanos = System.nanoTime() + scenario.warmUp().toNanos();
    monitorUntilDone(load.start());
    if (scenario.workload().waitingTasksDueAfter() != null) {
      // The timers count from the start of the preload, so the faults must too.
      load.setStartRateMultiplier(1);
      monitorUntil(fixedEndNanos);
      return;
    }
    long deadlineNanos = System.nanoTime() + scenario.warmUp().plus(MAX_EXTRA_WARM_UP).toNanos();
    int stepCount =
        Math.clamp(
            (long) scenario.workload().computeCallsPerSecond() / RAMP_STEP_CALLS_PER_SECOND,
            1,
            MAX_RAMP_STEP_COUNT);
    for (int step = 1; needsRamp && step <= stepCount; step++) {
      awaitSteadyState(1, deadlineNanos);
      load.setStartRateMultiplier((double) step / stepCount);
    }
    monitorUntil(System.nanoTime() + scenario.warmUp().toNanos());
    if (!awaitSteadyState(STEADY_STATE_SECONDS, deadlineNanos)) {
      progress.printEvent(
          "WARNING: calls are overdue without a fault. The machine may be too slow or too busy for this load.");
    }
  }

  /** Returns whether calls arrived, with next to none overdue, for that many seconds in a row. */
  private boolean awaitSteadyState(int requiredSeconds, long deadlineNanos)
      throws InterruptedException, ExecutionException {
    for (int steadySeconds = 0; steadySeconds < requiredSeconds; ) {
      monitorUntil(System.nanoTime() + SECONDS.toNanos(1));
      LoadProgress current = load.getProgress();
      if (current.callCount() > 0
          && 1000L * current.overdueTaskCount() <= current.liveTaskCount()) {
        steadySeconds++;
      } else if (System.nanoTime() < deadlineNanos) {
        steadySeconds = 0;
      } else {
        return false;
      }
    }
    return true;
  }

  private List<FaultEvent> runFaults(int regionOffset, long startNanos, long endNanos)
      throws InterruptedException, ExecutionException {
    var executions = new ArrayList<ListenableFuture<List<FaultEvent>>>();
    for (ScheduledFault fault : scenario.listAllFaults()) {
      var context = new FaultContext(cluster, load, fault.target(), regionOffset);
      executions.add(
          executor.submit(
              new FaultExecution(fault, context, startNanos, endNanos, progress::printEvent)));
    }
    return monitorUntilDone(Futures.allAsList(executions)).stream()
        .flatMap(List::stream)
        .sorted(comparingLong(FaultEvent::startNanos))
        .toList();
  }

  /** Lists the hosts that must have rejoined: those in regions whose faults were all healed. */
  private List<Host> listHealthyHosts(List<FaultEvent> faultEvents) {
    List<String> failedRegions =
        faultEvents.stream()
            .filter(event -> event.healNanos() == FaultEvent.NOT_HEALED)
            .flatMap(event -> event.regions().stream())
            .toList();
    return cluster.getHosts().stream()
        .filter(host -> !failedRegions.contains(host.getId().region()))
        .toList();
  }

  private long countStaleRefusals() throws InterruptedException {
    long refusalCount = 0;
    for (Host host : cluster.getHosts()) {
      if (host.getServer().isRunning()) {
        refusalCount += cluster.getSystem().countStaleRefusals(host.getId());
      }
    }
    return refusalCount;
  }

  private void monitorUntil(long timeNanos) throws InterruptedException, ExecutionException {
    monitorUntilDone(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, timeNanos - System.nanoTime(), NANOSECONDS));
  }

  /** Waits for the future while checking processes, sampling resources and printing progress. */
  private <T> T monitorUntilDone(Future<T> future) throws InterruptedException, ExecutionException {
    while (true) {
      try {
        return future.get(nextTickNanos - System.nanoTime(), NANOSECONDS);
      } catch (TimeoutException stillRunning) {
        nextTickNanos += SECONDS.toNanos(1);
        cluster.checkProcesses();
        sampler.sampleProcesses();
        progress.printProgress(load.getProgress());
      }
    }
  }
}
