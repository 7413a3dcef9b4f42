package dev.baton.server.membership;

import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for steps that a periodic task repeats until they succeed. */
final class RetriedSteps {
  private static final Logger logger = LoggerFactory.getLogger(RetriedSteps.class);

  private RetriedSteps() {}

  /** Blocks, and returns whether {@code step} has succeeded. */
  static boolean awaitSuccess(CompletableFuture<?> step) {
    return logFailure(step).join();
  }

  /** Yields whether {@code step} has succeeded. */
  static CompletableFuture<Boolean> logFailure(CompletableFuture<?> step) {
    return step.handle(
        (_, failure) -> {
          if (failure != null) {
            logger.debug(
                "A membership step failed, and will be repeated: {}", failure.getMessage());
          }
          return failure == null;
        });
  }
}
