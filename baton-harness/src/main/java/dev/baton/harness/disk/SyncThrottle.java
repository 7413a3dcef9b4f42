package dev.baton.harness.disk;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.baton.harness.system.HelperProcess;
import dev.baton.harness.system.Libc;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Delays the syncs of the processes that it starts. Their reads and writes go to the real disk
 * unchanged, so without limits it costs two context switches for each sync.
 */
public final class SyncThrottle implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  // A process inherits the seccomp filter of the thread that starts it.
  private final ExecutorService filteredThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("sync-filter").factory());
  private final HelperProcess helper;

  SyncThrottle() throws IOException {
    int listener = callOnFilteredThread(SyncFilter::installFilter);
    try {
      helper =
          new HelperProcess(
              SyncThrottleMain.class,
              List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx64m", "-Xmn16m"),
              List.of(Long.toString(ProcessHandle.current().pid()), Integer.toString(listener)));
    } finally {
      // If the helper exits, syncs then fail instead of blocking forever.
      Libc.close(listener);
    }
  }

  public void setLimits(DiskLimits limits) {
    helper.sendRequests(List.of(MAPPER.valueToTree(limits).toString()));
  }

  public long getDelayedSyncCount() {
    return Long.parseLong(helper.sendRequests(List.of(SyncThrottleMain.COUNT_REQUEST)).getFirst());
  }

  Process startProcess(ProcessBuilder builder) throws IOException {
    return callOnFilteredThread(builder::start);
  }

  @Override
  public void close() {
    helper.close();
    filteredThread.shutdown();
  }

  private <T> T callOnFilteredThread(Callable<T> action) throws IOException {
    try {
      return requireNonNull(Uninterruptibles.getUninterruptibly(filteredThread.submit(action)));
    } catch (ExecutionException failure) {
      throw new IOException(Throwables.getRootCause(failure).getMessage(), failure);
    }
  }
}
