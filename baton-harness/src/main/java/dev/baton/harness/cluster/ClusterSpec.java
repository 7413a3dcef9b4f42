package dev.baton.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.harness.workload.Settings.resolveValue;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import dev.baton.harness.client.ClientFailover;
import dev.baton.harness.disk.Disk;
import dev.baton.harness.network.Topology;
import dev.baton.harness.workload.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code cluster} section of a scenario.
 *
 * @param spareHosts hosts that run but are not members at first, each with the region as which it
 *     will be added
 * @param coresPerRegion the cores to which each region is pinned, if the machine has enough
 * @param pinHosts whether each host gets an equal share of its region's cores
 * @param shiftableClocks whether processes run with the agent that clock faults need
 * @param secure whether the servers require TLS and tokens, and the providers TLS
 * @param typedTasks whether the workload runs as typed SDK task code instead of {@code plan} tasks
 * @param derivedRequests whether the task code builds its requests, which the input otherwise holds
 * @param clientFailover how clients move on from a server that does not answer
 * @param initialDataDirectory the files with which each server's data directory starts
 * @param serverConfig further top-level keys of the servers' configuration file
 * @param providerConfig further keys for every provider in that file
 */
public record ClusterSpec(
    Integer serversPerRegion,
    Map<String, String> spareHosts,
    Integer workersPerServer,
    Integer coresPerRegion,
    boolean pinHosts,
    Disk.Kind disk,
    boolean shiftableClocks,
    boolean secure,
    boolean typedTasks,
    boolean derivedRequests,
    ClientFailover clientFailover,
    Duration retention,
    @Nullable String initialDataDirectory,
    Map<String, Object> serverConfig,
    Map<String, Object> providerConfig,
    List<String> serverJavaOptions,
    List<String> workerJavaOptions) {

  public ClusterSpec {
    serversPerRegion =
        resolveValue(
            "servers_per_region",
            serversPerRegion,
            1,
            Range.closed(1, Topology.MAX_HOSTS_PER_REGION));
    workersPerServer =
        resolveValue("workers_per_server", workersPerServer, 1, Range.closed(1, 100));
    coresPerRegion = resolveValue("cores_per_region", coresPerRegion, 4, Range.closed(1, 1024));
    checkArgument(
        !pinHosts || coresPerRegion % serversPerRegion == 0,
        "pin_hosts needs cores_per_region=%s to be a multiple of servers_per_region=%s",
        coresPerRegion,
        serversPerRegion);
    checkArgument(typedTasks || !derivedRequests, "derived_requests needs typed_tasks: true");
    clientFailover = requireNonNullElse(clientFailover, ClientFailover.NEXT_REGION);
    spareHosts = requireNonNullElse(spareHosts, Map.of());
    disk = requireNonNullElse(disk, Disk.Kind.PLAIN);
    retention =
        resolveValue("retention", retention, Duration.ofHours(24), Settings.POSITIVE_DURATION);
    serverConfig = requireNonNullElse(serverConfig, Map.of());
    providerConfig = requireNonNullElse(providerConfig, Map.of());
    serverJavaOptions = requireNonNullElse(serverJavaOptions, List.of());
    workerJavaOptions = requireNonNullElse(workerJavaOptions, List.of());
  }
}
