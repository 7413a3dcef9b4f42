package dev.baton.cli;

import com.google.common.net.HostAndPort;
import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.plan.PlanTask;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "worker",
    description = "Runs a worker for the built-in plan task type. SIGTERM drains it.")
final class WorkerCommand implements Callable<Integer> {
  private static final int CORES_PER_CARRIER = 3;

  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--region",
      required = true,
      paramLabel = "NAME",
      description = "The region in which this worker runs.")
  private String region;

  @Option(
      names = "--metrics-address",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Serves Prometheus metrics at /metrics, without TLS or a token.")
  private @Nullable HostAndPort metricsAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CarrierThreads.limitCount(CORES_PER_CARRIER);

    ClusterEndpoint endpoint = connection.createEndpoint();
    // Listens first, so that a worker whose port is in use receives no task.
    try (var metricsServer =
        metricsAddress == null ? null : new WorkerMetricsServer(metricsAddress)) {
      BatonWorker worker = startWorker(endpoint, region);
      ShutdownHook.closeOnShutdown(worker);
      if (metricsServer != null) {
        metricsServer.registerMetrics(worker.getMetrics());
      }
      worker.awaitClose();
    }
    return ExitCode.OK;
  }

  static BatonWorker startWorker(ClusterEndpoint endpoint, String region) {
    return BatonWorker.builder(endpoint, region)
        .registerTaskType(Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask())
        .start();
  }

  static final class AddressConverter implements ITypeConverter<HostAndPort> {
    @Override
    public HostAndPort convert(String text) {
      HostAndPort address = HostAndPort.fromString(text);
      if (!address.hasPort() || address.getHost().isEmpty()) {
        throw new TypeConversionException("'%s' must be HOST:PORT".formatted(text));
      }
      return address;
    }
  }
}
