package dev.baton.server;

import static java.util.Objects.requireNonNullElse;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.baton.core.Shard;
import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.SpareCapacity;
import dev.baton.core.port.MinimumCommitLatency;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.port.ShardSettings;
import dev.baton.core.port.TaskTracer;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.protocol.CallCounters;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Membership;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.replica.Journal;
import dev.baton.replica.JournalOptions;
import dev.baton.server.backup.BackupBackend;
import dev.baton.server.cluster.CapacityRecorder;
import dev.baton.server.cluster.ClusterDirectory;
import dev.baton.server.cluster.LeaderBalancer;
import dev.baton.server.cluster.NodeMonitor;
import dev.baton.server.cluster.NodeStatusExchange;
import dev.baton.server.cluster.PeerSampleExchange;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.config.TracingConfig;
import dev.baton.server.http.ApiBackend;
import dev.baton.server.http.HttpApi;
import dev.baton.server.load.LoadMonitor;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.LocalMembership;
import dev.baton.server.membership.MembershipClient;
import dev.baton.server.membership.MembershipGossip;
import dev.baton.server.membership.MoveCoordinator;
import dev.baton.server.membership.MoveExecutor;
import dev.baton.server.membership.Placement;
import dev.baton.server.membership.ReplicaReconciler;
import dev.baton.server.metrics.LeaderMetrics;
import dev.baton.server.metrics.LoadCollector;
import dev.baton.server.metrics.MetricsEndpoint;
import dev.baton.server.metrics.StateCollector;
import dev.baton.server.routing.ClusterRouter;
import dev.baton.server.security.ProviderCertificates;
import dev.baton.server.security.ServerSecurity;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ResourceUsage;
import dev.baton.server.shard.StorageMonitor;
import dev.baton.server.tracing.ServerTracer;
import dev.baton.server.tracing.SpanExport;
import dev.baton.server.tracing.StartTracer;
import dev.baton.server.worker.WorkerEndpoint;
import dev.baton.transport.NettyPeerTransport;
import dev.baton.transport.PeriodicTasks;
import dev.baton.transport.TransportConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server: creates and connects its components, and closes them in reverse order. */
public final class BatonServer implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(BatonServer.class);
  private static final Duration MEMBERSHIP_INTERVAL = Duration.ofMillis(200);
  private static final Duration SAMPLING_INTERVAL = Duration.ofMillis(500);
  private static final Duration LOAD_EXCHANGE_INTERVAL = Duration.ofMillis(150);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(4);

  private final ClusterConfig config;
  private final NodeConfig node;
  private final Closer resources;
  private final LocalMembership membership;
  private final NettyPeerTransport transport;
  private final AdmissionController admission = new AdmissionController();
  private final MinimumCommitLatency minimumCommitLatency = new MinimumCommitLatency();
  private final LocalShards shards;
  private final NodeStatusExchange exchange;
  private final PeerSampleExchange samples;
  private final ClusterRouter router;
  private final HttpEffectGateway gateway;
  private final LeaderMetrics leaderMetrics;
  private final @Nullable ServerTracer tracer;
  private final WorkerEndpoint workers;
  private final Journal journal;
  private final LoadMonitor loadMonitor;
  private final LeaderBalancer balancer;
  private final NodeMonitor monitor;
  private final ServerSecurity security;
  private final HttpApi api;
  private volatile Duration maxRequestTimeout = Duration.ZERO;

  /**
   * Starts a server, which listens when this returns and joins the cluster in the background.
   *
   * @throws IOException if the data directory or a port cannot be used
   */
  public static BatonServer start(ClusterConfig config, ServerOptions options) throws IOException {
    Closer resources = Closer.create();
    try {
      return new BatonServer(config, options, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  private BatonServer(ClusterConfig config, ServerOptions options, Closer resources)
      throws IOException {
    this.config = config;
    this.resources = resources;
    recordRequestTimeouts(config);
    node = config.getNode(options.nodeName());
    HostAndPort listenAddress = options.resolveListenAddress(node);
    membership =
        new LocalMembership(
            InitialMembership.createProposal(config.nodes(), config.shardCount()),
            config.findClusterId(),
            options.dataDirectory(),
            this::updateAddresses);
    security = new ServerSecurity(config, node.name());
    security.setProviderExpiries(ProviderCertificates.checkKeys(config));
    var metrics = new MetricsEndpoint(options.dataDirectory());
    resources.register(metrics::close);
    leaderMetrics = new LeaderMetrics(metrics.getRegistry());
    TracingConfig tracing = config.tracing();
    tracer =
        tracing == null
            ? null
            : resources
                .register(new SpanExport(tracing, config.clusterName(), node))
                .createTracer();

    transport =
        new NettyPeerTransport(
            new TransportConfig(
                config.clusterName(),
                config.shardCount(),
                node.name(),
                NodeAddresses.toPeerAddress(listenAddress),
                security.getPeerTls(),
                membership));
    resources.register(transport::close);
    shards = new LocalShards();
    resources.register(shards::close);
    exchange = new NodeStatusExchange(transport, System::nanoTime);
    samples =
        new PeerSampleExchange(
            node, membership::getPlacement, transport, System::nanoTime, InstantSource.system());
    var directory = new ClusterDirectory(node, membership::getPlacement, shards, exchange);
    router =
        new ClusterRouter(node.name(), shards, transport, directory, admission, System::nanoTime);
    var rateBudget = new RateBudgetChannel(transport, directory);
    gateway = new HttpEffectGateway(config.providers(), rateBudget);
    resources.register(gateway::close);
    workers = new WorkerEndpoint(node.name(), shards);
    resources.register(workers::close);

    journal = Journal.open(createJournalOptions(options), transport);
    resources.register(journal::close);
    journal.setBusyCondition(() -> !SpareCapacity.isAvailable(admission.getAllowance()));
    loadMonitor =
        new LoadMonitor(
            node.region(),
            shards,
            journal,
            leaderMetrics::getSentCallCount,
            gateway::getRoundTripsMillis);
    balancer =
        new LeaderBalancer(
            node.name(),
            membership::getPlacement,
            shards,
            exchange,
            loadMonitor::getLoad,
            transport::isRelayed);
    monitor =
        new NodeMonitor(
            journal,
            shards,
            directory,
            exchange,
            createStatusSupplier(),
            membership::findClusterConflict);
    metrics
        .getRegistry()
        .getPrometheusRegistry()
        .register(new StateCollector(monitor, gateway, shards, admission, security));
    metrics.getRegistry().getPrometheusRegistry().register(new LoadCollector(monitor));
    membership.loadFile(journal.getFounderId());
    var membershipClient = new MembershipClient(router, membership);
    transport.start();
    startPeriodicTasks(directory, Files.getFileStore(options.dataDirectory()));
    startMembershipTasks(
        membershipClient,
        new LocalShards.ReplicaDependencies(
            node.name(), journal, this::createShard, rateBudget.attachGateway(gateway)));

    api =
        new HttpApi(
            new ApiBackend(
                router,
                admission,
                monitor,
                membershipClient,
                new DataLossChannel(transport, membership, journal),
                new BackupBackend(
                    membership::getPlacement,
                    directory::listReachableReplicas,
                    journal.getBackupService()::sendRequest),
                gateway,
                requireNonNullElse(tracer, StartTracer.NONE),
                workers,
                metrics,
                metrics.getRegistry()),
            config,
            security);
    HttpListener listener = resources.register(new HttpListener(api));
    listener.startListening(listenAddress);
    loadMonitor.setHttpEventLoops(listener.listEventLoops());
    resources
        .register(new PeriodicTasks("load-monitor"))
        .scheduleTask(
            LoadMonitor.TICK_INTERVAL,
            () -> {
              loadMonitor.tick();
              admission.setPeerLoads(directory.listLeadingPeerLoads(), directory.getPeerCount());
              admission.setLinkDelayMillis(balancer.getLinkDelayMillis());
              admission.updateLoad(loadMonitor.getLoad(), System.nanoTime());
            });
    logger.info(
        "Started node={} region={} address={} listen_address={}",
        node.name(),
        node.region(),
        node.address(),
        listenAddress);
  }

  /** Adopts the certificates, tokens and providers of {@code newConfig}. This call blocks. */
  public void reloadConfig(ClusterConfig newConfig) {
    recordRequestTimeouts(newConfig);
    // Credentials come first, so that an unusable provider cannot prevent a revocation.
    try {
      security.loadCredentials(newConfig.security());
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "tokens were applied, but no certificate or provider: " + e.getMessage(), e);
    }
    api.reloadCertificate();
    try {
      var providerExpiries = ProviderCertificates.checkKeys(newConfig);
      gateway.reloadProviders(newConfig.providers());
      security.setProviderExpiries(providerExpiries);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "certificates and tokens were applied, but no provider: " + e.getMessage(), e);
    }
    api.setProviderNames(newConfig.providers().keySet());
  }

  /** Hands over this server's shards, and blocks until its open calls' results are saved. */
  public void drain() {
    new ServerDrain(monitor, shards, gateway, maxRequestTimeout).run();
  }

  /**
   * Drains and closes the server within the longest {@code request_timeout} plus 38 seconds.
   *
   * @throws TimeoutException if a component is blocked, for example by a stalled disk
   */
  public void drainAndClose() throws ExecutionException, InterruptedException, TimeoutException {
    var stop =
        new FutureTask<@Nullable Void>(
            () -> {
              try (resources) {
                drain();
              }
              return null;
            });
    Thread.ofPlatform().name("server-stop").daemon().start(stop);
    Duration timeout = maxRequestTimeout.plus(ServerDrain.TIMEOUT_MARGIN).plus(CLOSE_TIMEOUT);
    stop.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** A call can outlive the reload that shortens its timeout or removes its provider. */
  private synchronized void recordRequestTimeouts(ClusterConfig current) {
    for (var provider : current.providers().values()) {
      maxRequestTimeout = Comparators.max(maxRequestTimeout, provider.requestTimeout());
    }
  }

  /** Stops at once. Without a preceding {@link #drain}, open calls become unresolved. */
  @Override
  public void close() throws IOException {
    resources.close();
  }

  @VisibleForTesting
  LocalShards getShards() {
    return shards;
  }

  @VisibleForTesting
  Journal getJournal() {
    return journal;
  }

  // Each has its own thread, because most block. They must stop before the router's timeouts do.
  private void startMembershipTasks(
      MembershipClient client, LocalShards.ReplicaDependencies dependencies) {
    Map<String, Runnable> tasks =
        Map.of(
            "membership-gossip",
                new MembershipGossip(
                        node.name(),
                        membership,
                        client,
                        transport,
                        exchange::getStatus,
                        Lists.transform(config.nodes(), NodeConfig::name))
                    ::tick,
            "replica-reconciler",
                new ReplicaReconciler(node.region(), membership, client, shards, dependencies)
                    ::tick,
            "move-coordinator",
                new MoveCoordinator(
                        membership, client, shards, exchange::getStatus, samples::getEntryFormat)
                    ::tick,
            "move-executor", new MoveExecutor(node.name(), membership, client, shards)::tick);
    resources
        .register(new PeriodicTasks("capacity-recorder"))
        .scheduleTask(
            CapacityRecorder.TICK_INTERVAL,
            new CapacityRecorder(membership, client, shards, exchange)::tick);
    tasks.forEach(
        (name, task) ->
            resources.register(new PeriodicTasks(name)).scheduleTask(MEMBERSHIP_INTERVAL, task));
  }

  private void startPeriodicTasks(ClusterDirectory directory, FileStore fileStore) {
    PeriodicTasks controlTasks = resources.register(new PeriodicTasks("server-control"));
    controlTasks.scheduleTask(ClusterRouter.TICK_INTERVAL, router::tick);
    // In one task, so that each decision is published at once.
    controlTasks.scheduleTask(
        NodeMonitor.TICK_INTERVAL,
        () -> {
          PeriodicTasks.guardTask(balancer::tick).run();
          monitor.tick();
        });
    controlTasks.scheduleTask(PeerSampleExchange.TICK_INTERVAL, samples::tick);
    controlTasks.scheduleTask(MEMBERSHIP_INTERVAL, this::updateWorkerEndpoint);
    controlTasks.scheduleTask(
        PROBE_INTERVAL, () -> gateway.probeProviders(directory.listSuspectedProviders()));
    var storage = new StorageMonitor();
    // Has its own thread, because a failing disk can block it.
    resources
        .register(new PeriodicTasks("resource-usage"))
        .scheduleTask(
            SAMPLING_INTERVAL,
            () ->
                admission.setExhaustedStorage(
                    storage.findExhaustedStorage(
                        ResourceUsage.measureUsage(fileStore), shards.sumLiveHistoryBytes())));
  }

  private Shard createShard(int index, Executor shardExecutor, Executor readExecutor) {
    return new Shard(
        new ShardSettings(
            config.clusterName(),
            index,
            config.shardCount(),
            node.region(),
            config.retention(),
            config.idRetention()),
        new ShardEnvironment(
            System::nanoTime,
            InstantSource.system(),
            samples.createSampler(index),
            gateway,
            router,
            shardExecutor,
            readExecutor,
            minimumCommitLatency,
            leaderMetrics,
            requireNonNullElse(tracer, TaskTracer.NONE),
            admission::getAllowance));
  }

  private Supplier<NodeStatus> createStatusSupplier() {
    // Sampled, because every change of the status is sent to every server.
    Supplier<CallCounters> callCounters =
        Suppliers.memoizeWithExpiration(
            () -> leaderMetrics.buildCallCounters(gateway.getProviderStatuses()),
            SAMPLING_INTERVAL);
    Supplier<ServerLoad> load =
        Suppliers.memoizeWithExpiration(loadMonitor::getLoad, LOAD_EXCHANGE_INTERVAL);
    Supplier<String> overloadCause =
        Suppliers.memoizeWithExpiration(
            () -> admission.findLimitingCause(System.nanoTime()).orElse(""),
            LOAD_EXCHANGE_INTERVAL);
    return () ->
        balancer
            .addDecision(NodeStatus.newBuilder())
            .setLoad(load.get())
            .setOverloadCause(overloadCause.get())
            .setRelease(FormatVersions.RELEASE)
            .addAllWorkers(workers.listWorkers())
            .setWarmingUp(shards.isWarmingUpWorkers())
            .addAllUnreachableProviders(
                gateway.getUnreachableProviders().stream().sorted().toList())
            .addAllRespondingProviders(gateway.getRespondingProviders().stream().sorted().toList())
            .setRegion(node.region())
            .setAddress(node.address().toString())
            .setIncompleteReplicaCount(countIncompleteReplicas())
            .putAllCertificateExpiriesMillis(
                Maps.transformValues(security.getCertificateExpiries(), Instant::toEpochMilli))
            .setCallCounters(callCounters.get())
            .build();
  }

  private int countIncompleteReplicas() {
    Placement placement = membership.getPlacement();
    return (int)
        placement.listShards(node.name()).stream()
            .filter(shard -> placement.getReplicaNames(shard).contains(node.name()))
            .filter(shard -> !journal.hasCompleteCopy(shard))
            .count();
  }

  private JournalOptions createJournalOptions(ServerOptions options) {
    return new JournalOptions(
        config.clusterName(),
        node.name(),
        config.shardCount(),
        options.dataDirectory(),
        options.markerDirectory(),
        options.diskConfirmedCurrent(),
        config.snapshotIntervalBytes());
  }

  private void updateAddresses(Membership current) {
    var addresses = new NodeAddresses(config, current);
    transport.setPeers(addresses.listPeerAddresses());
  }

  private void updateWorkerEndpoint() {
    var addresses = new NodeAddresses(config, membership.getMembership());
    workers.setServerUrls(addresses.listServerUrls(exchange::findReportedAddress));
    workers.setRegionServerCount(membership.getPlacement().countActiveServers(node.region()));
  }
}
