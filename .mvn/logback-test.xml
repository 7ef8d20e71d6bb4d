<!-- Logging of unit tests. Pass -Dlog.level=DEBUG to Maven for more. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%level [%thread] %logger{0} %message%n</pattern>
    </encoder>
  </appender>
  <root level="${log.level:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>
