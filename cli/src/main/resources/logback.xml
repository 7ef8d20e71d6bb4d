<configuration>
  <turboFilter class="io.verdict.cli.warmup.ScratchLogFilter"/>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters in users' text cannot start a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %replace(%msg){'\p{Cntrl}','?'}%n</pattern>
    </encoder>
  </appender>
  <logger name="io.verdict" level="${VERDICT_LOG_LEVEL:-${verdict.log.level:-WARN}}"/>
  <logger name="org.apache.kafka" level="${VERDICT_KAFKA_LOG_LEVEL:-ERROR}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
