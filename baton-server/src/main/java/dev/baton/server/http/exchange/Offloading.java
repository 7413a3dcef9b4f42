package dev.baton.server.http.exchange;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.function.Supplier;

/** Keeps large documents off the event loops, which also carry the workers' heartbeats. */
public final class Offloading {
  private static final int MAX_INLINE_BYTES = 256 << 10;

  private Offloading() {}

  /** Runs {@code work}, whose cost is proportional to {@code byteCount}. */
  public static <T> Future<T> processBytes(int byteCount, Supplier<T> work) {
    return byteCount <= MAX_INLINE_BYTES
        ? Future.succeededFuture(work).map(Supplier::get)
        : Vertx.currentContext().executeBlocking(work::get, false);
  }
}
