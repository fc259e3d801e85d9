package dev.custody.custody;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CustodyState;
import dev.custody.model.RegionPair;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionCustodyTest {
    static final UUID FIRST = new UUID(1, 1);
    static final UUID SECOND = new UUID(2, 2);
    static final UUID THIRD = new UUID(3, 3);

    static PeerRecord createPeer(CustodyState state, long epoch, UUID... snapshotIds) {
        return new PeerRecord(
                epoch, new CustodyRecord(state, epoch, new UUID(9, epoch), null, ""), List.of(snapshotIds), false);
    }

    static RegionCustody createLocal(CustodyState state, long epoch) {
        RegionCustody active = RegionCustody.UNCREATED.create(epoch, new UUID(8, epoch));
        return switch (state) {
            case ACTIVE -> active;
            case RELEASED -> active.release("release");
            case STANDBY -> active.follow(epoch, false);
        };
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # localEpoch, peerEpoch, issuesOddEpochs, expectedEpoch
            1, 1, true,  3
            1, 1, false, 2
            2, 1, false, 4
            1, 6, true,  7
            7, 2, false, 8
            """)
    void issuesNextEpochOfItsOwnParity(long localEpoch, long peerEpoch, boolean issuesOddEpochs, long expectedEpoch) {
        RegionCustody custody = createLocal(CustodyState.STANDBY, localEpoch)
                .observePeer(createPeer(CustodyState.ACTIVE, peerEpoch, FIRST), List.of(FIRST));

        assertThat(custody.computeNextEpoch(new RegionPair("north", "south", issuesOddEpochs)))
                .isEqualTo(expectedEpoch);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # peerState, holdsPeersNewestSnapshot, expectedFlag
            RELEASED, true,  false
            RELEASED, false, true
            ACTIVE,   true,  true
            """)
    void flagsTakeoverUnlessItRecoversFromFinalSnapshot(
            CustodyState peerState, boolean holdsNewest, boolean expectedFlag) {
        UUID newest = holdsNewest ? SECOND : FIRST;
        RegionCustody standby = createLocal(CustodyState.STANDBY, 1)
                .observePeer(createPeer(peerState, 1, FIRST, SECOND), List.of(newest));

        assertThat(standby.takeOver(2, THIRD, "request", newest).splitBrainRisk())
                .isEqualTo(expectedFlag);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # localState, peerState, peerEpoch, peerHoldsLocalNewest, expectedState, expectedFlag
            ACTIVE,   ACTIVE,   4, true,  ACTIVE,   true
            ACTIVE,   ACTIVE,   2, true,  ACTIVE,   true
            ACTIVE,   RELEASED, 4, true,  ACTIVE,   true
            ACTIVE,   STANDBY,  3, true,  ACTIVE,   false
            RELEASED, ACTIVE,   4, true,  STANDBY,  false
            RELEASED, ACTIVE,   4, false, RELEASED, true
            RELEASED, ACTIVE,   2, true,  RELEASED, true
            RELEASED, STANDBY,  3, true,  RELEASED, false
            STANDBY,  ACTIVE,   4, true,  STANDBY,  false
            """)
    void demotesItselfOnlyAfterHandover(
            CustodyState localState,
            CustodyState peerState,
            long peerEpoch,
            boolean peerHoldsLocalNewest,
            CustodyState expectedState,
            boolean expectedFlag) {
        PeerRecord peer = createPeer(peerState, peerEpoch, peerHoldsLocalNewest ? SECOND : FIRST);

        RegionCustody observed = createLocal(localState, 3).observePeer(peer, List.of(FIRST, SECOND));

        assertThat(observed.current().state()).isEqualTo(expectedState);
        assertThat(observed.splitBrainRisk()).isEqualTo(expectedFlag);
    }

    @Test
    void clearsSurvivorsFlagOnlyWhenPeerFollowsItsEpoch() {
        RegionCustody survivor = createLocal(CustodyState.ACTIVE, 1).takeOver(3, THIRD, "request", FIRST);

        assertThat(survivor.observePeer(createPeer(CustodyState.STANDBY, 1, FIRST), List.of(FIRST))
                        .splitBrainRisk())
                .isTrue();
        assertThat(survivor.observePeer(createPeer(CustodyState.STANDBY, 3, FIRST), List.of(FIRST))
                        .splitBrainRisk())
                .isFalse();
    }

    @Test
    void keepsAttachmentsAcrossTakeoverButNotAcrossRelease() {
        RegionCustody raised = createLocal(CustodyState.ACTIVE, 1).takeOver(3, THIRD, "raise", FIRST);
        RegionCustody reclaimed = raised.release("release").takeOver(5, THIRD, "reclaim", FIRST);

        assertThat(Stream.of(1, 2, 3, 5).filter(raised::isActiveSince)).containsExactly(1, 3);
        assertThat(Stream.of(1, 2, 3, 5).filter(reclaimed::isActiveSince)).containsExactly(5);
    }

    @Test
    void findsNewestCommonSnapshot() {
        PeerRecord peer = createPeer(CustodyState.ACTIVE, 2, FIRST, SECOND);

        assertThat(peer.findFork(List.of(FIRST, SECOND, THIRD))).isEqualTo(SECOND);
        assertThat(peer.findFork(List.of(THIRD))).isNull();
    }

    @Test
    void ignoresOlderAndUnchangedPeerRecords() {
        PeerRecord known = createPeer(CustodyState.ACTIVE, 4, FIRST);

        assertThat(createPeer(CustodyState.ACTIVE, 2, FIRST).supersedes(known)).isFalse();
        assertThat(new PeerRecord(9, known.custody(), known.snapshotIds(), false).supersedes(known))
                .isFalse();
        assertThat(new PeerRecord(9, known.custody(), List.of(SECOND), false).supersedes(known))
                .isTrue();
    }
}
