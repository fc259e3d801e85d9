package dev.custody.lab.check.faults;

import dev.custody.cli.client.Deadline;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.node.NodeConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Drops all traffic between one node and the rest of its region. Clients and the peer region still reach the node.
 *
 * <p>All nodes share one address, so routing rules can only tell them apart by port. Replies from the region's internal
 * ports are therefore dropped by default, and allowed for each connection that another node turns out to own. A new
 * connection between two other nodes takes one SYN retransmission longer; one from the isolated node never completes.
 */
public final class NodeIsolation {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A line of {@code ss}: the local port, the remote port and the owner. */
    private static final Pattern SOCKET = Pattern.compile(":(\\d+) +\\S+:(\\d+) +users:.*?pid=(\\d+)");

    private final long isolatedPid;
    private final Set<Integer> isolatedPorts = new HashSet<>();
    private final Set<Integer> otherPorts = new HashSet<>();
    private final Set<String> rules = new HashSet<>();

    NodeIsolation(LocalCluster cluster, LocalNode isolatedNode) {
        checkNamespace();
        isolatedPid = Objects.requireNonNull(isolatedNode.pid(), "pid");
        for (LocalNode node : cluster.listNodes(isolatedNode.region())) {
            var configuration = NodeConfiguration.load(cluster.getLayout().getConfigurationFile(node.name()));
            Set<Integer> ports = node.name().equals(isolatedNode.name()) ? isolatedPorts : otherPorts;
            ports.add(configuration.nodePort());
            configuration.zookeeperMembers().stream()
                    .filter(member -> member.name().equals(node.name()))
                    .forEach(member -> ports.addAll(List.of(
                            member.clientPort(), member.quorumPort(), member.electionPort(), member.recoveryPort())));
        }
    }

    /** Refuses to change the routing rules of anything but a network namespace that was prepared for it. */
    public static void checkNamespace() {
        if (System.getenv("CUSTODY_PRIVATE_NETWORK") == null) {
            throw new IllegalArgumentException(
                    "faults: isolate changes routing rules; run the command with scripts/run-in-private-network.sh");
        }
    }

    void isolateNode(Duration duration) throws IOException {
        Deadline deadline = new Deadline(duration);
        try {
            classifyConnections();
            for (int port : isolatedPorts) {
                addRule("pref 20 sport %d blackhole".formatted(port));
                addRule("pref 20 dport %d blackhole".formatted(port));
            }
            for (int port : otherPorts) {
                addRule("pref 20 sport %d blackhole".formatted(port));
            }
            while (!deadline.hasExpired()) {
                classifyConnections();
                Polling.sleepFor(POLL_INTERVAL);
            }
        } finally {
            // In reverse order of preference, so that no allowed connection is interrupted.
            for (String rule : new TreeSet<>(rules).reversed()) {
                changeRule("delete", rule);
            }
        }
    }

    private void classifyConnections() throws IOException {
        Matcher socket = SOCKET.matcher(Commands.runCommand("ss", "--tcp", "--numeric", "--processes"));
        while (socket.find()) {
            int localPort = Integer.parseInt(socket.group(1));
            int remotePort = Integer.parseInt(socket.group(2));
            boolean isFromIsolatedNode = Long.parseLong(socket.group(3)) == isolatedPid;
            if (isFromIsolatedNode && isolatedPorts.contains(remotePort)) {
                // The node still reaches its own ZooKeeper member.
                addRule("pref 10 sport %d dport %d lookup local".formatted(localPort, remotePort));
                addRule("pref 10 sport %d dport %d lookup local".formatted(remotePort, localPort));
            } else if (isFromIsolatedNode && otherPorts.contains(remotePort)) {
                addRule("pref 20 sport %d dport %d blackhole".formatted(localPort, remotePort));
            } else if (otherPorts.contains(remotePort)) {
                addRule("pref 10 sport %d dport %d lookup local".formatted(remotePort, localPort));
            }
        }
    }

    private void addRule(String rule) throws IOException {
        if (!rules.contains(rule)) {
            changeRule("add", rule);
            rules.add(rule);
        }
    }

    private static void changeRule(String operation, String rule) throws IOException {
        Commands.runCommand(("ip rule " + operation + " " + rule).split(" ", -1));
    }
}
