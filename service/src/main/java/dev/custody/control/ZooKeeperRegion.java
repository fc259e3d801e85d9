package dev.custody.control;

import dev.custody.control.Znodes.RegionState;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.MemberSelector;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RegionHosts;
import dev.custody.model.RegionPair;
import dev.custody.replication.Catalog;
import dev.custody.replication.StoredCopy;
import dev.custody.replication.WaitingCopy;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import dev.custody.witness.RegionWitness;
import dev.custody.witness.WitnessStore;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.state.ConnectionState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Region} on ZooKeeper. Start it in three steps: {@link #connect}, {@link #join}, {@link #startElection}. */
public final class ZooKeeperRegion implements Region, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperRegion.class);
    private static final Duration CANDIDACY_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LINK_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration PUBLISH_INTERVAL = Duration.ofSeconds(5);
    private static final Duration SYNCHRONIZATION_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_CACHE_AGE = SYNCHRONIZATION_INTERVAL.multipliedBy(2);
    private static final Duration MAX_QUORUM_SILENCE = Duration.ofSeconds(5);
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

    private final String name;
    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final Pairing pairing;
    private final ZooKeeperWitnessStore witnessStore;
    private final Membership membership;
    private final StorageReporter reporter;
    private final StorageReportReader reportReader;
    private final WaitingCopies waitingCopies = new WaitingCopies();
    private final StopOrder stopOrder = new StopOrder();
    private final FailingDisks failingDisks;
    private final RecoveryFence fence;
    private final UnlistedCopies unlistedCopies;
    private final ReplacementRecord replacementRecord;
    private final GroupCreator groupCreator;
    private final ControllerElection election;
    private final String nodeName;
    private final Worker sessionWorker;
    private final Worker placementWorker;
    private final Worker electionWorker;

    /** The caches hold everything that was committed before this time. */
    private volatile long synchronizedNanos = System.nanoTime();

    private volatile List<String> unreachableNodes = List.of();
    private volatile Membership.@Nullable LocalBoot localBoot;
    private volatile boolean isPeerReachable;

    public ZooKeeperRegion(
            String name,
            MemberSelector members,
            Supplier<NodeRegistration> currentRegistration,
            LongSupplier availableBytes,
            Consumer<Throwable> fatalHandler) {
        this.name = name;
        sessionWorker = new Worker("region-session", fatalHandler);
        placementWorker = new Worker("region-placement", fatalHandler);
        electionWorker = new Worker("region-election", fatalHandler);
        curator = StoreClient.createCurator(members);
        caches = RegionCaches.createCaches(curator, fatalHandler);
        pairing = new Pairing(curator, caches);
        witnessStore = new ZooKeeperWitnessStore(
                curator,
                caches.witness(),
                () -> isConnected() && getCacheAge().compareTo(MAX_QUORUM_SILENCE) < 0,
                caches::countWorkingNodes);
        NodeRegistration registration = currentRegistration.get();
        nodeName = registration.name();
        reporter = new StorageReporter(curator, registration.capacityBytes());
        reportReader = new StorageReportReader(curator, caches);
        failingDisks = new FailingDisks(caches.liveNodes(), () -> sessionWorker.execute(this::publishNode));
        membership = new Membership(
                curator,
                caches,
                currentRegistration,
                availableBytes,
                () -> unreachableNodes,
                waitingCopies,
                failingDisks,
                () -> localBoot);
        unlistedCopies = new UnlistedCopies(curator, caches, nodeName);
        replacementRecord = new ReplacementRecord(curator, caches.replacement());
        fence = new RecoveryFence(curator, caches);
        groupCreator = new GroupCreator(curator, caches, reportReader, fence, placementWorker);
        election = new ControllerElection(curator, caches.controllerCandidates(), registration.name(), electionWorker);
    }

    /** Blocks until the caches are loaded, for as long as that takes. Nothing about this node is published yet. */
    public void connect() throws InterruptedException {
        curator.start();
        retryUntilAvailable(() -> {
            pairing.initializeRegion(name, membership.currentRegistration().get());
            createParentZnodes();
        });
        curator.getConnectionStateListenable().addListener((_, state) -> handleConnectionState(state));
        retryUntilAvailable(() -> {
            reloadCaches();
            caches.synchronizeAll();
        });
        sessionWorker.scheduleRepeatedly(SYNCHRONIZATION_INTERVAL, () -> {
            var _ = recordSynchronization();
        });
    }

    /** Adds the boot and the state of its disk to this node's liveness. Call it before {@link #join}. */
    public void setLocalBoot(long bootId, BooleanSupplier hasHungDisk, BooleanSupplier isShuttingDown) {
        localBoot = new Membership.LocalBoot(bootId, hasHungDisk, isShuttingDown);
    }

    /** Publishes this node as registered and live, replacing what an earlier boot left, and keeps it so. */
    public void join() throws InterruptedException {
        awaitStopOfNodesWithoutLevel();
        retryUntilAvailable(() -> {
            fence.fencePlacements();
            publishNode();
            caches.synchronizeAll();
        });
        curator.getConnectionStateListenable().addListener((_, state) -> {
            fence.recordConnectionChange();
            if (state.isConnected()) {
                sessionWorker.execute(this::publishNode);
                sessionWorker.execute(reporter::recordReconnection);
                placementWorker.execute(fence::fencePlacements);
            }
        });
        sessionWorker.scheduleRepeatedly(PUBLISH_INTERVAL, this::publishNode);
        sessionWorker.scheduleRepeatedly(SYNCHRONIZATION_INTERVAL, reporter::publishReport);
        sessionWorker.scheduleRepeatedly(SYNCHRONIZATION_INTERVAL, unlistedCopies::publishReport);
        fence.recordConnectionChange();
        placementWorker.scheduleRepeatedly(SYNCHRONIZATION_INTERVAL, fence::fencePlacements);
    }

    /** Makes this node a candidate. As the controller, it replaces nodes that are absent for {@code repairDelay}. */
    public void startElection(Duration repairDelay) {
        Rebalancer rebalancer = new Rebalancer(curator, caches, reportReader, fence, repairDelay);
        election.addListener(rebalancer);
        placementWorker.scheduleRepeatedly(Rebalancer.ROUND_INTERVAL, rebalancer::runRound);
        placementWorker.scheduleRepeatedly(UsageStore.CHECK_INTERVAL, () -> {
            if (nodeName.equals(findControllerName())) {
                new UsageStore(curator).addSampleIfDue(listNodes(), System.currentTimeMillis());
            }
        });
        election.setCandidacy(true);
    }

    /** A controller that cannot exchange messages with the other nodes would stop every job of the region. */
    public void withdrawCandidacyWhile(BooleanSupplier isIsolated) {
        electionWorker.scheduleRepeatedly(
                CANDIDACY_CHECK_INTERVAL, () -> election.setCandidacy(!isIsolated.getAsBoolean()));
    }

    /** Runs {@code listener}, which must not block, at the next {@code region stop}. This node then changes no in-sync set. */
    public void followStopOrders(Runnable listener) {
        stopOrder.followCache(caches.stopOrders(), this::getCacheAge, listener);
    }

    public Maintenance createMaintenance(EnsembleAccess ensembleAccess, ReplicaStatusCollector surveyor) {
        return new ZooKeeperMaintenance(
                curator, caches, reportReader, groupCreator, fence, ensembleAccess, surveyor, () -> null);
    }

    /** Tasks that are queued on {@code loop} after this call find the catalog loaded. */
    public Catalog createCatalog(int shardIndex, EventLoop loop) {
        ShardCatalog catalog =
                new ShardCatalog(shardIndex, loop, curator, caches, groupCreator, fence, stopOrder, failingDisks);
        catalog.followCache(caches.placements());
        return catalog;
    }

    /** Exchanges node directories with the peer region. Call it on {@code loop}, which owns {@code linkNetwork}. */
    public void startPeerDirectory(EventLoop loop, Network linkNetwork) {
        new PeerDirectory(this, linkNetwork, sessionWorker).start(loop);
        loop.scheduleRepeatedly(
                LINK_CHECK_INTERVAL,
                () -> isPeerReachable = linkNetwork.listNodes().stream().anyMatch(linkNetwork::isReachable));
    }

    /** Publishes the nodes that this one cannot reach, although they may reach ZooKeeper. {@code loop} owns {@code network}. */
    public void followReachability(EventLoop loop, Network network) {
        loop.scheduleRepeatedly(
                SYNCHRONIZATION_INTERVAL,
                () -> setUnreachableNodes(network.listNodes().stream()
                        .filter(nodeName -> !network.isReachable(nodeName))
                        .toList()));
    }

    /** Reports a shard's copies to the controller. Call it on {@code loop}, where {@code copies} runs. */
    public void followStoredCopies(
            NodeId localNode, int shardIndex, EventLoop loop, Supplier<List<StoredCopy>> copies) {
        Runnable recordCopies = () -> setStoredCopies(localNode, shardIndex, copies.get());
        recordCopies.run();
        loop.scheduleRepeatedly(PUBLISH_INTERVAL, recordCopies);
    }

    /** Publishes a shard's copies that wait for space, so that the controller chooses other nodes. {@code copies} runs on {@code loop}. */
    public void followWaitingCopies(int shardIndex, EventLoop loop, Supplier<List<WaitingCopy>> copies) {
        loop.scheduleRepeatedly(PUBLISH_INTERVAL, () -> setWaitingCopies(shardIndex, copies.get()));
    }

    /** Publishes a shard's copies that have no placement. Call it on {@code loop}, where {@code groupNames} runs. */
    public void followUnlistedCopies(int shardIndex, EventLoop loop, Supplier<List<String>> groupNames) {
        Runnable recordCopies = () -> unlistedCopies.recordCopies(shardIndex, groupNames.get());
        loop.execute(recordCopies);
        loop.scheduleRepeatedly(PUBLISH_INTERVAL, recordCopies);
    }

    /** Stores that the peer {@code peerId} has refused this region in favour of {@code replacementId}. It does not block. */
    public void recordReplacement(UUID peerId, UUID replacementId) {
        if (isConnected() && !replacementId.equals(replacementRecord.findReplacementId(peerId))) {
            sessionWorker.execute(
                    () -> replacementRecord.storeEntry(new ReplacementRecord.Entry(peerId, replacementId)));
        }
    }

    /** Call it for a message from the peer, which has therefore accepted this region. */
    void recordAcceptance() {
        if (isConnected() && findReplacementId() != null) {
            sessionWorker.execute(replacementRecord::deleteEntry);
        }
    }

    @Override
    public @Nullable UUID findReplacementId() {
        RegionIdentity peer = findPeerIdentity();
        return peer == null ? null : replacementRecord.findReplacementId(peer.id());
    }

    @Override
    public boolean isPeerReachable() {
        return isPeerReachable;
    }

    /** Lists the peers that this region has replaced. */
    public List<UUID> listReplacedPeerIds() {
        return caches.getRegionState().replacedPeerIds();
    }

    void setWaitingCopies(int shardIndex, List<WaitingCopy> copies) {
        waitingCopies.recordCopies(shardIndex, copies);
    }

    RegionCaches getCaches() {
        return caches;
    }

    void setStoredCopies(NodeId localNode, int shardIndex, List<StoredCopy> copies) {
        reporter.recordCopies(localNode, shardIndex, copies);
    }

    /** A change is published at once, because the repair delay of a returned node runs until most others have done so. */
    void setUnreachableNodes(List<String> nodeNames) {
        if (!nodeNames.equals(unreachableNodes)) {
            unreachableNodes = nodeNames;
            sessionWorker.execute(this::publishNode);
        }
    }

    /** Calls {@code listener}, which must not block, now and whenever the nodes of either region may have changed. */
    public void addTopologyListener(Runnable listener) {
        caches.nodes().addListener((_, _) -> listener.run());
        caches.region().addListener((_, _) -> listener.run());
    }

    /** Returns false while this node is cut off from a ZooKeeper quorum, and its caches may be outdated. */
    public boolean isConnected() {
        return StoreClient.findConnectedHandle(curator) != null;
    }

    /** Returns whether the caches are current. After a pause of this process they are behind a live session, so it may block. */
    public boolean refreshCaches() {
        return isConnected()
                && (getCacheAge().compareTo(MAX_CACHE_AGE) < 0
                        || recordSynchronization()
                                .handle((_, failure) -> failure == null)
                                .completeOnTimeout(false, REFRESH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                                .join());
    }

    /** Returns the time since the ZooKeeper leader last confirmed that the caches were current. */
    public Duration getCacheAge() {
        return Duration.ofNanos(System.nanoTime() - synchronizedNanos);
    }

    @Override
    public Collection<NodeRegistration> listRegistrations() {
        return caches.nodes().getValues().values();
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public UUID getId() {
        return caches.getRegionState().id();
    }

    @Override
    public List<NodeStatus> listNodes() {
        return caches.listNodes();
    }

    @Override
    public List<RegionHosts.Host> listHosts() {
        return caches.nodes().getValues().values().stream()
                .map(node -> node.describeHost(caches.liveNodes().getValues().get(node.name())))
                .toList();
    }

    @Override
    public UsageHistory readUsageHistory() {
        return new UsageStore(curator).readHistory();
    }

    @Override
    public @Nullable String findControllerName() {
        return election.findControllerName();
    }

    @Override
    public List<Placement> listPlacements() {
        return caches.listPlacements();
    }

    @Override
    public @Nullable Placement findPlacement(String groupName) {
        return caches.placements().getValues().get(groupName);
    }

    @Override
    public void checkGroupCreation() {
        groupCreator.checkGroupCreation();
    }

    @Override
    public CompletableFuture<Void> createGroups(Collection<String> groupNames) {
        return groupCreator.createGroups(groupNames);
    }

    @Override
    public RegionIdentity getIdentity() {
        Set<String> holderNames = new HashSet<>();
        for (Placement placement : caches.placements().getValues().values()) {
            holderNames.addAll(placement.listHolders());
        }
        Map<String, String> linkAddresses = new TreeMap<>();
        // A node that was restarted as a gateway mirrors its groups until they have moved.
        listRegistrations().stream()
                .filter(node -> node.storage() || holderNames.contains(node.name()))
                .forEach(node -> linkAddresses.put(node.name(), node.linkAddress()));
        List<String> apiAddresses = listRegistrations().stream()
                .map(NodeRegistration::apiAddress)
                .sorted()
                .toList();
        return new RegionIdentity(
                name,
                getId(),
                linkAddresses,
                apiAddresses,
                caches.getRegionState().replacedPeerIds(),
                caches.getRegionState().featureLevel());
    }

    @Override
    public @Nullable RegionPair findRegionPair() {
        RegionState state = findState();
        RegionPair pair = state == null ? null : state.findPair();
        return pair != null && findReplacementId() != null ? pair.markReplaced() : pair;
    }

    @Override
    public @Nullable RegionIdentity findPeerIdentity() {
        RegionState state = findState();
        return state == null ? null : state.peer();
    }

    @Override
    public RegionPair pairWith(RegionIdentity peer, boolean issuesOddEpochs, Supplier<@Nullable Integer> checkChange) {
        return pairing.pairWith(peer, issuesOddEpochs, false, checkChange);
    }

    @Override
    public RegionPair replacePeer(
            RegionIdentity peer, boolean issuesOddEpochs, Supplier<@Nullable Integer> checkChange) {
        return pairing.pairWith(peer, issuesOddEpochs, true, checkChange);
    }

    @Override
    public RegionWitness getWitness() {
        return witnessStore.getEntry();
    }

    @Override
    public void updateWitness(UnaryOperator<RegionWitness> update, Supplier<@Nullable Integer> checkChange) {
        witnessStore.updateEntry(update, checkChange);
    }

    public WitnessStore getWitnessStore() {
        return witnessStore;
    }

    @Override
    public CuratorFramework getCurator() {
        return curator;
    }

    @Override
    public void addControllerListener(ControllerListener listener) {
        election.addListener(listener);
    }

    @Override
    public void close() {
        List.of(sessionWorker, placementWorker, electionWorker).forEach(Worker::close);
        curator.close();
    }

    private @Nullable RegionState findState() {
        return caches.region().getValues().get(Znodes.REGION_STATE);
    }

    private void awaitStopOfNodesWithoutLevel() throws InterruptedException {
        var featureLevels = new FeatureLevelStore(curator, caches);
        List<String> nodeNames = featureLevels.listLiveNodesWithoutLevel();
        while (!nodeNames.isEmpty()) {
            LOG.warn("waiting until nodes={} have stopped, because they run a release before 0.4.0", nodeNames);
            Thread.sleep(SYNCHRONIZATION_INTERVAL);
            nodeNames = featureLevels.listLiveNodesWithoutLevel();
        }
    }

    private void handleConnectionState(ConnectionState state) {
        LOG.info("ZooKeeper connection state={}", state);
        if (state.isConnected()) {
            reloadCaches();
        }
    }

    /** A session's callbacks run in order, so the cache that is loaded last stands for all. */
    private CompletableFuture<Void> recordSynchronization() {
        long startNanos = System.nanoTime();
        return caches.placements().synchronizeValues().thenRun(() -> synchronizedNanos = startNanos);
    }

    private void reloadCaches() {
        caches.listCaches().forEach(ZnodeCache::reloadValues);
    }

    private void publishNode() {
        membership.publishNode();
        membership.deleteStaleCandidacies();
    }

    /** A cache's paths are created in order, so its last one exists only if all do. */
    private void createParentZnodes() {
        for (ZnodeCache<?> cache : caches.listCaches()) {
            List<String> paths = cache.getParentPaths();
            if (StoreClient.callStore(() -> curator.checkExists().forPath(paths.getLast()) == null)) {
                paths.forEach(path -> StoreClient.tryWrite(
                        () -> curator.create().creatingParentsIfNeeded().forPath(path)));
            }
        }
    }

    private void retryUntilAvailable(Runnable operation) throws InterruptedException {
        while (true) {
            curator.blockUntilConnected();
            try {
                operation.run();
                return;
            } catch (RegionException failure) {
                if (failure.getKind() != RegionException.Kind.UNAVAILABLE) {
                    throw failure;
                }
                Thread.sleep(Duration.ofMillis(100));
            }
        }
    }
}
