package dev.baton.server.http;

import static com.google.common.collect.Sets.immutableEnumSet;
import static dev.baton.core.admission.WorkClass.CONTROL;
import static dev.baton.core.admission.WorkClass.READ;
import static dev.baton.core.admission.WorkClass.SIGNAL;
import static dev.baton.core.admission.WorkClass.START;
import static dev.baton.protocol.TaskAction.TASK_ACTION_CANCEL;
import static dev.baton.protocol.TaskAction.TASK_ACTION_RELEASE;
import static dev.baton.protocol.TaskAction.TASK_ACTION_RETRY;
import static dev.baton.protocol.TaskAction.TASK_ACTION_TERMINATE;
import static dev.baton.server.config.Role.BACKUP;
import static dev.baton.server.config.Role.CLIENT;
import static dev.baton.server.config.Role.METRICS;
import static dev.baton.server.config.Role.OBSERVER;
import static dev.baton.server.config.Role.OPERATOR;
import static dev.baton.server.config.Role.VIEWER;
import static dev.baton.server.config.Role.WEBHOOK;
import static dev.baton.server.config.Role.WORKER;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import com.google.common.base.Joiner;
import dev.baton.core.admission.WorkClass;
import dev.baton.server.config.Role;
import dev.baton.server.http.endpoint.BackupEndpoints;
import dev.baton.server.http.endpoint.BulkTaskEndpoints;
import dev.baton.server.http.endpoint.ClusterEndpoints;
import dev.baton.server.http.endpoint.DataLossEndpoints;
import dev.baton.server.http.endpoint.EffectEndpoints;
import dev.baton.server.http.endpoint.MembershipEndpoints;
import dev.baton.server.http.endpoint.ProviderEndpoints;
import dev.baton.server.http.endpoint.ResendEndpoints;
import dev.baton.server.http.endpoint.ScheduleCommandEndpoints;
import dev.baton.server.http.endpoint.TaskCommandEndpoints;
import dev.baton.server.http.endpoint.TokenEndpoint;
import dev.baton.server.http.endpoint.UpdateEndpoint;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.RequestPipeline;
import dev.baton.server.http.exchange.RequestPipeline.Endpoint;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Every route of the HTTP port, with the roles that may use it. */
final class RouteTable {
  private static final Set<Role> TASK_WRITERS = immutableEnumSet(CLIENT, OPERATOR);
  private static final Set<Role> TASK_READERS =
      immutableEnumSet(CLIENT, OBSERVER, VIEWER, OPERATOR);
  private static final Set<Role> PAYLOAD_READERS = immutableEnumSet(CLIENT, VIEWER, OPERATOR);
  private static final Set<Role> CLUSTER_READERS = immutableEnumSet(OBSERVER, VIEWER, OPERATOR);
  private static final Set<Role> METRICS_READERS =
      immutableEnumSet(METRICS, OBSERVER, VIEWER, OPERATOR);
  private static final Set<Role> OUTCOME_WRITERS = immutableEnumSet(WEBHOOK, OPERATOR);
  private static final Set<Role> BACKUP_READERS = immutableEnumSet(BACKUP, OPERATOR);
  private static final Set<Role> OPERATORS = immutableEnumSet(OPERATOR);
  private static final Set<Role> WORKERS = immutableEnumSet(WORKER);

  private final RequestPipeline pipeline;
  private final ReadEndpoints fullReads;
  private final ReadEndpoints redactedReads;

  /** Paths are tried in insertion order, so the busiest are added first. */
  private final Map<String, Map<HttpMethod, Handler<RoutingContext>>> handlersByPath =
      new LinkedHashMap<>();

  RouteTable(RequestPipeline pipeline, ReadEndpoints fullReads, ReadEndpoints redactedReads) {
    this.fullReads = fullReads;
    this.redactedReads = redactedReads;
    this.pipeline = pipeline;
  }

  void addTaskRoutes(TaskCommandEndpoints commands, UpdateEndpoint updates) {
    addHandler(
        PUT, "/v1/tasks/:id", pipeline.createHandler(TASK_WRITERS, START, commands::startTask));
    addRead("/v1/tasks/:id", TASK_READERS, reads -> reads.tasks()::getStatus);
    var signalHandler = pipeline.createHandler(TASK_WRITERS, SIGNAL, commands::signalTask);
    addHandler(PUT, "/v1/tasks/:id/signals/:name", signalHandler);
    addHandler(PUT, "/v1/tasks/:id/signals/:name/:signal_id", signalHandler);
    addHandler(
        PUT,
        "/v1/tasks/:id/updates/:name/:update_id",
        pipeline.createHandler(TASK_WRITERS, SIGNAL, updates::updateTask));
    addEndpoint(POST, "/v1/tasks/:id/cancel", TASK_WRITERS, commands::cancelTask);
    addEndpoint(POST, "/v1/tasks/:id/retry", OPERATORS, commands::retryTask);
    addEndpoint(POST, "/v1/tasks/:id/terminate", OPERATORS, commands::terminateTask);
    addEndpoint(POST, "/v1/tasks/:id/reset", OPERATORS, commands::resetTask);
    addEndpoint(POST, "/v1/tasks/:id/release", OPERATORS, commands::releaseTask);
    addEndpoint(
        POST, "/v1/tasks/:id/compensations/:step_name/skip", OPERATORS, commands::skipCompensation);
    addEndpoint(POST, "/v1/tasks/:id/delete-payloads", OPERATORS, commands::deletePayloads);
    addRead("/v1/tasks/:id/events", TASK_READERS, reads -> reads.tasks()::streamEvents);
    addRead("/v1/tasks/:id/history", PAYLOAD_READERS, reads -> reads.tasks()::exportHistory);
    addRead("/v1/tasks", TASK_READERS, reads -> reads.tasks()::listTasks);
  }

  void addScheduleRoutes(ScheduleCommandEndpoints commands) {
    addHandler(
        PUT,
        "/v1/schedules/:id",
        pipeline.createHandler(TASK_WRITERS, START, commands::putSchedule));
    addRead("/v1/schedules/:id", TASK_READERS, reads -> reads.schedules()::getSchedule);
    addEndpoint(HttpMethod.DELETE, "/v1/schedules/:id", TASK_WRITERS, commands::deleteSchedule);
    addRead("/v1/schedules", TASK_READERS, reads -> reads.schedules()::listSchedules);
  }

  void addBulkRoutes(BulkTaskEndpoints bulk) {
    addEndpoint(
        POST, "/v1/bulk/retry", OPERATORS, request -> bulk.runAction(TASK_ACTION_RETRY, request));
    addEndpoint(
        POST, "/v1/bulk/cancel", OPERATORS, request -> bulk.runAction(TASK_ACTION_CANCEL, request));
    addEndpoint(
        POST,
        "/v1/bulk/terminate",
        OPERATORS,
        request -> bulk.runAction(TASK_ACTION_TERMINATE, request));
    addEndpoint(
        POST,
        "/v1/bulk/release",
        OPERATORS,
        request -> bulk.runAction(TASK_ACTION_RELEASE, request));
  }

  void addEffectRoutes(EffectEndpoints effects, ResendEndpoints resends) {
    addRead("/v1/effects", CLUSTER_READERS, reads -> reads.effects()::listEffects);
    addEndpoint(POST, "/v1/effects/outcomes", OPERATORS, effects::resolveEffects);
    addEndpoint(POST, "/v1/effects/resends", OPERATORS, resends::resendEffects);
    addRead("/v1/effects/:effect_key", CLUSTER_READERS, reads -> reads.effects()::getEffect);
    addEndpoint(PUT, "/v1/effects/:effect_key/outcome", OUTCOME_WRITERS, effects::resolveEffect);
    addEndpoint(POST, "/v1/effects/:effect_key/resend", OPERATORS, resends::resendEffect);
    addEndpoint(
        POST, "/v1/effects/:effect_key/acknowledge", OPERATORS, effects::acknowledgeConflict);
  }

  void addProviderRoutes(ProviderEndpoints providers) {
    addRead("/v1/providers", CLUSTER_READERS, reads -> _ -> reads.providers().listProviders());
    addEndpoint(POST, "/v1/providers/:name/pause", OPERATORS, providers::pauseProvider);
    addEndpoint(POST, "/v1/providers/:name/resume", OPERATORS, providers::resumeProvider);
  }

  void addMembershipRoutes(MembershipEndpoints nodes) {
    addEndpoint(PUT, "/v1/cluster/nodes/:name", OPERATORS, nodes::addNode);
    addEndpoint(POST, "/v1/cluster/nodes/:name/drain", OPERATORS, nodes::drainNode);
    addEndpoint(POST, "/v1/cluster/nodes/:name/remove", OPERATORS, nodes::removeNode);
    addEndpoint(POST, "/v1/cluster/regions/:name/evacuate", OPERATORS, nodes::evacuateLeaders);
    addEndpoint(POST, "/v1/cluster/regions/:name/restore", OPERATORS, nodes::restoreLeaders);
  }

  void addDataLossRoutes(DataLossEndpoints losses) {
    addEndpoint(POST, "/v1/cluster/accept-data-loss", OPERATORS, losses::acceptDataLoss);
    addEndpoint(POST, "/v1/cluster/confirm-disks", OPERATORS, losses::confirmDisks);
  }

  void addBackupRoutes(BackupEndpoints backups) {
    String checkpointPath = "/v1/backup/nodes/:node/shards/:shard/checkpoints/:checkpoint_id";
    addEndpoint(GET, "/v1/backup", BACKUP_READERS, _ -> backups.getSources());
    addEndpoint(POST, "/v1/backup/pause-messages", BACKUP_READERS, backups::pauseMessages);
    addEndpoint(POST, "/v1/backup/resume-messages", BACKUP_READERS, _ -> backups.resumeMessages());
    addEndpoint(PUT, checkpointPath, BACKUP_READERS, backups::openCheckpoint);
    addEndpoint(POST, checkpointPath + "/renew", BACKUP_READERS, backups::renewCheckpoint);
    addEndpoint(POST, checkpointPath + "/close", BACKUP_READERS, backups::closeCheckpoint);
    addHandler(
        GET,
        checkpointPath + "/files/:file_id",
        pipeline.createHandler(BACKUP_READERS, READ, backups::readFile));
  }

  void addServerRoutes(ClusterEndpoints cluster, ApiBackend backend) {
    addEndpoint(GET, "/v1/cluster", CLUSTER_READERS, _ -> cluster.getCluster());
    addEndpoint(GET, "/v1/token", Set.of(Role.values()), TokenEndpoint::getToken);
    addHandler(GET, "/v1/worker", pipeline.protectSession(WORKERS, backend.workerHandler()));
    addHandler(GET, "/metrics", pipeline.protectHandler(METRICS_READERS, backend.metricsHandler()));
    addHandler(GET, "/healthz", pipeline.createPublicHandler(cluster::getHealth));
    addHandler(GET, "/readyz", pipeline.createPublicHandler(cluster::getReadiness));
  }

  void addStaticFile(String path, ApiResponse.Complete file) {
    Handler<RoutingContext> handler = pipeline.createPublicHandler(() -> file);
    addHandler(
        GET,
        path,
        context -> {
          context
              .response()
              .putHeader("Content-Security-Policy", StaticFiles.CONTENT_SECURITY_POLICY);
          handler.handle(context);
        });
  }

  Router createRouter(Vertx vertx) {
    Router router = Router.router(vertx);
    // Normalization would decode and then remove an ID such as "%2E%2E".
    handlersByPath.forEach(
        (path, handlers) ->
            router
                .route(path)
                .useNormalizedPath(false)
                .handler(context -> dispatchMethod(context, handlers)));
    router.route().handler(RouteTable::rejectPath).failureHandler(pipeline::handleFailure);
    return router;
  }

  /** A principal that may not read payloads gets the endpoint that never receives any. */
  private void addRead(String path, Set<Role> roles, Function<ReadEndpoints, Endpoint> selector) {
    Endpoint full = selector.apply(fullReads);
    Endpoint redacted = selector.apply(redactedReads);
    // Operators must see and resolve effects during an overload too.
    WorkClass workClass = roles.contains(CLIENT) ? READ : CONTROL;
    addHandler(
        GET,
        path,
        pipeline.createHandler(
            roles,
            workClass,
            request ->
                (request.getPrincipal().mayReadPayloads() ? full : redacted)
                    .serveRequest(request)));
  }

  private void addEndpoint(HttpMethod method, String path, Set<Role> roles, Endpoint endpoint) {
    addHandler(method, path, pipeline.createHandler(roles, CONTROL, endpoint));
  }

  private void addHandler(HttpMethod method, String path, Handler<RoutingContext> handler) {
    handlersByPath.computeIfAbsent(path, _ -> new LinkedHashMap<>()).put(method, handler);
  }

  private static void dispatchMethod(
      RoutingContext context, Map<HttpMethod, Handler<RoutingContext>> handlers) {
    // The router ignores a trailing slash, so an empty ID would select the parent's route.
    if (context.request().path().startsWith("/v1/") && context.request().path().endsWith("/")) {
      rejectPath(context);
    }
    HttpMethod method = context.request().method();
    Handler<RoutingContext> handler = handlers.get(method);
    if (handler == null) {
      String allowedMethods = Joiner.on(", ").join(handlers.keySet());
      context.response().putHeader(HttpHeaders.ALLOW, allowedMethods);
      throw new ApiException(
          ErrorCode.METHOD_NOT_ALLOWED,
          "method=%s is not allowed for this path, expected %s".formatted(method, allowedMethods));
    }
    handler.handle(context);
  }

  private static void rejectPath(RoutingContext context) {
    throw new ApiException(
        ErrorCode.NOT_FOUND,
        "There is no path=%s. /openapi.json lists the paths.".formatted(context.request().path()));
  }
}
