package dev.baton.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a blocked standard error from blocking the threads that log. */
final class AsyncLogging {
  /** Further events are dropped. */
  static final int MAX_QUEUED_EVENT_COUNT = 8192;

  private static final String APPENDER_NAME = "ASYNC";

  private AsyncLogging() {}

  static Logger getRootLogger() {
    return (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  }

  /** Puts a queue in front of the appender {@code STDERR} of {@code logger}. */
  static void installQueue(Logger logger) {
    var queue = new AsyncAppender();
    queue.setContext(logger.getLoggerContext());
    queue.setName(APPENDER_NAME);
    queue.setQueueSize(MAX_QUEUED_EVENT_COUNT);
    queue.setNeverBlock(true);
    queue.addAppender(logger.getAppender("STDERR"));
    queue.start();
    logger.addAppender(queue);
    logger.detachAppender("STDERR");
  }

  /** Writes the queued events, if there is a queue, for at most one second. */
  static void stopQueue() {
    if (getRootLogger().getAppender(APPENDER_NAME) instanceof AsyncAppender queue) {
      queue.stop();
    }
  }
}
