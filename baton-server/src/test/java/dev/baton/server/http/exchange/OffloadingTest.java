package dev.baton.server.http.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OffloadingTest {
  /** What the validation of one 2 MiB plan can allocate. */
  private static final long MAX_EXPANDED_BYTES = 200 << 20;

  @Test
  void processesNoMoreLargeDocumentsAtOnceThanTheHeapAndTheCoresAllow() {
    Vertx vertx = Vertx.vertx();
    try {
      Promise<List<Thread>> threads = Promise.promise();
      vertx.runOnContext(
          _ ->
              Future.all(
                      Stream.generate(() -> Offloading.processBody(1 << 20, Thread::currentThread))
                          .limit(40)
                          .toList())
                  .map(results -> results.<Thread>list())
                  .onComplete(threads));

      assertThat((long) Set.copyOf(threads.future().await()).size())
          .isLessThanOrEqualTo(Runtime.getRuntime().availableProcessors())
          .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / MAX_EXPANDED_BYTES);
    } finally {
      vertx.close().await();
    }
  }
}
