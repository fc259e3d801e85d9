package dev.custody.lab.bench;

import dev.custody.lab.check.faults.Commands;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.node.NodeConfiguration;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits, with tc(8) on the loopback interface, the rate at which local nodes receive from other nodes. */
public final class NetworkLimit implements Closeable {
    private static final int QUEUE_MILLIS = 10;

    /** Two packets of the loopback interface. */
    private static final int MIN_QUEUE_BYTES = 132_000;

    private final @Nullable Long bitsPerSecond;
    private boolean applied;

    /** A null {@code bitsPerSecond} limits nothing. Otherwise {@code option} is refused outside a private namespace. */
    public NetworkLimit(String option, @Nullable Long bitsPerSecond) {
        if (bitsPerSecond != null && System.getenv("CUSTODY_PRIVATE_NETWORK") == null) {
            throw new IllegalArgumentException(
                    option + " changes the loopback interface; run the command with scripts/run-in-private-network.sh");
        }
        this.bitsPerSecond = bitsPerSecond;
    }

    /** Until {@link #close}, the traffic to {@code nodes} shares one queue. */
    public void limitInput(LocalCluster cluster, List<LocalNode> nodes) throws IOException {
        if (bitsPerSecond == null) {
            return;
        }
        // htb sends unclassified packets without a limit.
        runTc("qdisc add dev lo root handle 1: htb");
        applied = true;
        runTc("class add dev lo parent 1: classid 1:1 htb rate %dbit burst %d cburst %2$d quantum 65536"
                .formatted(bitsPerSecond, MIN_QUEUE_BYTES));
        long queueBytes = Math.max(MIN_QUEUE_BYTES, bitsPerSecond / Byte.SIZE * QUEUE_MILLIS / 1000);
        runTc("qdisc add dev lo parent 1:1 bfifo limit " + queueBytes);
        for (LocalNode node : nodes) {
            var configuration = NodeConfiguration.load(cluster.getLayout().getConfigurationFile(node.name()));
            for (int port : List.of(configuration.nodePort(), configuration.linkPort())) {
                runTc("filter add dev lo parent 1: protocol ip u32 match ip dport %d 0xffff flowid 1:1"
                        .formatted(port));
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (applied) {
            applied = false;
            runTc("qdisc delete dev lo root");
        }
    }

    private static void runTc(String arguments) throws IOException {
        Commands.runCommand(("tc " + arguments).split(" ", -1));
    }
}
