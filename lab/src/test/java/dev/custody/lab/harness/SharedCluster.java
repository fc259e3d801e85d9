package dev.custody.lab.harness;

import java.io.IOException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/** Runs one {@link TestCluster} for all the tests of a class. Register it in a static field, instead of the cluster. */
public record SharedCluster(TestCluster cluster) implements BeforeAllCallback, AfterAllCallback, TestWatcher {
    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        cluster.beforeEach(context);
    }

    @Override
    public void testFailed(ExtensionContext context, Throwable cause) {
        cluster.keepLogs(context);
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        cluster.afterEach(context);
    }
}
