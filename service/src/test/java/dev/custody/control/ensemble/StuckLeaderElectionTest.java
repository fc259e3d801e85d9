package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs elections without the servers. The order of votes over sockets is not deterministic, so most tests queue them. */
final class StuckLeaderElectionTest {
    private static final int LOOKING = 0;
    private static final int FOLLOWING = 1;
    private static final int LEADING = 2;

    @Test
    void followersThatTimeOutTogetherDoNotRejoinTheirLeader(@TempDir Path path) throws Exception {
        Ensemble ensemble = new TestEnsemble(path, "a", "b", "c").getEnsemble();
        var directory = new MemberDirectory(path);
        directory.initializeDatabase();
        var peer = new GuardedPeer(
                ensemble, ensemble.findMember("a"), "127.0.0.1", directory, History.NONE, Assertions::fail);
        var election = (FastLeaderElection) peer.createElectionAlgorithm(peer.getElectionType());
        try {
            enqueueVote(election, 3, LOOKING, 3, 1);
            assertThat(awaitWinner(election)).isEqualTo(3);
            peer.setZabState(QuorumPeer.ZabState.BROADCAST);
            peer.setPeerState(ServerState.LOOKING);

            // Member 2 answers just before its own timeout.
            enqueueVote(election, 3, LEADING, 3, 1);
            enqueueVote(election, 2, FOLLOWING, 3, 1);
            enqueueVote(election, 2, LOOKING, 2, 2);

            assertThat(awaitWinner(election)).isEqualTo(2);
        } finally {
            election.shutdown();
            peer.shutdown();
        }
    }

    @Test
    void followerWhoseSynchronizationTimedOutOutwaitsTheOtherFollowers() {
        Duration syncTimeout = Duration.ofSeconds(10);

        assertThat(GuardedPeer.chooseRejoinDelay(false, syncTimeout)).isGreaterThan(syncTimeout);
        assertThat(GuardedPeer.chooseRejoinDelay(false, Duration.ofSeconds(1))).isLessThan(syncTimeout);
        assertThat(GuardedPeer.chooseRejoinDelay(true, Duration.ofHours(1))).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void stuckLeadersVoteDoesNotInterruptFinalWait(@TempDir Path path) throws Exception {
        Ensemble ensemble = new TestEnsemble(path, "a", "b", "c").getEnsemble();
        var directory = new MemberDirectory(path);
        directory.initializeDatabase();
        var peer = new GuardedPeer(
                ensemble, ensemble.findMember("a"), "127.0.0.1", directory, History.NONE, Assertions::fail);
        var election = (FastLeaderElection) peer.createElectionAlgorithm(peer.getElectionType());
        try {
            enqueueVote(election, 3, LOOKING, 3, 1);
            assertThat(awaitWinner(election)).isEqualTo(3);
            // The synchronization with member 3 has failed.
            peer.setPeerState(ServerState.LOOKING);

            enqueueVote(election, 3, LEADING, 3, 1);
            enqueueVote(election, 2, LOOKING, 2, 2);
            var winner = new FutureTask<>(() -> awaitWinner(election));
            Thread.ofPlatform().daemon().start(winner);
            // Member 1's own votes complete the quorum at an unknown time. The final wait after them lasts 200 ms.
            for (int index = 0; index < 10; index++) {
                enqueueVote(election, 3, LEADING, 3, 1);
                Thread.sleep(50);
            }

            assertThat(winner.get()).isEqualTo(2);
        } finally {
            election.shutdown();
            peer.shutdown();
        }
    }

    @Test
    void formerLeaderAdoptsTheWinnerThatTheOthersElectMeanwhile(@TempDir Path path) throws Exception {
        Ensemble ensemble = new TestEnsemble(path, "a", "b", "c").getEnsemble();
        List<GuardedPeer> peers = new ArrayList<>();
        List<FastLeaderElection> elections = new ArrayList<>();
        try {
            for (String name : List.of("a", "b", "c")) {
                var directory = new MemberDirectory(Files.createDirectories(path.resolve(name)));
                directory.initializeDatabase();
                var peer = new GuardedPeer(
                        ensemble, ensemble.findMember(name), "127.0.0.1", directory, History.NONE, Assertions::fail);
                peer.setCurrentVote(new Vote(peer.getMyId(), 0, 0));
                peers.add(peer);
                elections.add((FastLeaderElection) peer.createElectionAlgorithm(peer.getElectionType()));
            }
            // Member 2 sits out the first round, so member 3 needs member 1 and wins in any order of the votes.
            var firstWinner = startElection(peers.get(0), elections.get(0));
            assertThat(startElection(peers.get(2), elections.get(2)).get()).isEqualTo(3);
            assertThat(firstWinner.get()).isEqualTo(3);
            assertThat(startElection(peers.get(1), elections.get(1)).get()).isEqualTo(3);

            // The synchronization has failed, and member 3 still has the best vote.
            peers.forEach(peer -> peer.setPeerState(ServerState.LOOKING));
            var formerLeadersWinner = startElection(peers.get(2), elections.get(2));
            var followersWinner = startElection(peers.get(0), elections.get(0));

            assertThat(startElection(peers.get(1), elections.get(1)).get()).isEqualTo(2);
            assertThat(followersWinner.get()).isEqualTo(2);
            assertThat(formerLeadersWinner.get()).isEqualTo(2);
        } finally {
            elections.forEach(FastLeaderElection::shutdown);
            peers.forEach(GuardedPeer::shutdown);
        }
    }

    private static FutureTask<Long> startElection(GuardedPeer peer, FastLeaderElection election) {
        var winner = new FutureTask<>(() -> {
            Vote vote = assertTimeoutPreemptively(TestEnsemble.TIMEOUT, election::lookForLeader);
            peer.setCurrentVote(vote);
            return vote.getId();
        });
        Thread.ofPlatform().daemon().start(winner);
        return winner;
    }

    private static long awaitWinner(FastLeaderElection election) {
        return assertTimeoutPreemptively(TestEnsemble.TIMEOUT, election::lookForLeader)
                .getId();
    }

    /** The candidate's zxid and epoch are 0, so the higher server ID wins. */
    private static void enqueueVote(
            FastLeaderElection election, long senderId, int senderState, long candidateId, long round)
            throws ReflectiveOperationException {
        ByteBuffer vote = ByteBuffer.allocate(40)
                .putInt(senderState)
                .putLong(candidateId)
                .putLong(0)
                .putLong(round);
        var constructor = QuorumCnxManager.Message.class.getDeclaredConstructor(ByteBuffer.class, long.class);
        constructor.setAccessible(true);
        election.getCnxManager().addToRecvQueue(constructor.newInstance(vote, senderId));
    }
}
