package dev.baton.harness.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.disk.SyncFilter.Notification;
import dev.baton.harness.system.HelperProcess;
import dev.baton.harness.system.Libc;
import dev.baton.harness.system.ProcessStatus;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Resumes the syncs that a {@link SyncFilter} has suspended. It is separate from the load
 * generator, whose garbage collection pauses would look like slow syncs.
 *
 * <p>The arguments are the process that holds the listener and its descriptor there. A request is a
 * {@link DiskLimits} or {@link #COUNT_REQUEST}, and is answered with the number of syncs that have
 * been delayed.
 */
public final class SyncThrottleMain {
  static final String COUNT_REQUEST = "count";

  private final int listener;
  private final Set<Notification> waitingSyncs = new HashSet<>();
  private @Nullable DeviceQueue device;
  private long delayedSyncCount;

  private SyncThrottleMain(int listener) {
    this.listener = listener;
  }

  public static void main(String[] arguments) throws IOException {
    var throttle =
        new SyncThrottleMain(
            Libc.copyDescriptor(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1])));
    var reader = new ObjectMapper().readerFor(DiskLimits.class);
    Thread.ofPlatform().daemon().name("sync-throttle").start(throttle::serveSyncs);
    HelperProcess.serveRequests(
        "listening",
        request -> {
          if (!request.equals(COUNT_REQUEST)) {
            throttle.setLimits(reader.readValue(request));
          }
          return Long.toString(throttle.getDelayedSyncCount());
        });
  }

  /** New limits end the waits under the previous ones. */
  private synchronized void setLimits(DiskLimits limits) {
    device = limits.equals(DiskLimits.NONE) ? null : new DeviceQueue(limits);
    Set.copyOf(waitingSyncs).forEach(this::resumeIfWaiting);
  }

  private synchronized long getDelayedSyncCount() {
    return delayedSyncCount;
  }

  private void serveSyncs() {
    while (true) {
      handleSync(SyncFilter.awaitSync(listener));
    }
  }

  private synchronized void handleSync(Notification sync) {
    long delayNanos =
        device == null
            ? 0
            : device.submitSync(ProcessStatus.readWrittenBytes(sync.threadId()), System.nanoTime());
    if (delayNanos == 0) {
      SyncFilter.resumeSync(listener, sync);
      return;
    }
    delayedSyncCount++;
    waitingSyncs.add(sync);
    CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, Runnable::run)
        .execute(() -> resumeIfWaiting(sync));
  }

  private synchronized void resumeIfWaiting(Notification sync) {
    if (waitingSyncs.remove(sync)) {
      SyncFilter.resumeSync(listener, sync);
    }
  }
}
