<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <include resource="logback/${BATON_LOG_FORMAT:-text}.xml"/>

  <logger name="dev.baton" level="${BATON_LOG_LEVEL:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
