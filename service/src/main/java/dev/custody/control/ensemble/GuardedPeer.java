package dev.custody.control.ensemble;

import dev.custody.control.ensemble.MemberReport.Phase;
import dev.custody.runtime.ConnectionLimit;
import dev.custody.runtime.DescriptorBudget;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.SyncedLearnerTracker;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that, until it has first synchronized with a quorum, helps to elect only a leader whose history is
 * at least {@code requiredHistory}. It never follows a leader that lacks one of its {@link RecoveryIds}, and stops instead.
 */
final class GuardedPeer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedPeer.class);
    private static final int TICK_MILLIS = 500;
    private static final int INITIAL_SYNC_TICKS = 20;
    private static final int HEARTBEAT_TIMEOUT_TICKS = 5;
    private static final int FAST_LEADER_ELECTION = 3;
    private static final int UNLIMITED_CONNECTIONS_PER_HOST = 0;
    private static final int DEFAULT_BACKLOG = -1;
    private static final Duration ELECTION_REDIAL_INTERVAL = Duration.ofSeconds(5);

    /** Longer than the heartbeat timeout, after which the other followers of a stuck leader hold an election too. */
    private static final Duration REJOIN_DELAY = Duration.ofSeconds(4);

    /** Followers that lose the same packet time out together, and must not take each other for followers still. */
    private static final Duration FIRST_REJOIN_DELAY = Duration.ofMillis(500);

    private static final long NO_LEADER = -1;

    private final Ensemble ensemble;
    private final MemberDirectory directory;
    private final History requiredHistory;
    private final ZKDatabase database;
    private final ServerCnxnFactory clientListener;
    private volatile boolean synchronizedOnce;
    private volatile boolean recoveryConflict;
    private volatile @Nullable History electingHistory;

    /** Whether this member has synchronized with the winner of the last election. */
    private volatile boolean hasJoinedLastWinner;

    GuardedPeer(
            Ensemble ensemble,
            ZooKeeperMember localMember,
            String bindHost,
            MemberDirectory directory,
            History requiredHistory,
            Consumer<Throwable> fatalHandler)
            throws IOException {
        this.ensemble = ensemble;
        this.directory = directory;
        this.requiredHistory = requiredHistory;
        InetSocketAddress clientAddress = new InetSocketAddress(bindHost, localMember.clientPort());
        setDaemon(true);
        setMyid(ensemble.getServerId(localMember));
        setElectionType(FAST_LEADER_ELECTION);
        setTickTime(TICK_MILLIS);
        setInitLimit(INITIAL_SYNC_TICKS);
        setSyncLimit(HEARTBEAT_TIMEOUT_TICKS);
        setMinSessionTimeout(2 * TICK_MILLIS);
        setMaxSessionTimeout(60 * TICK_MILLIS);
        setTxnFactory(directory.openLog(fatalHandler));
        database = new ZKDatabase(getTxnFactory());
        setZKDatabase(database);
        setQuorumVerifier(new QuorumMaj(describeServers(ensemble)), false);
        initConfigInZKDatabase();
        // Otherwise the quorum and election ports bind the member's host, which must then be bindHost.
        setQuorumListenOnAllIPs(clientAddress.getAddress().isAnyLocalAddress());
        setMultiAddressEnabled(false);
        clientListener = ServerCnxnFactory.createFactory();
        clientListener.configure(
                clientAddress, UNLIMITED_CONNECTIONS_PER_HOST, DEFAULT_BACKLOG, EnsembleTls.isEnabled());
        setCnxnFactory(clientListener);
        setSslQuorum(EnsembleTls.isEnabled());
        initialize();
    }

    boolean hasSynchronized() {
        return synchronizedOnce;
    }

    /** Returns whether the server has stopped because an election's winner holds another recovery's database. */
    boolean hasRecoveryConflict() {
        return recoveryConflict;
    }

    /** Returns the complete history during an election, and null at any other time. */
    @Nullable
    History findElectingHistory() {
        return electingHistory;
    }

    List<String> readRecoveryIds() {
        return RecoveryIds.readIds(database.getDataTree());
    }

    Phase getPhase() {
        if (electingHistory != null) {
            return Phase.ELECTING;
        }
        return getZabState() == ZabState.BROADCAST ? Phase.SERVING : Phase.SYNCHRONIZING;
    }

    @Override
    public synchronized void start() {
        super.start();
        if (clientListener instanceof NettyServerCnxnFactory factory) {
            Channel listener = factory.getParentChannel();
            listener.pipeline().addFirst(new ClientHandshakeLimit(listener));
        }
    }

    @Override
    public void setZabState(ZabState state) {
        super.setZabState(state);
        if (state == ZabState.BROADCAST) {
            synchronizedOnce = true;
            hasJoinedLastWinner = true;
        }
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        directory.saveVerifiedEpoch(epoch);
        super.setCurrentEpoch(epoch);
    }

    @Override
    public QuorumCnxManager createCnxnManager() {
        return new ElectionConnections(this);
    }

    @Override
    protected Election createElectionAlgorithm(int electionAlgorithm) {
        QuorumCnxManager connections = createCnxnManager();
        connections.listener.start();
        GuardedElection election = new GuardedElection(connections);
        election.start();
        return election;
    }

    /** ZooKeeper starts a thread for every connection to the quorum port, and has no setting that limits them. */
    @Override
    protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
        var handshakes = new ConnectionLimit<LearnerHandler>(
                "quorum_port",
                DescriptorBudget.MAX_HANDSHAKE_COUNT,
                displaced -> IOUtils.closeStream(displaced.getSocket()));
        return new Leader(this, new LeaderZooKeeperServer(log, this, database)) {
            @Override
            public void addLearnerHandler(LearnerHandler handler) {
                super.addLearnerHandler(handler);
                handshakes.tryAddConnection(handler);
            }

            // A handler calls this on its own thread, once its follower has passed TLS and named itself.
            @Override
            public long getEpochToPropose(long serverId, long lastAcceptedEpoch)
                    throws InterruptedException, IOException {
                if (Thread.currentThread() instanceof LearnerHandler handler) {
                    handshakes.removeConnection(handler);
                }
                return super.getEpochToPropose(serverId, lastAcceptedEpoch);
            }

            @Override
            public void removeLearnerHandler(LearnerHandler handler) {
                super.removeLearnerHandler(handler);
                handshakes.removeConnection(handler);
            }
        };
    }

    /**
     * Returns how long a member that has lost its leader waits for the other followers to lose it too. One that is stuck in its
     * synchronization still counts as a follower, so two of them that time out in turn would keep the leader in office for good.
     */
    static Duration chooseRejoinDelay(boolean hasJoined, Duration timeSinceElection) {
        Duration syncTimeout = Duration.ofMillis((long) INITIAL_SYNC_TICKS * TICK_MILLIS);
        if (hasJoined) {
            return FIRST_REJOIN_DELAY;
        }
        return timeSinceElection.compareTo(syncTimeout.dividedBy(2)) < 0
                ? REJOIN_DELAY
                : syncTimeout.plus(REJOIN_DELAY);
    }

    private static Map<Long, QuorumServer> describeServers(Ensemble ensemble) {
        Map<Long, QuorumServer> servers = new HashMap<>();
        for (ZooKeeperMember member : ensemble.members()) {
            long serverId = ensemble.getServerId(member);
            servers.put(
                    serverId,
                    new QuorumServer(
                            serverId,
                            new InetSocketAddress(member.host(), member.quorumPort()),
                            new InetSocketAddress(member.host(), member.electionPort())));
        }
        return servers;
    }

    private final class GuardedElection extends FastLeaderElection {
        private final QuorumCnxManager connections;
        private final CountDownLatch shutdownSignal = new CountDownLatch(1);
        private long startNanos;
        private long endNanos = System.nanoTime();
        private Duration rejoinDelay = REJOIN_DELAY;

        /** The leader with which this member has just lost contact, once it is known to be leading still. */
        private long stuckLeaderId;

        private long lastWinnerId = NO_LEADER;

        GuardedElection(QuorumCnxManager connections) {
            super(GuardedPeer.this, connections);
            this.connections = connections;
        }

        @Override
        public Vote lookForLeader() throws InterruptedException {
            Thread redialer = Thread.ofPlatform()
                    .name("zookeeper-election-redial")
                    .daemon()
                    .start(this::redialUntilInterrupted);
            try {
                electingHistory = History.readHistory(getCurrentEpoch(), getLastLoggedZxid(), database.getDataTree());
                abstainAfterLeading();
                startNanos = System.nanoTime();
                rejoinDelay = chooseRejoinDelay(hasJoinedLastWinner, Duration.ofNanos(startNanos - endNanos));
                stuckLeaderId = NO_LEADER;
                Vote winner = super.lookForLeader();
                lastWinnerId = winner == null ? NO_LEADER : winner.getId();
                hasJoinedLastWinner = false;
                endNanos = System.nanoTime();
                if (winner != null && winner.getId() != getMyId()) {
                    checkRecoveries(winner);
                }
                return winner;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            } finally {
                electingHistory = null;
                redialer.interrupt();
            }
        }

        /**
         * A leader that loses large packets has logged a proposal that its followers lack. It would therefore win every election,
         * and fail each synchronization. Any quorum without it holds all that was committed, and gets the time to elect another.
         */
        private void abstainAfterLeading() throws InterruptedException {
            if (lastWinnerId == getMyId()) {
                var _ = shutdownSignal.await(REJOIN_DELAY.toMillis(), TimeUnit.MILLISECONDS);
            }
        }

        @Override
        public void shutdown() {
            super.shutdown();
            shutdownSignal.countDown();
        }

        /** Votes carry no recovery IDs, and synchronization would take equal zxids of two recoveries for equal transactions. */
        private void checkRecoveries(Vote winner) {
            List<String> localIds = readRecoveryIds();
            if (localIds.isEmpty()) {
                return;
            }
            // The election has ended, so other members are answered with the current vote during the request.
            setCurrentVote(winner);
            ZooKeeperMember leaderMember = ensemble.getMember(winner.getId());
            MemberReport report = RecoveryPort.fetchReport(ensemble, leaderMember);
            if (report == null) {
                setPeerState(ServerState.LOOKING);
            } else if (!report.recoveryIds().containsAll(localIds)) {
                LOG.warn(
                        "member {} won the election with recovery_ids={}, but the local database has {}",
                        leaderMember.name(),
                        report.recoveryIds(),
                        localIds);
                recoveryConflict = true;
                GuardedPeer.this.shutdown();
            }
        }

        /**
         * Election connections have no timeout, so after an outage their votes would wait up to two minutes for TCP's next
         * retransmission. The election dials again, and resends its vote, when they are closed.
         */
        private void redialUntilInterrupted() {
            try {
                while (true) {
                    Thread.sleep(ELECTION_REDIAL_INTERVAL);
                    connections.softHalt();
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }

        /**
         * For a candidate that is too old, counts only the members that already lead or follow. Each of them either has
         * not restarted or has applied this rule, so a quorum of them is safe to join.
         */
        @Override
        protected SyncedLearnerTracker getVoteTracker(Map<Long, Vote> votes, Vote candidate) {
            Map<Long, Vote> countedVotes = new HashMap<>(votes);
            History candidateHistory = new History(candidate.getPeerEpoch(), candidate.getZxid());
            if (!synchronizedOnce && candidateHistory.compareTo(requiredHistory) < 0) {
                countedVotes.values().removeIf(vote -> vote.getState() == ServerState.LOOKING);
            }
            // The followers of a leader with a slow disk time out in turn, and each would rejoin because the other
            // still follows.
            if (candidate.getId() == lastWinnerId
                    && isRejoinDelayed()
                    && countedVotes.values().removeIf(vote -> vote.getState() != ServerState.LOOKING)
                    && candidate.getState() != ServerState.LOOKING) {
                stuckLeaderId = candidate.getId();
            }
            return super.getVoteTracker(countedVotes, candidate);
        }

        /** Each answer of a stuck leader would otherwise count as a better candidate, and keep the election from ending. */
        @Override
        protected boolean totalOrderPredicate(
                long newId, long newZxid, long newEpoch, long currentId, long currentZxid, long currentEpoch) {
            return !(newId == stuckLeaderId && isRejoinDelayed())
                    && super.totalOrderPredicate(newId, newZxid, newEpoch, currentId, currentZxid, currentEpoch);
        }

        private boolean isRejoinDelayed() {
            return System.nanoTime() - startNanos < rejoinDelay.toNanos();
        }
    }
}
