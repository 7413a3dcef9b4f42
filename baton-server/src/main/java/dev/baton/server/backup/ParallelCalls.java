package dev.baton.server.backup;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking calls on several threads, with their checked exceptions. */
public final class ParallelCalls {
  @FunctionalInterface
  public interface Mapper<T, R> {
    R mapItem(T item) throws IOException, InterruptedException;
  }

  @FunctionalInterface
  public interface Action<T> {
    void processItem(T item) throws IOException, InterruptedException;
  }

  private ParallelCalls() {}

  /** Returns the results in order. No call is running when this returns or throws. */
  public static <T, R> List<R> mapItems(Collection<T> items, int threadCount, Mapper<T, R> mapper)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<R>> futures =
          items.stream().map(item -> executor.submit(() -> mapper.mapItem(item))).toList();
      try {
        var results = new ArrayList<R>();
        for (Future<R> future : futures) {
          results.add(future.get());
        }
        return results;
      } catch (ExecutionException e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(cause);
      } finally {
        futures.forEach(future -> future.cancel(/* mayInterruptIfRunning= */ false));
      }
    }
  }

  /** Like {@link #mapItems}, without results. */
  public static <T> void processItems(Collection<T> items, int threadCount, Action<T> action)
      throws IOException, InterruptedException {
    var _ =
        mapItems(
            items,
            threadCount,
            item -> {
              action.processItem(item);
              return item;
            });
  }
}
