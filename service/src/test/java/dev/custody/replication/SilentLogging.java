package dev.custody.replication;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.slf4j.LoggerFactory;

/** Suppresses the log lines of injected faults, unless {@code -Dsimulation.logLevel} names a level. */
final class SilentLogging implements BeforeAllCallback, AfterAllCallback {
    private final Logger logger = (Logger) LoggerFactory.getLogger("dev.custody");
    private Level previousLevel;

    @Override
    public void beforeAll(ExtensionContext context) {
        previousLevel = logger.getLevel();
        logger.setLevel(Level.toLevel(System.getProperty("simulation.logLevel"), Level.OFF));
    }

    @Override
    public void afterAll(ExtensionContext context) {
        logger.setLevel(previousLevel);
    }
}
