package dev.custody.node;

import dev.custody.api.ApiServer;
import dev.custody.api.JobWarmUp;
import dev.custody.config.ProductVersion;
import dev.custody.control.AuditTrail;
import dev.custody.control.NodeRegistration;
import dev.custody.control.Worker;
import dev.custody.control.ZooKeeperAuditTrail;
import dev.custody.control.ZooKeeperChangeRequestCounter;
import dev.custody.control.ZooKeeperRegion;
import dev.custody.control.ensemble.Ensemble;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.EnsembleTls;
import dev.custody.control.ensemble.MemberSelector;
import dev.custody.control.jobs.JobController;
import dev.custody.control.jobs.JobPruner;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.ZooKeeperJobStore;
import dev.custody.model.FeatureLevels;
import dev.custody.model.NodeId;
import dev.custody.model.Units;
import dev.custody.node.monitoring.LocalNodeMonitor;
import dev.custody.node.monitoring.MonitoredNode;
import dev.custody.security.FileReloader;
import dev.custody.servers.process.HostShutdown;
import dev.custody.servers.process.ProcessDriver;
import dev.custody.witness.WitnessAgent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.Security;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles one node process. The design is crash-only: a shutdown saves nothing, and every start is a recovery.
 */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int FATAL_EXIT_CODE = 1;

    /** custody.service restarts the node after any other exit code. */
    private static final int REGION_STOP_EXIT_CODE = 10;

    /** ZooKeeper's members keep serving for this long, so that every node with a session receives the order. */
    private static final Duration REGION_STOP_DELAY = Duration.ofSeconds(5);

    private static final Duration MAX_STALE_ADDRESS_AGE = Duration.ofDays(3650);

    private Node() {}

    /**
     * Runs the node until the process ends. It throws only if the node cannot start, and the caller must then exit the
     * process.
     */
    public static void run(Path configurationFile) throws IOException, InterruptedException {
        // The JDK reads this before its first lookup. A name whose lookup fails then keeps its last addresses.
        Security.setProperty("networkaddress.cache.stale.ttl", Long.toString(MAX_STALE_ADDRESS_AGE.toSeconds()));
        NodeLog.startQueue();
        Thread startupHook = Thread.ofPlatform().name("shutdown").unstarted(NodeLog::stopQueue);
        Runtime.getRuntime().addShutdownHook(startupHook);

        NodeConfiguration configuration = NodeConfiguration.load(configurationFile);
        HostChecks.checkHost();
        var reloader = new FileReloader();
        NodeSecurity security = NodeSecurity.readFiles(configuration, reloader);
        Supplier<ReloadedSettings> settings = reloader.watchFile(configurationFile, ReloadedSettings::loadFile);
        new Worker("file-reloader", Node::haltProcess).scheduleRepeatedly(FileReloader.INTERVAL, reloader::reloadFiles);
        DataDirectory directory =
                DataDirectory.open(configuration.dataDirectory(), configuration.name(), configuration.region());
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        NodeId nodeId = new NodeId(configuration.name(), new SecureRandom().nextLong(1, Long.MAX_VALUE));
        LOG.info(
                "starting node={} region={} version={} boot_id={}",
                nodeId.name(),
                configuration.region(),
                ProductVersion.readVersion(),
                nodeId.bootId());
        maintainReserveFile(directory);

        // ZooKeeper's election takes longest, so everything else starts while it runs.
        SSLContext socketContext = security.findSocketContext();
        if (socketContext != null) {
            EnsembleTls.enableTls(socketContext);
        }
        Ensemble ensemble = new Ensemble(configuration.region(), configuration.zookeeperMembers());
        EnsembleAccess ensembleAccess = EnsembleAccess.start(
                ensemble,
                nodeId.name(),
                configuration.bindHost(),
                directory.getZooKeeperPath(),
                directory::findRegionId,
                Node::haltProcess);
        DataPlane dataPlane = new DataPlane(configuration, settings, security, nodeId, directory, Node::haltProcess);
        ZooKeeperRegion region = new ZooKeeperRegion(
                configuration.region(),
                new MemberSelector(ensemble, nodeId.name()),
                () -> createRegistration(configuration, settings.get(), directory),
                directory::getAvailableBytes,
                Node::haltProcess);
        WitnessAgent witness = dataPlane.createWitnessAgent(region);
        JobStore jobStore = new ZooKeeperJobStore(region.getCurator());
        AuditTrail auditTrail = ZooKeeperAuditTrail.start(region.getCurator(), new Worker("audit", Node::haltProcess));
        var monitor = new LocalNodeMonitor(new MonitoredNode(
                nodeId,
                directory::getCapacityBytes,
                directory::getAvailableBytes,
                region,
                ensembleAccess,
                dataPlane,
                dataPlane,
                dataPlane.getInstruments(),
                security.tls(),
                witness));
        var apiSettings = new ApiServer.Settings(
                nodeId.name(),
                configuration.bindHost(),
                configuration.apiPort(),
                security.tokens(),
                socketContext,
                Runtime.getRuntime().maxMemory() / 4,
                Units.parseDuration(configuration.maxHoldDuration()));
        ApiServer.start(
                apiSettings,
                region,
                region.createMaintenance(ensembleAccess, dataPlane),
                dataPlane,
                dataPlane,
                jobStore,
                auditTrail,
                new ZooKeeperChangeRequestCounter(region.getCurator()),
                monitor);

        ensembleAccess.awaitQuorum(monitor::setQuorumWaitReason);
        region.connect();
        directory.bindToRegion(region.getId());
        region.followStopOrders(() -> exitForRegionStop(monitor));
        region.setLocalBoot(nodeId.bootId(), dataPlane.getInstruments()::hasHungDisk, monitorHostShutdown(directory));
        region.join();
        dataPlane.start(region, auditTrail, witness);
        region.addControllerListener(
                new JobController(jobStore, dataPlane, dataPlane.createLoop("jobs"), region::findRegionPair));
        JobPruner jobPruner = new JobPruner(region.getCurator(), jobStore);
        region.addControllerListener(jobPruner);
        Worker jobWorker = new Worker("job-maintenance", Node::haltProcess);
        jobWorker.scheduleRepeatedly(JobPruner.ROUND_INTERVAL, jobPruner::runRound);
        jobWorker.execute(() -> JobWarmUp.runWarmUp(jobStore));
        region.startElection(Units.parseDuration(configuration.repairDelay()));
        region.withdrawCandidacyWhile(dataPlane.getInstruments()::hasIsolatedShard);
        Runtime.getRuntime()
                .addShutdownHook(Thread.ofPlatform().name("shutdown").unstarted(() -> {
                    monitor.markStopping();
                    dataPlane.handOverGroups();
                    NodeLog.stopQueue();
                }));
        Runtime.getRuntime().removeShutdownHook(startupHook);
        monitor.markStarted();
        LOG.info(
                "node={} is ready with {} groups",
                nodeId.name(),
                region.listPlacements().size());
        Thread.currentThread().join();
    }

    /** Throws if a node could not start on this host with the credentials that {@code configuration} names. */
    public static void checkPrerequisites(NodeConfiguration configuration) {
        HostChecks.checkHost();
        try {
            ProcessDriver.checkAdoption(configuration.dataDirectory());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        NodeSecurity.readFiles(configuration, new FileReloader());
    }

    /** Blocks while the file system is too full for the node to run. */
    private static void maintainReserveFile(DataDirectory directory) throws InterruptedException {
        ReserveFile reserveFile = new ReserveFile(directory.getPath());
        reserveFile.waitForSpace();
        reserveFile.updateAllocation();
        new Worker("reserve-file", Node::haltProcess)
                .scheduleRepeatedly(ReserveFile.UPDATE_INTERVAL, reserveFile::updateAllocation);
    }

    /** The marker is read on a thread of its own, because a node with a hung disk must still publish its liveness. */
    private static BooleanSupplier monitorHostShutdown(DataDirectory directory) {
        var shutdown = new HostShutdown(directory.getPath());
        var isShuttingDown = new AtomicBoolean();
        new Worker("host-shutdown", Node::haltProcess).scheduleRepeatedly(FileReloader.INTERVAL, () -> {
            try {
                isShuttingDown.set(shutdown.isInProgress());
            } catch (IOException exception) {
                LOG.debug("cannot read the shutdown marker", exception);
            }
        });
        return isShuttingDown::get;
    }

    private static NodeRegistration createRegistration(
            NodeConfiguration configuration, ReloadedSettings settings, DataDirectory directory) {
        return new NodeRegistration(
                configuration.name(),
                configuration.rack(),
                configuration.storage(),
                configuration.formatAdvertisedAddress(configuration.apiPort()),
                configuration.formatAdvertisedAddress(configuration.nbdPort()),
                configuration.formatAdvertisedAddress(configuration.nodePort()),
                configuration.advertisedLinkAddress(),
                directory.getCapacityBytes(),
                settings.drivers().keySet().stream().sorted().toList(),
                settings.listQemuDriverNames(),
                ProductVersion.readVersion(),
                FeatureLevels.SUPPORTED);
    }

    /** Skips the shutdown hook, whose handover would remove this node from the in-sync sets. */
    private static void exitForRegionStop(LocalNodeMonitor monitor) {
        LOG.info("the region is stopping; exiting after delay={}", REGION_STOP_DELAY);
        monitor.markStopping();
        CompletableFuture.delayedExecutor(REGION_STOP_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    NodeLog.stopQueue();
                    Runtime.getRuntime().halt(REGION_STOP_EXIT_CODE);
                });
    }

    /** After a defect or a failed disk, no state in memory can be trusted, so no other code may run. */
    private static void haltProcess(Throwable failure) {
        try {
            LOG.error("halting the node", failure);
            NodeLog.stopQueue();
        } finally {
            Runtime.getRuntime().halt(FATAL_EXIT_CODE);
        }
    }
}
