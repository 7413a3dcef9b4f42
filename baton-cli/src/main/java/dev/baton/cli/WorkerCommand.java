package dev.baton.cli;

import dev.baton.protocol.plan.Plan;
import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.ClusterEndpoint;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.plan.PlanTask;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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

  @Override
  public Integer call() throws InterruptedException {
    CarrierThreads.limitCount(CORES_PER_CARRIER);

    BatonWorker worker = startWorker(connection.createEndpoint(), region);
    ShutdownHook.closeOnShutdown(worker);
    worker.awaitClose();
    return ExitCode.OK;
  }

  static BatonWorker startWorker(ClusterEndpoint endpoint, String region) {
    return BatonWorker.builder(endpoint, region)
        .registerTaskType(Plan.TASK_TYPE, PlanTask.VERSION, JsonPayload.class, new PlanTask())
        .start();
  }
}
