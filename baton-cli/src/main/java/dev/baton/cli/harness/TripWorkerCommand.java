package dev.baton.cli.harness;

import dev.baton.cli.ConnectionOptions;
import dev.baton.harness.worker.TripTask;
import dev.baton.sdk.BatonWorker;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The worker that a scenario with {@code cluster.typed_tasks} starts. */
@Command(name = "trip-worker", hidden = true)
public final class TripWorkerCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(names = "--region", required = true)
  private String region;

  @Override
  public Integer call() throws InterruptedException {
    BatonWorker.builder(connection.createEndpoint(), region)
        .registerTaskType(TripTask.TASK_TYPE, 1, TripTask.Trip.class, new TripTask())
        .setDedicatedJvm(true)
        .start()
        .runUntilShutdown();
    return ExitCode.OK;
  }
}
