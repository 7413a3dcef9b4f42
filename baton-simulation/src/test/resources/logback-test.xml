<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%level %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <!-- The log warns of each injected loss of records. -->
  <root level="ERROR">
    <appender-ref ref="console"/>
  </root>
</configuration>
