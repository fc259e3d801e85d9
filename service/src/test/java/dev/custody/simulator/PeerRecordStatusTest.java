package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import dev.custody.transport.Message;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A status claims contact with the peer only together with the peer's current record. */
final class PeerRecordStatusTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void reportsUnknownUntilThePeersTakeoverIsCommitted() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        stallCommitsInNorth();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(2));

        Status status = readNorthStatus();

        assertThat(status.protection()).isEqualTo(Protection.UNKNOWN);
        assertThat(status.peer().reachable()).isFalse();
        pair.north.region().getNetwork().setDropFilter(_ -> false);
        pair.awaitStatus(pair.north, Status::splitBrainRisk);
    }

    /** A resync is refused with {@code epoch_changed} unless the peer has the epoch that such a status shows. */
    @Test
    void reportsNoReachablePeerAtAnEpochThatIsKnownToBeOutdated() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitStatus(pair.north, Status::splitBrainRisk);
        stallCommitsInNorth();

        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.scheduler.runFor(Duration.ofMillis(200));

        assertThat(readNorthStatus().peer().reachable()).isFalse();
    }

    @Test
    void ignoresAnAnswerThatHasWaitedThroughACut() {
        pair.link.setLateDuplicates(CustodyAnswer.class::isInstance, Duration.ofSeconds(12));
        pair.writeBytes(pair.north, 1);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.scheduler.runFor(Duration.ofSeconds(4));
        pair.link.setDropFilter(MirrorMessage.class::isInstance);

        pair.link.healPartitions();

        for (int remaining = 30; remaining > 0; remaining--) {
            assertThat(readNorthStatus().protection()).isNotEqualTo(Protection.PROTECTED);
            pair.scheduler.runFor(Duration.ofMillis(500));
        }
    }

    /** After the heal, the standby answers queries, and its own go unanswered. */
    @Test
    void isNotProtectedWhileTheStandbyIsAboutToTakeOver() {
        pair.enableAutomaticTakeover(Duration.ofSeconds(30));
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(27));
        pair.link.setDropFilter(message -> !isPartOfNorthsExchange(message));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(3));

        Status status = readNorthStatus();

        assertThat(status.peer().reachable()).isTrue();
        assertThat(status.protection()).isEqualTo(Protection.PEER_UNREACHABLE);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    private static boolean isPartOfNorthsExchange(Message message) {
        return switch (message) {
            case CustodyQuery query -> query.report().record().custody().isActive();
            case CustodyAnswer answer -> answer.report().record().custody().isStandby();
            default -> false;
        };
    }

    private void stallCommitsInNorth() {
        pair.north.region().getNetwork().setDropFilter(PartialLinkFaultTest::carriesAppendAck);
    }

    /** Waits longer than {@link Site#awaitStatus} does for one call. */
    private Status readNorthStatus() {
        var status = pair.north.region().callGroup(GROUP_NAME, new GroupRequest.GetStatus());
        pair.scheduler.runUntil("north answers", status::isDone, Duration.ofSeconds(2));
        return status.join();
    }
}
