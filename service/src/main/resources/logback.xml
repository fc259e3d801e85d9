<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>

  <!-- Standard output carries only command results. -->
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="dev.custody.node.LogRateLimiter"/>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%replace( %kvp{NONE}){'^ $', ''}%n</pattern>
    </encoder>
  </appender>

  <logger name="dev.custody" level="${CUSTODY_LOG_LEVEL:-INFO}"/>

  <!-- These log every failed retry while a member is down. The node logs each change of their state once instead. -->
  <logger name="org.apache.zookeeper" level="${CUSTODY_ZOOKEEPER_LOG_LEVEL:-ERROR}"/>
  <logger name="org.apache.curator" level="${CUSTODY_ZOOKEEPER_LOG_LEVEL:-OFF}"/>

  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
