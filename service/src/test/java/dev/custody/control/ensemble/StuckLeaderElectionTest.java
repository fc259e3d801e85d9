package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the elections of member 1 alone, on a queue of votes, because their order over sockets is not deterministic. */
final class StuckLeaderElectionTest {
    private static final int LOOKING = 0;
    private static final int LEADING = 2;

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
