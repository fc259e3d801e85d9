package dev.custody.simulation;

import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.replication.GroupRecovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;

/** One region's configuration store: linearizable compare-and-set, seen by each node through a view that lags. */
public final class CatalogStore {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** Runs on the proposing node, and returns what to run if the proposal is stored. */
    interface ProposalObserver {
        Runnable observeProposal(String nodeName, Placement previous, Placement proposal);
    }

    private final Scheduler scheduler;
    private final Map<UUID, Placement> placements = new TreeMap<>();
    private final List<View> views = new ArrayList<>();
    private final Set<String> disconnectedNodes = new HashSet<>();
    private final Set<String> nodeNames = new TreeSet<>();
    private final Set<View> failingViews = new LinkedHashSet<>();
    private long generation;
    private boolean isNodeListConfirmed = true;
    private int featureLevel = FeatureLevels.SUPPORTED;
    private Consumer<String> placementRequestHandler = _ -> {};
    private ProposalObserver proposalObserver = (_, _, _) -> () -> {};
    private Duration maxDelay = Duration.ofMillis(10);

    public CatalogStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Opens the view of one run of a node. It starts empty, and loads each placement after a random delay. */
    public Catalog openView(String nodeName, SimulatedEventLoop loop) {
        var view = new View(nodeName, loop);
        views.removeIf(existing -> existing.loop.isKilled());
        views.add(view);
        nodeNames.add(nodeName);
        placements.keySet().forEach(view::scheduleRefresh);
        return view;
    }

    /** Places a new group as the controller does, unless it exists, and returns its ID. */
    public UUID createPlacement(String groupName, List<String> replicas) {
        UUID groupId = Names.deriveGroupId(groupName);
        if (!placements.containsKey(groupId)) {
            storePlacement(new Placement(groupId, groupName, 0, replicas.getFirst(), replicas, 0, 0, null, List.of()));
        }
        return groupId;
    }

    /** Changes a group's replicas as the controller does. */
    public void setReplicas(UUID groupId, List<String> replicas) {
        compareAndSet(copyPlacement(getPlacement(groupId), getPlacement(groupId).version(), replicas));
    }

    /** Stores {@code proposal} with the next version if its version is the stored one. */
    public boolean compareAndSet(Placement proposal) {
        if (getPlacement(proposal.groupId()).version() != proposal.version()) {
            return false;
        }
        storePlacement(copyPlacement(proposal, proposal.version() + 1, proposal.replicas()));
        return true;
    }

    /** Returns to earlier content, as old media do. No running node may have seen a later version. */
    public void restorePlacements(List<Placement> backup) {
        backup.forEach(this::storePlacement);
    }

    /** Returns to content from before the group was placed. No node may be running. */
    public void forgetPlacement(UUID groupId) {
        placements.remove(groupId);
    }

    /** Forgets a registration as a region recovery can, until the operator has confirmed the list of nodes. */
    public void forgetNode(String nodeName) {
        nodeNames.remove(nodeName);
        isNodeListConfirmed = false;
    }

    public void confirmNodes(List<String> statedNodes) {
        nodeNames.addAll(statedNodes);
        isNodeListConfirmed = true;
    }

    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    /** Like {@link #restorePlacements}, in the new generation that {@code region recover} starts. */
    public void recoverRegion(List<Placement> backup) {
        generation++;
        restorePlacements(backup.stream()
                .map(placement ->
                        GroupRecovery.startGeneration(placement, generation).withVersion(placement.version() + 1))
                .toList());
    }

    /** A report ends with its process, as an ephemeral znode does. */
    public List<String> listFailingNodes() {
        failingViews.removeIf(view -> view.loop.isKilled());
        return failingViews.stream().map(view -> view.nodeName).toList();
    }

    /** Lists every node that has ever started. */
    public List<String> listStorageNodes() {
        return List.copyOf(nodeNames);
    }

    /** Returns the stored placement, without lag, or null if there is none. */
    public Placement getPlacement(UUID groupId) {
        return placements.get(groupId);
    }

    public List<Placement> listPlacements() {
        return List.copyOf(placements.values());
    }

    /** Sets the controller's reaction to {@link Catalog#requestPlacement}; it receives the group's name. */
    public void setPlacementRequestHandler(Consumer<String> handler) {
        placementRequestHandler = handler;
    }

    /** Sets the upper bound of the random delay of each request and notification. */
    public void setMaxDelay(Duration delay) {
        maxDelay = delay;
    }

    /** While a node is disconnected, its view does not change and its requests wait. */
    public void setConnected(String nodeName, boolean connected) {
        if (connected) {
            disconnectedNodes.remove(nodeName);
        } else {
            disconnectedNodes.add(nodeName);
        }
    }

    public boolean isConnected(String nodeName) {
        return !disconnectedNodes.contains(nodeName);
    }

    public boolean hasDisconnectedNode() {
        return !disconnectedNodes.isEmpty();
    }

    void setProposalObserver(ProposalObserver observer) {
        proposalObserver = observer;
    }

    private void storePlacement(Placement placement) {
        placements.put(placement.groupId(), placement);
        views.forEach(view -> view.scheduleRefresh(placement.groupId()));
    }

    private static Placement copyPlacement(Placement source, int version, List<String> replicas) {
        return source.withVersion(version).withReplicas(source.homeNode(), replicas);
    }

    private final class View implements Catalog {
        private final String nodeName;
        private final SimulatedEventLoop loop;
        private final Map<UUID, Placement> visiblePlacements = new TreeMap<>();
        private final List<Consumer<Placement>> listeners = new ArrayList<>();

        View(String nodeName, SimulatedEventLoop loop) {
            this.nodeName = nodeName;
            this.loop = loop;
        }

        @Override
        public Placement findPlacement(UUID groupId) {
            return visiblePlacements.get(groupId);
        }

        @Override
        public Collection<Placement> listPlacements() {
            return List.copyOf(visiblePlacements.values());
        }

        @Override
        public void synchronizeView(Consumer<Boolean> callback) {
            runAtStore(() -> {
                List<Placement> storedPlacements = List.copyOf(placements.values());
                loop.schedule(drawDelay(), () -> {
                    storedPlacements.forEach(this::showPlacement);
                    callback.accept(true);
                });
            });
        }

        @Override
        public boolean isConnected() {
            return CatalogStore.this.isConnected(nodeName);
        }

        @Override
        public boolean isPlaced(String groupName) {
            return placements.containsKey(Names.deriveGroupId(groupName));
        }

        /** A simulated region has one shard, and places a group on all its nodes. */
        @Override
        public void predictPlacement(String groupName, Consumer<Prediction> callback) {
            loop.execute(() -> callback.accept(new Prediction(List.copyOf(nodeNames), List.copyOf(listPlacements()))));
        }

        @Override
        public int getFeatureLevel() {
            return featureLevel;
        }

        @Override
        public Collection<String> listStorageNodes() {
            return CatalogStore.this.listStorageNodes();
        }

        @Override
        public boolean isNodeListConfirmed(long generation) {
            return isNodeListConfirmed;
        }

        @Override
        public List<String> listFailingNodes() {
            return CatalogStore.this.listFailingNodes();
        }

        @Override
        public void reportFailingDisk(boolean isFailing) {
            runAtStore(isFailing ? () -> failingViews.add(this) : () -> failingViews.remove(this));
        }

        @Override
        public void addListener(Consumer<Placement> listener) {
            listeners.add(listener);
            listPlacements().forEach(listener);
        }

        @Override
        public void proposePlacement(Placement proposal) {
            Runnable onStored = proposalObserver.observeProposal(nodeName, findPlacement(proposal.groupId()), proposal);
            runAtStore(() -> {
                if (compareAndSet(proposal)) {
                    onStored.run();
                }
            });
        }

        @Override
        public void requestPlacement(String groupName) {
            runAtStore(() -> placementRequestHandler.accept(groupName));
        }

        void scheduleRefresh(UUID groupId) {
            runAtStore(() -> {
                Placement placement = getPlacement(groupId);
                loop.schedule(drawDelay(), () -> showPlacement(placement));
            });
        }

        private void showPlacement(Placement placement) {
            Placement visible = visiblePlacements.get(placement.groupId());
            if (visible == null || visible.version() < placement.version()) {
                visiblePlacements.put(placement.groupId(), placement);
                List.copyOf(listeners).forEach(listener -> listener.accept(placement));
            }
        }

        /** A request that was sent takes effect even if its node is killed meanwhile, but then it is not retried. */
        private void runAtStore(Runnable request) {
            scheduler.schedule(drawDelay(), () -> {
                if (disconnectedNodes.contains(nodeName)) {
                    loop.schedule(RETRY_INTERVAL, () -> runAtStore(request));
                } else {
                    request.run();
                }
            });
        }

        private Duration drawDelay() {
            return scheduler.drawDuration(Duration.ZERO, maxDelay);
        }
    }
}
