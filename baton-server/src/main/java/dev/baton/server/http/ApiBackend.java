package dev.baton.server.http;

import dev.baton.core.admission.AdmissionController;
import dev.baton.core.port.EffectGateway;
import dev.baton.server.backup.BackupBackend;
import dev.baton.server.cluster.ClusterMonitor;
import dev.baton.server.cluster.LossAcceptor;
import dev.baton.server.membership.MembershipUpdater;
import dev.baton.server.routing.ShardRouter;
import dev.baton.server.tracing.StartTracer;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;

/**
 * The parts of a server that the HTTP API calls.
 *
 * @param workerHandler upgrades an authorized request to a worker session
 */
public record ApiBackend(
    ShardRouter router,
    AdmissionController admission,
    ClusterMonitor monitor,
    MembershipUpdater membership,
    LossAcceptor lossAcceptor,
    BackupBackend backup,
    EffectGateway gateway,
    StartTracer startTracer,
    Handler<RoutingContext> workerHandler,
    Handler<RoutingContext> metricsHandler,
    MeterRegistry meterRegistry) {}
