package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class AsyncLoggingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void returnsWhileAppenderIsBlockedAndQueueIsFull() {
    var firstMessage = new CompletableFuture<String>();
    var release = new CompletableFuture<Boolean>();
    var appender =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            firstMessage.complete(event.getFormattedMessage());
            release.join();
          }
        };
    appender.setName("STDERR");
    appender.start();
    var logger = (Logger) LoggerFactory.getLogger(AsyncLoggingTest.class);
    logger.setAdditive(false);
    logger.addAppender(appender);
    AsyncLogging.installQueue(logger);

    var logging =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 3 * AsyncLogging.MAX_QUEUED_EVENT_COUNT)
                    .forEach(index -> logger.error("index={}", index)));

    try {
      assertThat(logging).succeedsWithin(TIMEOUT);
      assertThat(firstMessage).succeedsWithin(TIMEOUT).isEqualTo("index=0");
    } finally {
      release.complete(true);
      logger.detachAndStopAllAppenders();
    }
  }
}
