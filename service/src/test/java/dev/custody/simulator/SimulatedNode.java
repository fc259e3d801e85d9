package dev.custody.simulator;

import dev.custody.control.jobs.JobController;
import dev.custody.gateway.Gateway;
import dev.custody.group.ReplicaStates;
import dev.custody.group.Shard;
import dev.custody.group.delta.EncoderResources;
import dev.custody.group.delta.TransferOptions;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.primary.NodeBranchLoad;
import dev.custody.group.primary.ShardContext;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.GroupRecovery;
import dev.custody.replication.ReplicaManager;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.simulation.BackloggedStore;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.DiskShardStore;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One node with one shard: the production storage, replication, group, gateway and job code on simulated devices. */
final class SimulatedNode {
    private static final long LINK_BYTES_PER_SECOND = 100_000_000;

    /** What dies with the process. */
    record NodeProcess(
            NodeId id,
            SimulatedEventLoop loop,
            BackloggedStore store,
            GroupClient client,
            Gateway gateway,
            JobController jobs,
            SimulatedRegion region) {}

    private final String name;
    private final SimulatedRegion region;
    private final Scheduler scheduler;
    private final Set<String> damageMessages = new LinkedHashSet<>();
    private InMemoryVolume volume;
    private InMemoryVolume savedVolume;
    private NodeProcess process;
    private ReplicaManager replicaManager;
    private boolean hasCrashed;
    private long fullUntilMillis = Long.MIN_VALUE;
    private boolean assumesSaturatedLink;
    private long linkBytesPerSecond = LINK_BYTES_PER_SECOND;
    private TransferOptions transferOptions = TransferOptions.SMALL;
    private StorageOptions storageOptions = StorageOptions.SMALL;

    SimulatedNode(String name, SimulatedRegion region, Scheduler scheduler) {
        this.name = name;
        this.region = region;
        this.scheduler = scheduler;
        this.volume = new InMemoryVolume();
        this.savedVolume = new InMemoryVolume();
    }

    String getName() {
        return name;
    }

    /** Returns the latest process, which may have been killed. */
    NodeProcess getProcess() {
        return process;
    }

    InMemoryVolume getVolume() {
        return volume;
    }

    Optional<GroupState> findGroupState(UUID groupId) {
        return ReplicaStates.findState(replicaManager, groupId);
    }

    ReplicaManager getReplicaManager() {
        return replicaManager;
    }

    /** Lists the damage that the store has reported in any boot. */
    List<String> listDamageMessages() {
        return List.copyOf(damageMessages);
    }

    boolean isAlive() {
        return !process.loop().isKilled();
    }

    void start() {
        NodeId id = new NodeId(name, scheduler.getRandom().nextLong(1, Long.MAX_VALUE));
        SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
        loop.setMaxBackgroundDelay(Duration.ofMillis(1 + scheduler.getRandom().nextInt(15)));
        ShardContext context = region.connectNode(id, loop);
        FlowScheduler flows =
                new LinkCoordinator(loop, () -> linkBytesPerSecond).attachShard(0, loop, context.regionNetwork());
        TransferOptions options =
                transferOptions.withSaturatedLinkAssumed(assumesSaturatedLink || id.bootId() % 2 == 0);
        // Only chunks of the default size fill a window by themselves.
        boolean assumesLimitedNetwork =
                transferOptions.equals(TransferOptions.SMALL) && (assumesSaturatedLink || id.bootId() % 3 == 0);
        var transfers = new TransferScheduler(
                loop,
                context.linkNetwork(),
                flows,
                new IntakeCredit(assumesLimitedNetwork),
                options,
                EncoderResources.SMALL);
        var store = new BackloggedStore(DiskShardStore.open(loop, volume, storageOptions));
        store.setDamageObserver(damage -> damageMessages.add(damage.getMessage()));
        Shard shard = new Shard(context, store, transfers, new NodeBranchLoad());
        loop.execute(shard::start);
        replicaManager = shard.getReplicaManager();
        process = new NodeProcess(
                id,
                loop,
                store,
                shard.getClient(),
                new Gateway(getName(), loop, shard.getClient(), context.catalog(), shard.getLocalClients()),
                new JobController(region.getJobStore(), shard.getClient(), loop, region::getPair),
                region);
    }

    /** Runs {@code group recover --accept-data-loss} through this node. It completes with whether a plan was stored. */
    CompletableFuture<Boolean> recoverGroup(Placement placement, Set<String> lostNodes) {
        var recovery = new GroupRecovery(placement, region.getCatalog().listStorageNodes(), lostNodes);
        ReplicaManager manager = replicaManager;
        return CompletableFuture.supplyAsync(
                        () -> manager.surveyCopies(placement, recovery.listSurveyedNodes(List.of())), process.loop())
                .thenCompose(Function.identity())
                .thenApply(reports -> recovery.planRecovery(reports, true) instanceof GroupRecovery.Plan.Accepted plan
                        && region.getCatalog().compareAndSet(plan.proposal()));
    }

    /** Cuts the power, which drops or tears whatever was not synced. */
    void crash() {
        hasCrashed = true;
        process.loop().kill();
        volume.crash(scheduler.getRandom());
    }

    boolean hasCrashed() {
        return hasCrashed;
    }

    boolean wasFullSince(long timeMillis) {
        return fullUntilMillis >= timeMillis;
    }

    void fillVolume() {
        fullUntilMillis = Long.MAX_VALUE;
        volume.setCapacityBytes(0);
    }

    void freeVolume() {
        fullUntilMillis = Math.min(fullUntilMillis, scheduler.getTimeMillis());
        volume.setCapacityBytes(1L << 40);
    }

    /** Takes effect at the next start. */
    void setMaxStateBytes(long byteCount) {
        storageOptions = storageOptions.withMaxStateBytes(byteCount);
    }

    /** Takes effect at the next start. */
    void setStorageOptions(StorageOptions options) {
        storageOptions = options;
    }

    /** Takes effect at the next start. Otherwise half of the processes assume it. */
    void assumeSaturatedLink() {
        assumesSaturatedLink = true;
    }

    void setLinkRate(long bytesPerSecond) {
        linkBytesPerSecond = bytesPerSecond;
    }

    /** Applies from the next start. */
    void setTransferOptions(TransferOptions options) {
        transferOptions = options;
    }

    void saveDisk() {
        savedVolume = volume.copy();
    }

    void rollBackDisk() {
        volume = savedVolume.copy();
    }

    void wipeDisk() {
        volume = new InMemoryVolume();
    }
}
