<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.kafka" level="${VERDICT_KAFKA_LOG_LEVEL:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
