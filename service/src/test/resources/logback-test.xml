<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>

  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <!-- Fault tests make the product log thousands of expected errors. Set CUSTODY_LOG_LEVEL to see them. -->
  <root level="${CUSTODY_LOG_LEVEL:-OFF}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
