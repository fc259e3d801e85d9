package dev.custody.lab.check.faults;

import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Applies one fault to nodes of a local cluster, and brings them back. */
final class NodeFaults {
    private final LocalCluster cluster;

    NodeFaults(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Saves what a power loss would leave of the node's data directory now, for a later rollback. */
    void saveDataDirectory(LocalNode node) throws IOException {
        cluster.pauseNode(node.name());
        try {
            Commands.runCommand(
                    "cp",
                    "-a",
                    "--sparse=always",
                    node.dataDirectory().toString(),
                    getCopy(node).toString());
        } finally {
            cluster.resumeNode(node.name());
        }
    }

    void injectFault(FaultKind kind, List<LocalNode> nodes, Duration duration) throws IOException {
        if (kind == FaultKind.ISOLATE) {
            ParallelTasks.runForEach(
                    nodes, nodes.size(), node -> new NodeIsolation(cluster, node).isolateNode(duration));
            return;
        }
        if (kind == FaultKind.PAUSE) {
            ParallelTasks.runForEach(nodes, nodes.size(), node -> {
                cluster.pauseNode(node.name());
                Polling.sleepFor(duration);
                cluster.resumeNode(node.name());
            });
            return;
        }
        cluster.killNodes(nodes.stream().map(LocalNode::name).toList());
        for (LocalNode node : nodes) {
            if (kind == FaultKind.WIPE || kind == FaultKind.ROLLBACK) {
                Commands.runCommand("rm", "-r", node.dataDirectory().toString());
            }
            if (kind == FaultKind.ROLLBACK) {
                Files.move(getCopy(node), node.dataDirectory());
            }
        }
        Polling.sleepFor(duration);
        // Only the chosen nodes are started, so that one which exited by itself is noticed.
        for (LocalNode node : nodes) {
            cluster.startNode(node.name());
        }
    }

    private static Path getCopy(LocalNode node) {
        return node.dataDirectory().resolveSibling(node.name() + ".copy");
    }
}
