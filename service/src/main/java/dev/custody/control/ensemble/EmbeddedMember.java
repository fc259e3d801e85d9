package dev.custody.control.ensemble;

import dev.custody.control.ensemble.MemberReport.Phase;
import dev.custody.runtime.DescriptorBudget;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's ZooKeeper server, which starts only once {@link Admission} allows it. */
public final class EmbeddedMember implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedMember.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);
    private static final Duration PURGE_INTERVAL = Duration.ofMinutes(10);
    private static final Duration RECOVERY_ORDER_TIMEOUT = Duration.ofMinutes(1);
    private static final int RETAINED_SNAPSHOT_COUNT = 3;

    static {
        // ZooKeeper reads these settings only from system properties.
        Map.of(
                        "zookeeper.db.autocreate", "false",
                        "zookeeper.admin.enableServer", "false",
                        "zookeeper.4lw.commands.whitelist", "",
                        "zookeeper.fastleader.maxNotificationInterval", "400",
                        "zookeeper.leader.maxTimeToWaitForEpoch", "1000",
                        "zookeeper.nio.numSelectorThreads", "1",
                        "zookeeper.nio.numWorkerThreads", "2",
                        "zookeeper.commitProcessor.numWorkerThreads", "2",
                        // A leader would otherwise send followers old log files, which no replay has verified.
                        "zookeeper.snapshotSizeFactor", "-1")
                .forEach(System::setProperty);
        System.setProperty("zookeeper.maxCnxns", Integer.toString(DescriptorBudget.MAX_ZOOKEEPER_CLIENT_COUNT));
        QuorumPeerConfig.setStandaloneEnabled(false);
    }

    private record RecoveryOrder(List<String> excludedMembers, long expiryNanos) {}

    private final Ensemble ensemble;
    private final ZooKeeperMember localMember;
    private final String bindHost;
    private final MemberDirectory directory;
    private final Supplier<@Nullable UUID> regionId;
    private final Consumer<Throwable> fatalHandler;
    private final RecoveryPort recoveryPort;
    private final Thread thread;
    private volatile History storedHistory = History.NONE;

    /** The {@link System#nanoTime} at which the database failed to load; null unless it is still in place and unloaded. */
    private @Nullable Long loadFailureNanos;

    private volatile @Nullable GuardedPeer peer;
    private volatile @Nullable RecoveryOrder recoveryOrder;
    private volatile @Nullable String waitReason;
    private volatile boolean closed;

    /**
     * Loads the database and binds the recovery port.
     *
     * @param regionId that of the region to which the node's data belongs, or null before its first contact
     * @param fatalHandler learns if the server fails later, or if the other members belong to another region
     */
    public EmbeddedMember(
            Ensemble ensemble,
            ZooKeeperMember localMember,
            String bindHost,
            Path dataDirectory,
            Supplier<@Nullable UUID> regionId,
            Consumer<Throwable> fatalHandler)
            throws IOException {
        this.ensemble = ensemble;
        this.localMember = localMember;
        this.bindHost = bindHost;
        this.regionId = regionId;
        this.fatalHandler = fatalHandler;
        directory = new MemberDirectory(dataDirectory);
        reloadHistory();
        recoveryPort = new RecoveryPort(new InetSocketAddress(bindHost, localMember.recoveryPort()));
        thread = Thread.ofPlatform().name("zookeeper-member").daemon().unstarted(() -> {
            try {
                runServer();
            } catch (IOException | InterruptedException | RuntimeException failure) {
                if (!closed) {
                    fatalHandler.accept(failure);
                }
            }
        });
    }

    public void start() {
        recoveryPort.start(this::createReport);
        thread.start();
    }

    public boolean isServing() {
        return createReport().phase() == Phase.SERVING;
    }

    /** Returns null unless {@link Admission} keeps this member from starting its server. */
    @Nullable
    String findWaitReason() {
        return waitReason;
    }

    /** Lets the reachable members elect a leader without {@code excludedMembers}, and lets empty members vote. */
    public void orderRecovery(List<String> excludedMembers) {
        recoveryOrder = new RecoveryOrder(excludedMembers, System.nanoTime() + RECOVERY_ORDER_TIMEOUT.toNanos());
    }

    @Override
    public void close() throws IOException {
        closed = true;
        recoveryPort.close();
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void runServer() throws IOException, InterruptedException {
        while (true) {
            History requiredHistory = awaitAdmission();
            GuardedPeer server =
                    new GuardedPeer(ensemble, localMember, bindHost, directory, requiredHistory, fatalHandler);
            peer = server;
            try {
                server.start();
                if (awaitSynchronization(server)) {
                    LOG.info(
                            "ZooKeeper is serving as {} in epoch {}",
                            server.getServerState(),
                            server.getCurrentEpoch());
                    purgeWhileAlive(server);
                    if (!server.hasRecoveryConflict()) {
                        throw new IllegalStateException("the ZooKeeper server has stopped");
                    }
                }
            } finally {
                server.shutdown();
                server.join();
            }
            reloadHistory();
            peer = null;
        }
    }

    /** Prepares the directory, and returns the history that a leader must have for this member to elect it. */
    private History awaitAdmission() throws IOException, InterruptedException {
        String loggedReason = "";
        for (int roundCount = 0; ; roundCount++) {
            List<MemberReport> reports = RecoveryPort.fetchReports(ensemble);
            checkRegion(reports);
            Admission admission = Admission.decideAdmission(ensemble, reports);
            waitReason = admission.findWaitReason();
            if (loadFailureNanos != null && !(admission instanceof Admission.Wait)) {
                directory.renameDatabaseDirectory();
                loadFailureNanos = null;
            }
            switch (admission) {
                case Admission.Join _ -> {
                    directory.renameDatabaseDirectory();
                    return History.UNREACHABLE;
                }
                case Admission.Bootstrap(History newest) -> {
                    directory.initializeDatabase();
                    return newest;
                }
                case Admission.Elect(History newest) -> {
                    discardSupersededGeneration(newest);
                    return newest;
                }
                case Admission.Recover(History newest, long nextEpoch) -> {
                    LOG.warn("recovering ZooKeeper on an operator's order from {}", newest);
                    discardSupersededGeneration(newest);
                    // ZooKeeper would elect this member for its epoch, although it lacks transactions.
                    if (storedHistory.compareTo(newest) > 0) {
                        directory.renameDatabaseDirectory();
                    }
                    directory.initializeDatabase();
                    directory.raiseAcceptedEpoch(nextEpoch);
                    return newest;
                }
                case Admission.Wait(String reason) -> {
                    if (!reason.equals(loggedReason)) {
                        LOG.info("ZooKeeper has no quorum: {}", reason);
                    }
                    loggedReason = reason;
                    Thread.sleep(roundCount < 100 ? POLL_INTERVAL : MAX_POLL_INTERVAL);
                    if (loadFailureNanos != null && System.nanoTime() - loadFailureNanos >= RELOAD_INTERVAL.toNanos()) {
                        reloadHistory();
                    }
                }
            }
        }
    }

    /** A database that does not load stays in place until the others admit this member, because all may have the same brief fault. */
    private void reloadHistory() {
        History history = directory.tryLoadHistory();
        storedHistory = history == null ? History.NONE : history;
        loadFailureNanos = history == null ? System.nanoTime() : null;
    }

    /** Histories of two regions cannot be compared, and joining would discard the local database. */
    private void checkRegion(List<MemberReport> reports) {
        UUID localId = regionId.get();
        UUID establishedId = Admission.findEstablishedRegion(ensemble, reports);
        if (localId != null && establishedId != null && !localId.equals(establishedId)) {
            throw new IllegalArgumentException(
                    "data_directory belongs to region_id=%s, but zookeeper_members hold region_id=%s; start this node with its present disk, or with an empty one"
                            .formatted(localId, establishedId));
        }
    }

    /** A member that a recovery excluded may hold commits that were given up, which ZooKeeper cannot always undo. */
    private void discardSupersededGeneration(History newest) throws IOException {
        if (storedHistory.getGeneration() < newest.getGeneration()) {
            directory.renameDatabaseDirectory();
        }
    }

    /** Returns false if the election outlasts its timeout: the reports that admitted the server may be outdated. */
    private static boolean awaitSynchronization(GuardedPeer server) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
        while (!server.hasSynchronized()) {
            if (!server.isAlive() || (server.getPhase() == Phase.ELECTING && System.nanoTime() - deadlineNanos > 0)) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private void purgeWhileAlive(GuardedPeer server) throws IOException, InterruptedException {
        do {
            PurgeTxnLog.purge(directory.path().toFile(), directory.path().toFile(), RETAINED_SNAPSHOT_COUNT);
        } while (!server.join(PURGE_INTERVAL));
    }

    private MemberReport createReport() {
        GuardedPeer server = peer;
        History history = server == null ? storedHistory : server.findElectingHistory();
        if (history != null && server != null && !server.hasSynchronized() && storedHistory.truncated()) {
            history = history.withState(history.epoch(), true);
        }
        Phase phase = server == null ? Phase.ELECTING : server.getPhase();
        RecoveryOrder order = recoveryOrder;
        if (order != null && (phase == Phase.SERVING || System.nanoTime() - order.expiryNanos() > 0)) {
            recoveryOrder = null;
            order = null;
        }
        return new MemberReport(
                ensemble,
                localMember.name(),
                phase,
                history,
                order == null ? null : new MemberReport.Recovery(order.excludedMembers()),
                regionId.get(),
                MemberReport.PROTOCOL_VERSION,
                server == null ? storedHistory.recoveryIds() : server.readRecoveryIds());
    }
}
