package dev.baton.harness.scenario;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.harness.cluster.ResourceSampler;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.load.LoadGenerator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** While the runner waits, checks processes, samples resources and prints progress each second. */
final class RunMonitor {
  private final TestCluster cluster;
  private final LoadGenerator load;
  private final ResourceSampler sampler;
  private final ProgressPrinter progress;
  private long nextTickNanos = System.nanoTime() + SECONDS.toNanos(1);

  RunMonitor(
      TestCluster cluster, LoadGenerator load, ResourceSampler sampler, ProgressPrinter progress) {
    this.cluster = cluster;
    this.load = load;
    this.sampler = sampler;
    this.progress = progress;
  }

  void waitUntil(long timeNanos) throws InterruptedException, ExecutionException {
    waitUntilDone(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, timeNanos - System.nanoTime(), NANOSECONDS));
  }

  <T> T waitUntilDone(Future<T> future) throws InterruptedException, ExecutionException {
    while (true) {
      try {
        return future.get(nextTickNanos - System.nanoTime(), NANOSECONDS);
      } catch (TimeoutException stillRunning) {
        nextTickNanos += SECONDS.toNanos(1);
        cluster.checkFreeSpace();
        cluster.checkProcesses();
        sampler.sampleCluster(cluster);
        progress.printProgress(load.getProgress());
      }
    }
  }
}
