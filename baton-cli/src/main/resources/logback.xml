<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <include resource="logback/${BATON_LOG_FORMAT:-text}.xml"/>

  <logger name="dev.baton" level="${BATON_LOG_LEVEL:-INFO}"/>
  <!-- Its warnings repeat for every shard and heartbeat what Baton logs once. -->
  <logger name="com.alipay.sofa.jraft" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
