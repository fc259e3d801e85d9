package dev.custody.lab.check.faults;

import dev.custody.cli.client.Deadline;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Applies one fault to nodes of a local cluster, and brings them back. */
final class NodeFaults {
    private static final Duration SYNC_DELAY = Duration.ofSeconds(3);
    private static final int INTERRUPTION_COUNT = 2;
    private static final Duration IMAGE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration IMAGE_POLL_INTERVAL = Duration.ofMillis(5);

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
        if (kind == FaultKind.WRONG_MTU) {
            MtuMismatch.dropLargePackets(cluster, nodes, duration);
            return;
        }
        if (kind.isPartition()) {
            var partition = new NetworkPartition(cluster);
            nodes.forEach(node -> partition.addCuts(node, listUnreachableNodes(kind, node)));
            partition.dropTraffic(duration);
            return;
        }
        if (kind == FaultKind.SLOW_DISK || kind == FaultKind.FAILING_DISK) {
            ParallelTasks.runForEach(nodes, nodes.size(), node -> delaySyncs(node, duration));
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
            if (kind == FaultKind.WIPE || kind == FaultKind.INTERRUPTED_REPAIR || kind == FaultKind.ROLLBACK) {
                Commands.runCommand("rm", "-r", node.dataDirectory().toString());
            }
            if (kind == FaultKind.ROLLBACK) {
                Files.move(getCopy(node), node.dataDirectory());
            }
        }
        Polling.sleepFor(duration);
        if (kind == FaultKind.INTERRUPTED_REPAIR) {
            for (LocalNode node : nodes) {
                interruptImages(node);
            }
        }
        // Only the chosen nodes are started, so that one which exited by itself is noticed.
        for (LocalNode node : nodes) {
            cluster.startNode(node.name());
        }
    }

    private void interruptImages(LocalNode node) throws IOException {
        for (int count = 0; count < INTERRUPTION_COUNT; count++) {
            List<File> previousFiles = listImageFiles(node);
            cluster.launchNode(node.name());
            Deadline deadline = new Deadline(IMAGE_TIMEOUT);
            while (previousFiles.containsAll(listImageFiles(node))) {
                if (deadline.hasExpired()) {
                    throw new IOException("node=%s received no image within %s".formatted(node.name(), IMAGE_TIMEOUT));
                }
                Polling.sleepFor(IMAGE_POLL_INTERVAL);
            }
            cluster.killNodes(List.of(node.name()));
        }
    }

    private static List<File> listImageFiles(LocalNode node) {
        return streamChildren(node.dataDirectory().toFile())
                .flatMap(NodeFaults::streamChildren)
                .filter(file ->
                        file.getName().endsWith(".base") || file.getName().endsWith(".run"))
                .toList();
    }

    private static Stream<File> streamChildren(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
    }

    private List<LocalNode> listUnreachableNodes(FaultKind kind, LocalNode node) {
        if (kind == FaultKind.UNLINK) {
            return cluster.listNodes(LocalCluster.getPeerRegion(node.region()));
        }
        List<LocalNode> regionNodes = cluster.listNodes(node.region());
        return kind == FaultKind.ISOLATE
                ? regionNodes
                : List.of(regionNodes.get((regionNodes.indexOf(node) + 1) % regionNodes.size()));
    }

    private static void delaySyncs(LocalNode node, Duration duration) throws IOException {
        Process tracer = new ProcessBuilder(
                        "strace",
                        "--follow-forks",
                        "--quiet=all",
                        "--output=/dev/null",
                        "--trace=fsync,fdatasync",
                        "--inject=fsync,fdatasync:delay_exit=%dms".formatted(SYNC_DELAY.toMillis()),
                        "--attach=" + node.pid())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            Polling.sleepFor(duration);
            if (!tracer.isAlive()) {
                throw new IOException(
                        "strace of node=%s ended early with exitCode=%d".formatted(node.name(), tracer.exitValue()));
            }
        } finally {
            tracer.destroy();
            tracer.onExit().join();
        }
    }

    private static Path getCopy(LocalNode node) {
        return node.dataDirectory().resolveSibling(node.name() + ".copy");
    }
}
