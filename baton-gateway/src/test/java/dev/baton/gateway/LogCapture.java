package dev.baton.gateway;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** Records what the gateway logs, with stack traces. */
final class LogCapture implements AutoCloseable {
  private final Logger logger = (Logger) LoggerFactory.getLogger("dev.baton.gateway");
  private final ListAppender<ILoggingEvent> appender = new ListAppender<>();

  LogCapture() {
    appender.start();
    logger.addAppender(appender);
  }

  String getText() {
    synchronized (appender) {
      return appender.list.stream()
          .map(
              event ->
                  event.getFormattedMessage()
                      + ThrowableProxyUtil.asString(event.getThrowableProxy()))
          .collect(Collectors.joining("\n"));
    }
  }

  @Override
  public void close() {
    logger.detachAppender(appender);
  }
}
