package dev.custody.lab.local;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node's entry in {@code cluster.json}.
 *
 * @param pid like {@code processStart}, null once the node has been stopped
 * @param processStart tells the node's process from a later one with the same pid
 */
public record LocalNode(
        String name,
        String region,
        @Nullable Long pid,
        @Nullable String processStart,
        Path dataDirectory,
        URI apiUrl,
        URI nbdUrl) {
    LocalNode withProcess(@Nullable DetachedProcess process) {
        return process == null
                ? new LocalNode(name, region, null, null, dataDirectory, apiUrl, nbdUrl)
                : new LocalNode(name, region, process.pid(), process.processStart(), dataDirectory, apiUrl, nbdUrl);
    }

    @Nullable
    DetachedProcess findProcess() {
        return pid == null || processStart == null ? null : new DetachedProcess(pid, processStart);
    }
}
