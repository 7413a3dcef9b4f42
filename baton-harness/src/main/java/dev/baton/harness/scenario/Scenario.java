package dev.baton.harness.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.harness.workload.Settings.createDefaults;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import dev.baton.harness.check.Expectations;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.fault.RandomFaults;
import dev.baton.harness.fault.ScheduledFault;
import dev.baton.harness.network.NamespaceNetwork;
import dev.baton.harness.network.NetworkSpec;
import dev.baton.harness.network.Topology;
import dev.baton.harness.workload.CompositionSettings;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.WorkloadSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A scenario file. {@code docs/fault-testing.md} describes each key.
 *
 * @param warmUp the time under load between the preload and the measured {@code duration}
 * @param drainTimeout how long tasks may take to finish after the last start
 */
public record Scenario(
    Duration warmUp,
    Duration duration,
    Duration drainTimeout,
    ClusterSpec cluster,
    NetworkSpec network,
    WorkloadSettings workload,
    @Nullable CompositionSettings composition,
    List<ProviderSettings> providers,
    List<ScheduledFault> faults,
    @Nullable RandomFaults randomFaults,
    Expectations expect) {

  public Scenario {
    checkArgument(
        duration != null && duration.isPositive(), "duration is required and must be positive");
    checkArgument(workload != null, "workload is required");
    warmUp = requireNonNullElse(warmUp, Duration.ofSeconds(10));
    drainTimeout = requireNonNullElse(drainTimeout, Duration.ofMinutes(2));
    cluster = requireNonNullElseGet(cluster, () -> createDefaults(ClusterSpec.class));
    network = requireNonNullElseGet(network, () -> createDefaults(NetworkSpec.class));
    providers = requireNonNullElseGet(providers, ProviderSettings::createZimloProviders);
    faults = requireNonNullElse(faults, List.of());
    expect = requireNonNullElse(expect, Expectations.NONE);

    checkArgument(
        workload.regionShares().size() == Topology.REGIONS.size(),
        "workload.region_shares=%s, expected one share for each of %s",
        workload.regionShares(),
        Topology.REGIONS);
    List<String> providerNames = providers.stream().map(ProviderSettings::name).toList();
    checkArgument(
        !providers.isEmpty()
            && providers.size() <= Topology.MAX_PROVIDER_COUNT
            && Set.copyOf(providerNames).size() == providers.size(),
        "providers=%s, expected 1 to %s distinct names",
        providerNames,
        Topology.MAX_PROVIDER_COUNT);
    for (ScheduledFault fault : faults) {
      fault.checkScenario(cluster, providerNames, duration);
    }
    if (composition != null) {
      composition.checkProvider(providers);
    }
    if (randomFaults != null) {
      for (ScheduledFault choice : randomFaults.choices()) {
        choice.checkScenario(cluster, providerNames, duration);
      }
    }
  }

  /** Lists the written faults and those drawn from the seed. */
  List<ScheduledFault> listAllFaults() {
    var allFaults = new ArrayList<>(faults);
    if (randomFaults != null) {
      allFaults.addAll(randomFaults.drawFaults(workload.seed(), duration));
    }
    return allFaults;
  }

  /** Returns whether the scenario would lose its meaning on loopback. */
  boolean needsNamespaces() {
    return cluster.disk() != Disk.Kind.PLAIN
        || network.jitter().isPositive()
        || network.lossPercent() > 0
        || listAllFaults().stream().anyMatch(fault -> fault.inject().needsNamespaces());
  }

  List<Path> listSandboxDevices() {
    return cluster.disk() == Disk.Kind.VOLATILE
        ? List.of(NamespaceNetwork.TUN_DEVICE, Disk.FUSE_DEVICE)
        : List.of(NamespaceNetwork.TUN_DEVICE);
  }

  /** Scales the rates and caps by {@code loadFactor}, and the schedule to {@code newDuration}. */
  Scenario withScale(long seed, double loadFactor, Duration newDuration) {
    double timeFactor = (double) newDuration.toMillis() / (double) duration.toMillis();
    return new Scenario(
        warmUp,
        newDuration,
        drainTimeout,
        cluster,
        network,
        workload.withSeedAndScale(seed, loadFactor),
        composition == null ? null : composition.withScale(loadFactor),
        providers.stream().map(provider -> provider.withScale(loadFactor)).toList(),
        faults.stream().map(fault -> fault.withTimeScale(timeFactor)).toList(),
        randomFaults,
        expect.withScale(loadFactor));
  }
}
