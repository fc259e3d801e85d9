package dev.custody.simulator;

import dev.custody.model.RegionPair;
import dev.custody.simulation.CatalogStore;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import dev.custody.witness.RegionWitness;
import dev.custody.witness.WitnessAgent;
import dev.custody.witness.WitnessChannel;
import dev.custody.witness.WitnessStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A region's stored witness entry, and its nodes' agents. They run only once the region has a channel. */
final class SimulatedWitnessStore {
    private final RegionPair pair;
    private final CatalogStore catalog;
    private final List<SimulatedNode> nodes;
    private final Set<String> nodesWithoutPath = new HashSet<>();
    private final Map<String, Runnable> agentStarters = new TreeMap<>();
    private RegionWitness entry = RegionWitness.NONE;
    private WitnessChannel channel;

    /** The cache of a node that is disconnected from the catalog does not change. */
    private final class NodeView implements WitnessStore {
        private final String nodeName;
        private RegionWitness cachedEntry = entry;

        NodeView(String nodeName) {
            this.nodeName = nodeName;
        }

        @Override
        public RegionWitness getEntry() {
            if (hasQuorum()) {
                cachedEntry = entry;
            }
            return cachedEntry;
        }

        @Override
        public boolean hasQuorum() {
            return catalog.isConnected(nodeName);
        }

        @Override
        public int countWorkingNodes() {
            return (int) nodes.stream()
                    .filter(node -> node.isAlive() && !node.getReplicaManager().isDiskHung())
                    .count();
        }

        @Override
        public boolean tryUpdateEntry(UnaryOperator<RegionWitness> update) {
            if (hasQuorum()) {
                updateEntry(update);
            }
            return hasQuorum();
        }
    }

    SimulatedWitnessStore(RegionPair pair, CatalogStore catalog, List<SimulatedNode> nodes) {
        this.nodes = nodes;
        this.pair = pair;
        this.catalog = catalog;
    }

    WitnessAgent createAgent(String nodeName, SimulatedEventLoop loop, Network link) {
        var agent = new WitnessAgent(
                loop,
                new NodeView(nodeName),
                (address, request) -> nodesWithoutPath.contains(nodeName)
                        ? CompletableFuture.failedFuture(new IOException("no route"))
                        : channel.sendRequest(address, request),
                () -> pair);
        Runnable starter = () ->
                loop.execute(() -> agent.start(() -> link.listNodes().stream().anyMatch(link::isReachable)));
        agentStarters.put(nodeName, starter);
        if (channel != null) {
            starter.run();
        }
        return agent;
    }

    void startAgents(WitnessChannel newChannel) {
        channel = newChannel;
        agentStarters.values().forEach(Runnable::run);
    }

    void cutPath(String nodeName) {
        nodesWithoutPath.add(nodeName);
    }

    RegionWitness getEntry() {
        return entry;
    }

    void updateEntry(UnaryOperator<RegionWitness> update) {
        entry = update.apply(entry);
    }
}
