package dev.baton.harness.scenario;

import static java.util.Comparator.comparingLong;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ListeningExecutorService;
import com.google.common.util.concurrent.MoreExecutors;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.cluster.Host;
import dev.baton.harness.cluster.ResourceSampler;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.fault.FaultContext;
import dev.baton.harness.fault.FaultExecution;
import dev.baton.harness.fault.ScheduledFault;
import dev.baton.harness.load.CompositionLoad;
import dev.baton.harness.load.LoadGenerator;
import dev.baton.harness.load.LoadShare;
import dev.baton.harness.network.Topology;
import dev.baton.harness.system.ResourceScope;
import dev.baton.harness.workload.CompositionSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Takes a running cluster through a scenario's phases: preload, warm-up, faults and drain. */
final class ScenarioRunner {
  private static final String STALE_REFUSAL_METRIC = "baton_stale_refusals_total";

  private final Scenario scenario;
  private final TestCluster cluster;
  private final LoadGenerator load;
  private final @Nullable CompositionLoad composition;
  private final Path recordDirectory;
  private final List<ResourceSample> samples = new ArrayList<>();
  private final ProgressPrinter progress;
  private final ListeningExecutorService executor =
      MoreExecutors.listeningDecorator(Executors.newCachedThreadPool());
  private final RunMonitor monitor;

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
            recordDirectory,
            LoadShare.WHOLE);
    scope.register(load);
    this.recordDirectory = recordDirectory;
    CompositionSettings settings = scenario.composition();
    composition =
        settings == null
            ? null
            : scope.register(
                new CompositionLoad(
                    settings, cluster.getSystem().createApiClient(), scenario.workload().seed()));
    scope.register(executor::shutdownNow);

    progress = new ProgressPrinter(System.out, scenario.duration());
    monitor = new RunMonitor(cluster, load, new ResourceSampler(samples::add), progress);
  }

  RunDescription runScenario(RunRequest request) throws InterruptedException, ExecutionException {
    new WarmUp(scenario, load, monitor, progress).reachSteadyState();

    progress.printEvent("Measuring");
    long startNanos = System.nanoTime();
    long plannedEndNanos = startNanos + scenario.duration().toNanos();
    int regionOffset = Topology.REGIONS.indexOf(request.overrides().region());
    List<FaultEvent> faultEvents = runFaults(regionOffset, startNanos, plannedEndNanos);
    monitor.waitUntil(plannedEndNanos);
    long endNanos = System.nanoTime();

    progress.printEvent("Stopping the starts and reading the final status of every task");
    ListenableFuture<?> compositionDrain =
        executor.submit(
            () -> {
              if (composition != null) {
                composition.stopAndDrain(scenario.drainTimeout()).writeFile(recordDirectory);
              }
              return true;
            });
    monitor.waitUntilDone(
        executor.submit(
            () -> {
              load.stopAndDrain(scenario.drainTimeout());
              return true;
            }));
    monitor.waitUntilDone(compositionDrain);
    List<Host> healthyHosts = listHealthyHosts(faultEvents);
    cluster.awaitServersReady(healthyHosts);
    long staleRefusalCount = (long) cluster.sumMetric(cluster.getHosts(), STALE_REFUSAL_METRIC);
    cluster.stopProviders();
    return new RunDescription(
        request.name(),
        Topology.REGIONS,
        scenario.providers(),
        scenario.cluster().retention(),
        startNanos,
        endNanos,
        faultEvents,
        samples,
        staleRefusalCount,
        scenario.expect());
  }

  private List<FaultEvent> runFaults(int regionOffset, long startNanos, long endNanos)
      throws InterruptedException, ExecutionException {
    var executions = new ArrayList<ListenableFuture<List<FaultEvent>>>();
    for (ScheduledFault fault : scenario.listAllFaults()) {
      var context = new FaultContext(cluster, load, fault.target(), regionOffset);
      var execution =
          new FaultExecution(fault, context, startNanos, endNanos, progress::printEvent);
      boolean isDrawn = !scenario.faults().contains(fault);
      executions.add(executor.submit(isDrawn ? execution::runInEligibleRegion : execution));
    }
    return monitor.waitUntilDone(Futures.allAsList(executions)).stream()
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
}
