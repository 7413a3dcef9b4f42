package dev.baton.server.http;

import dev.baton.server.config.ClusterConfig;
import dev.baton.server.http.endpoint.BackupEndpoints;
import dev.baton.server.http.endpoint.BulkTaskEndpoints;
import dev.baton.server.http.endpoint.ClusterEndpoints;
import dev.baton.server.http.endpoint.DataLossEndpoints;
import dev.baton.server.http.endpoint.MembershipEndpoints;
import dev.baton.server.http.endpoint.ResendEndpoints;
import dev.baton.server.http.endpoint.ScheduleCommandEndpoints;
import dev.baton.server.http.endpoint.ShardClient;
import dev.baton.server.http.endpoint.TaskCommandEndpoints;
import dev.baton.server.http.endpoint.TaskWaits;
import dev.baton.server.http.endpoint.UpdateEndpoint;
import dev.baton.server.http.exchange.AccessControl;
import dev.baton.server.http.exchange.ConnectionGuard;
import dev.baton.server.http.exchange.ErrorCounters;
import dev.baton.server.http.exchange.FlushBatcher;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.http.exchange.RequestAdmission;
import dev.baton.server.http.exchange.RequestPipeline;
import dev.baton.server.http.exchange.UpgradeFilter;
import dev.baton.server.http.exchange.WriteFailureFilter;
import dev.baton.server.security.RedactingRouter;
import dev.baton.server.security.ServerSecurity;
import io.netty.channel.Channel;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.ServerSSLOptions;
import io.vertx.ext.web.Router;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API of one process. The servers of its event loops share its limits. */
public final class HttpApi {
  private static final Logger logger = LoggerFactory.getLogger(HttpApi.class);
  private static final int MAX_REQUEST_HEAD_BYTES = 32 << 10;

  /** Bounds the unread bodies behind which a request waits, also for its refusal. */
  private static final int HTTP2_WINDOW_BYTES = 512 << 10;

  /** During a takeover, a client may time out all requests of a connection at once. */
  private static final int MAX_STREAM_RESETS_PER_SECOND =
      4 * ConnectionGuard.MAX_REQUESTS_PER_CONNECTION;

  private final HttpLimits limits;
  private final ServerSecurity security;
  private final ConnectionGuard connections;
  private final RequestPipeline pipeline;
  private final RouteTable routes;
  private final Map<HttpServer, ServerSSLOptions> tlsServers = new ConcurrentHashMap<>();
  private volatile Set<String> providerNames;

  public HttpApi(ApiBackend backend, ClusterConfig config, ServerSecurity security) {
    this(backend, config, security, HttpLimits.DEFAULT);
  }

  HttpApi(ApiBackend backend, ClusterConfig config, ServerSecurity security, HttpLimits limits) {
    this.limits = limits;
    this.security = security;
    providerNames = config.providers().keySet();
    connections = new ConnectionGuard(limits);
    pipeline =
        new RequestPipeline(
            new AccessControl(security, config),
            connections,
            new RequestAdmission(backend.admission(), backend.monitor(), config.shardCount()),
            limits,
            new ErrorCounters(backend.meterRegistry()));

    var shards = new ShardClient(backend.router(), config.shardCount());
    var redactedShards =
        new ShardClient(new RedactingRouter(backend.router()), config.shardCount());
    var waits = new TaskWaits(backend.router(), config.shardCount(), limits);
    var reads = ReadEndpoints.createEndpoints(shards, waits, () -> providerNames);
    routes =
        new RouteTable(
            pipeline,
            reads,
            ReadEndpoints.createEndpoints(redactedShards, waits, () -> providerNames));
    routes.addTaskRoutes(
        new TaskCommandEndpoints(shards, backend.gateway(), backend.startTracer()),
        new UpdateEndpoint(shards, waits));
    routes.addScheduleRoutes(new ScheduleCommandEndpoints(shards, backend.gateway()));
    routes.addBulkRoutes(new BulkTaskEndpoints(shards));
    routes.addEffectRoutes(reads.effects(), new ResendEndpoints(shards));
    routes.addProviderRoutes(reads.providers());
    routes.addMembershipRoutes(new MembershipEndpoints(backend.membership()));
    routes.addDataLossRoutes(new DataLossEndpoints(shards, backend.lossAcceptor()));
    routes.addBackupRoutes(new BackupEndpoints(config.clusterName(), shards, backend.backup()));
    routes.addServerRoutes(new ClusterEndpoints(config.clusterName(), backend.monitor()), backend);
    StaticFiles.loadFiles().forEach(routes::addStaticFile);
  }

  /** Must be called on the event loop of each accepted channel, before Vert.x configures it. */
  public void initializeChannel(Channel channel) {
    connections.registerChannel(channel);
    if (!security.isSecure()) {
      channel.pipeline().addLast(new UpgradeFilter());
    }
  }

  /** Returns a server that is ready to listen, with TLS and limits added to {@code baseOptions}. */
  public HttpServer createServer(Vertx vertx, HttpServerOptions baseOptions) {
    var options =
        new HttpServerOptions(baseOptions)
            .setMaxInitialLineLength(MAX_REQUEST_HEAD_BYTES)
            .setMaxHeaderSize(MAX_REQUEST_HEAD_BYTES)
            .setUseSemicolonAsQueryParamDelimiter(false)
            // ConnectionGuard times a plaintext connection only from its first request.
            .setIdleTimeout(Math.toIntExact(limits.idleTimeout().toMillis()))
            .setIdleTimeoutUnit(TimeUnit.MILLISECONDS)
            .setHttp2RstFloodMaxRstFramePerWindow(MAX_STREAM_RESETS_PER_SECOND)
            .setHttp2RstFloodWindowDuration(1)
            .setHttp2RstFloodWindowDurationTimeUnit(TimeUnit.SECONDS)
            .setHttp2ConnectionWindowSize(HTTP2_WINDOW_BYTES);
    options
        .getInitialSettings()
        .setMaxConcurrentStreams(ConnectionGuard.MAX_REQUESTS_PER_CONNECTION)
        .setMaxHeaderListSize(MAX_REQUEST_HEAD_BYTES)
        .setInitialWindowSize(HTTP2_WINDOW_BYTES);
    if (security.isSecure()) {
      options.setSsl(true).setUseAlpn(true).setKeyCertOptions(security.getHttpKeyCertificate());
    }
    Router router = routes.createRouter(vertx);
    HttpServer server =
        vertx
            .createHttpServer(options)
            .connectionHandler(this::acceptConnection)
            .exceptionHandler(failure -> logger.debug("HTTP connection failed", failure))
            .invalidRequestHandler(pipeline::rejectMalformedRequest)
            .requestHandler(request -> pipeline.admitRequest(request, router));
    if (security.isSecure()) {
      tlsServers.put(server, options.getSslOptions());
    }
    return server;
  }

  private void acceptConnection(HttpConnection connection) {
    connections.registerConnection(connection);
    if (connection.protocolVersion() == HttpVersion.HTTP_2) {
      FlushBatcher.installHandler(connection);
      WriteFailureFilter.installHandler(connection);
    }
  }

  public void setProviderNames(Set<String> providerNames) {
    this.providerNames = providerNames;
  }

  /** Uses the current certificate for new connections. This call blocks. */
  public void reloadCertificate() {
    tlsServers.forEach(
        (server, options) ->
            server
                .updateSSLOptions(
                    options.copy().setKeyCertOptions(security.getHttpKeyCertificate()), true)
                .await());
  }
}
