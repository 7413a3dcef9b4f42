package dev.baton.harness.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.check.Times;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.cluster.BatonSystem;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.ResourceSampler;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.load.LoadGenerator;
import dev.baton.harness.load.LoadShare;
import dev.baton.harness.network.HostId;
import dev.baton.harness.provider.ProviderControl;
import dev.baton.harness.provider.ProviderProcess;
import dev.baton.harness.provider.ProviderProcessConfig;
import dev.baton.harness.scenario.ProgressPrinter;
import dev.baton.harness.scenario.Scenario;
import dev.baton.harness.system.Polling;
import dev.baton.harness.system.ResourceScope;
import dev.baton.harness.workload.ProviderSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one load generator and its providers on this machine, on a schedule that all of them share.
 */
public final class LoadRunner {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Deployment deployment;
  private final Scenario scenario;
  private final LoadShare share;
  private final RunDirectory directory;
  private final ClusterLayout layout;

  /** {@code loadNumber} counts from 1. */
  public LoadRunner(
      Deployment deployment,
      int loadNumber,
      Path outputDirectory,
      @Nullable Path credentialsDirectory)
      throws IOException {
    int loadCount = deployment.loadAddresses().size();
    checkArgument(
        loadNumber >= 1 && loadNumber <= loadCount,
        "--number=%s, expected 1 to %s",
        loadNumber,
        loadCount);
    this.deployment = deployment;
    scenario = deployment.scenario();
    share = new LoadShare(loadNumber - 1, loadCount);
    layout = deployment.prepareLayout(outputDirectory, credentialsDirectory);
    directory = layout.directory();
  }

  /** Starts the preload at {@code startTime}, and returns when the records are complete. */
  public void runLoad(Instant startTime) throws IOException, InterruptedException {
    LoadSummary summary;
    try (var scope = new ResourceScope()) {
      scope.register(startProviders());
      ClockOffset clock = ClockOffset.measureOffset(deployment);
      long startNanos = Times.toEpochNanos(startTime) - clock.offsetNanos();
      checkArgument(System.nanoTime() < startNanos, "--start-time=%s has passed", startTime);
      var system = new BatonSystem(layout);
      List<HostId> hosts = deployment.listInitialHosts();
      LoadGenerator load = createGenerator(scope.register(system.createClient(hosts)), scope);
      for (HostId host : hosts) {
        checkArgument(
            Polling.waitUntil(POLL_INTERVAL, startNanos, () -> system.isServerReady(host)),
            "The server at %s was not ready by --start-time=%s",
            layout.getServerUrl(host),
            startTime);
      }
      System.out.println("All servers were ready at " + Instant.now());
      TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
      summary = runPhases(load, clock, startNanos);
    }
    directory.checkFreeSpace();
    new ObjectMapper()
        .writeValue(directory.root().resolve(LoadSummary.FILE_NAME).toFile(), summary);
  }

  private LoadSummary runPhases(LoadGenerator load, ClockOffset clock, long startNanos)
      throws InterruptedException {
    var sampler = new ResourceSampler(new SampleFile(directory, clock));
    var progress = new ProgressPrinter(System.out, scenario.duration());
    Runnable monitor =
        () -> {
          directory.checkFreeSpace();
          sampler.sampleCurrentProcess("load-" + (share.index() + 1));
          progress.printProgress(load.getProgress());
        };
    long measurementStartNanos =
        startNanos + scenario.workload().preloadDuration().plus(scenario.warmUp()).toNanos();
    CompletableFuture<Void> preload = load.start();
    monitorUntil(measurementStartNanos, monitor);
    progress.printEvent(
        preload.isDone()
            ? "Measuring"
            : "WARNING: measuring, although the preload has not finished");
    // At the end of the measurement the first load generator may already be exiting.
    ClockOffset laterClock = ClockOffset.measureOffset(deployment);
    monitorUntil(measurementStartNanos + scenario.duration().toNanos(), monitor);
    progress.printEvent("Stopping the starts and reading the final status of every task");
    load.stopAndDrain(scenario.drainTimeout());
    return new LoadSummary(
        share.index() + 1,
        measurementStartNanos + clock.offsetNanos(),
        clock.includeDrift(laterClock));
  }

  private static void monitorUntil(long deadlineNanos, Runnable monitor)
      throws InterruptedException {
    while (System.nanoTime() < deadlineNanos) {
      TimeUnit.NANOSECONDS.sleep(
          Math.min(POLL_INTERVAL.toNanos(), deadlineNanos - System.nanoTime()));
      monitor.run();
    }
  }

  private ProviderProcess startProviders() {
    List<ProviderSettings> providers = deployment.listProviders(share.index());
    return ProviderProcess.start(
        new ProviderProcessConfig(
            deployment.loadAddresses().get(share.index()),
            Deployment.getControlPort(share.index()),
            providers,
            providers.stream().map(provider -> layout.getProviderUrl(provider).getPort()).toList(),
            getSeed(),
            directory.getRecordDirectory(),
            scenario.cluster().secure()
                ? layout.getCredentials().getProviderCertificateDirectory()
                : null));
  }

  private LoadGenerator createGenerator(TaskClient client, ResourceScope scope) {
    ProviderControl control = scope.register(deployment.createProviderControl(share.index()));
    return scope.register(
        new LoadGenerator(
            scenario.workload().withSeedAndScale(getSeed(), 1.0 / share.count()),
            deployment.listProviders(share.index()),
            client,
            control,
            directory.getRecordDirectory(),
            share));
  }

  private long getSeed() {
    return scenario.workload().seed() + share.index();
  }
}
