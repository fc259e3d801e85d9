package dev.custody.lab.scenarios;

import static org.awaitility.Awaitility.await;

import dev.custody.api.model.Json;
import dev.custody.config.TextFiles;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.scenarios.FileFailpointHandler.Trigger;
import dev.custody.runtime.Failpoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Holds the first thread of the given nodes that reaches a failpoint, until it is closed. The cluster needs {@link
 * FileFailpointHandler#JVM_OPTIONS}.
 */
final class FailpointHold implements Closeable {
    private final Failpoint failpoint;
    private final List<LocalNode> nodes;
    private final Trigger trigger;
    private final Path triggerFile;

    FailpointHold(LocalCluster cluster, List<String> nodeNames, Failpoint failpoint, String subject, int skipCount)
            throws IOException {
        this.failpoint = failpoint;
        nodes = nodeNames.stream().map(cluster.readState()::getNode).toList();
        trigger = new Trigger(
                UUID.randomUUID().toString(), nodes.stream().map(LocalNode::pid).toList(), subject, skipCount);
        triggerFile = Files.createDirectories(cluster.getLayout().directory().resolve(failpoint.name()))
                .resolve(trigger.id() + FileFailpointHandler.TRIGGER_SUFFIX);
        TextFiles.replaceFile(triggerFile, Json.MAPPER.writeValueAsBytes(trigger));
    }

    /** Returns the name of the node that is held. The other nodes run on. */
    String waitForHit() {
        return await("a node reaches " + failpoint)
                .atMost(Scenario.TIMEOUT)
                .pollInterval(FileFailpointHandler.POLL_INTERVAL)
                .until(
                        () -> nodes.stream()
                                .filter(node -> Files.exists(getHeldFile(node)))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow()
                .name();
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(triggerFile);
        for (LocalNode node : nodes) {
            Files.deleteIfExists(getHeldFile(node));
        }
    }

    private Path getHeldFile(LocalNode node) {
        return triggerFile.resolveSibling(trigger.formatHeldFileName(node.pid()));
    }
}
