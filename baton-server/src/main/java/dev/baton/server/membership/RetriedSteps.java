package dev.baton.server.membership;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for steps that a periodic task repeats until they succeed. */
final class RetriedSteps {
  private static final Logger logger = LoggerFactory.getLogger(RetriedSteps.class);

  private RetriedSteps() {}

  /** Blocks, and returns whether {@code step} has succeeded. */
  static boolean awaitSuccess(CompletableFuture<?> step) {
    try {
      step.join();
      return true;
    } catch (CompletionException | CancellationException e) {
      logger.debug("A membership step failed, and will be repeated: {}", e.getMessage());
      return false;
    }
  }
}
