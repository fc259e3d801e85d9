package dev.custody.lab.check.faults;

import dev.custody.cli.client.Deadline;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.node.NodeConfiguration;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Drops all traffic between chosen pairs of nodes. Clients still reach every node.
 *
 * <p>All nodes share one address, so routing rules can only tell them apart by port. Replies from the affected ports are
 * therefore dropped by default, and allowed for each connection whose owner turns out not to be cut off from that port. Such
 * a new connection takes one SYN retransmission longer; any other never completes.
 */
public final class NetworkPartition {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A line of {@code ss}: the local port, the remote port and the owner. */
    private static final Pattern SOCKET = Pattern.compile(":(\\d+) +\\S+:(\\d+) +users:.*?pid=(\\d+)");

    private final LocalCluster cluster;
    private final Map<Integer, Set<Long>> blockedPidsByPort = new HashMap<>();
    private final Set<String> rules = new HashSet<>();

    NetworkPartition(LocalCluster cluster) {
        checkNamespace();
        this.cluster = cluster;
    }

    /** Refuses to change the routing rules of anything but a network namespace that was prepared for it. */
    public static void checkNamespace() {
        if (System.getenv("CUSTODY_PRIVATE_NETWORK") == null) {
            throw new IllegalArgumentException(
                    "faults: isolate, pair_cut, unlink and wrong_mtu change network rules; run the command with scripts/run-in-private-network.sh");
        }
    }

    /** Adds the paths between {@code node} and each of {@code others} but itself, in both directions. */
    void addCuts(LocalNode node, List<LocalNode> others) {
        for (LocalNode other : others) {
            if (!other.name().equals(node.name())) {
                blockConnections(node, other);
                blockConnections(other, node);
            }
        }
    }

    void dropTraffic(Duration duration) throws IOException {
        Deadline deadline = new Deadline(duration);
        try {
            classifyConnections();
            for (int port : blockedPidsByPort.keySet()) {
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

    /** Lists the ports of {@code target} that the nodes of {@code sourceRegion} connect to. */
    static List<Integer> listPorts(LocalCluster cluster, String sourceRegion, LocalNode target) {
        var configuration = NodeConfiguration.load(cluster.getLayout().getConfigurationFile(target.name()));
        List<Integer> ports = new ArrayList<>();
        if (sourceRegion.equals(target.region())) {
            ports.add(configuration.nodePort());
            configuration.zookeeperMembers().stream()
                    .filter(member -> member.name().equals(target.name()))
                    .forEach(member -> ports.addAll(List.of(
                            member.clientPort(), member.quorumPort(), member.electionPort(), member.recoveryPort())));
        } else {
            ports.add(URI.create("//" + configuration.advertisedLinkAddress()).getPort());
        }
        return ports;
    }

    private void blockConnections(LocalNode source, LocalNode target) {
        long sourcePid = Objects.requireNonNull(source.pid(), "pid");
        listPorts(cluster, source.region(), target)
                .forEach(port -> blockedPidsByPort
                        .computeIfAbsent(port, _ -> new HashSet<>())
                        .add(sourcePid));
    }

    private void classifyConnections() throws IOException {
        Matcher socket = SOCKET.matcher(Commands.runCommand("ss", "--tcp", "--numeric", "--processes"));
        while (socket.find()) {
            int localPort = Integer.parseInt(socket.group(1));
            int remotePort = Integer.parseInt(socket.group(2));
            Set<Long> blockedPids = blockedPidsByPort.get(remotePort);
            if (blockedPids != null) {
                addRule(
                        blockedPids.contains(Long.parseLong(socket.group(3)))
                                ? "pref 20 sport %d dport %d blackhole".formatted(localPort, remotePort)
                                : "pref 10 sport %d dport %d lookup local".formatted(remotePort, localPort));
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
