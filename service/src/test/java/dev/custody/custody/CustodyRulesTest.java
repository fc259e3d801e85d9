package dev.custody.custody;

import static dev.custody.custody.RegionCustodyTest.FIRST;
import static dev.custody.custody.RegionCustodyTest.SECOND;
import static dev.custody.custody.RegionCustodyTest.createLocal;
import static dev.custody.custody.RegionCustodyTest.createPeer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CustodyState;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CustodyRulesTest {
    private final CustodyRules rules = new CustodyRules("orders", new RegionPair("north", "south", true));

    @ParameterizedTest
    @CsvSource(textBlock = """
            # peerState, peerEpoch, sharesSnapshot, expectedReason
            ACTIVE,   8, true,
            ACTIVE,   7, true,  NO_NEWER_CUSTODY
            ACTIVE,   6, true,  NO_NEWER_CUSTODY
            STANDBY,  8, true,  NO_NEWER_CUSTODY
            RELEASED, 8, true,  NO_NEWER_CUSTODY
            ACTIVE,   8, false, NO_COMMON_SNAPSHOT
            """)
    void standsDownOnlyForNewerActivePeer(
            CustodyState peerState, long peerEpoch, boolean sharesSnapshot, RefusalReason expectedReason) {
        PeerRecord peer = createPeer(peerState, peerEpoch, sharesSnapshot ? FIRST : SECOND);

        assertReason(
                rules.checkStandDownAgainstPeer(
                        createLocal(CustodyState.ACTIVE, 7), peer.findFork(List.of(FIRST)), peer, null),
                expectedReason);
    }

    @Test
    void refusesStandDownAfterEitherCustodyChanged() {
        RegionCustody local = createLocal(CustodyState.ACTIVE, 7);
        PeerRecord peer = createPeer(CustodyState.ACTIVE, 8, FIRST);

        assertReason(rules.checkStandDownLocally(local, 7, false), null);
        assertReason(rules.checkStandDownLocally(local, 5, false), RefusalReason.EPOCH_CHANGED);
        assertReason(
                rules.checkStandDownAgainstPeer(
                        local, FIRST, peer, peer.custody().takeoverId()),
                null);
        assertReason(rules.checkStandDownAgainstPeer(local, FIRST, peer, SECOND), RefusalReason.EPOCH_CHANGED);
        assertReason(rules.checkStandDownLocally(local.follow(8, true), 7, false), RefusalReason.ALREADY_STANDBY);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # localState, atFork, source, reachablePeerState, force, expectedReason
            STANDBY,  false, SNAPSHOT,       ,         false,
            STANDBY,  false, FINAL_SNAPSHOT, RELEASED, false,
            STANDBY,  false, SNAPSHOT,       RELEASED, false, FINAL_SNAPSHOT_MISSING
            STANDBY,  false, SNAPSHOT,       RELEASED, true,
            STANDBY,  false, SNAPSHOT,       ACTIVE,   false, PEER_ACTIVE
            STANDBY,  false, SNAPSHOT,       ACTIVE,   true,
            STANDBY,  true,  SNAPSHOT,       ,         false, RESYNC_INCOMPLETE
            STANDBY,  true,  SNAPSHOT,       ,         true,
            STANDBY,  true,  BACKUP,         ,         false, RESYNC_INCOMPLETE
            STANDBY,  true,  BACKUP,         ,         true,
            STANDBY,  true,  BACKUP,         STANDBY,  true,
            STANDBY,  true,  BACKUP,         ACTIVE,   true,  NO_COMPLETE_SNAPSHOT
            STANDBY,  false, NONE,           ,         true,  NO_COMPLETE_SNAPSHOT
            ACTIVE,   false, NONE,           ACTIVE,   false,
            RELEASED, false, SNAPSHOT,       ACTIVE,   false,
            """)
    void checksTakeover(
            CustodyState localState,
            boolean atFork,
            RecoverySource source,
            CustodyState peerState,
            boolean force,
            RefusalReason expectedReason) {
        RegionCustody local = atFork ? RegionCustody.UNCREATED.follow(3, true) : createLocal(localState, 3);
        PeerRecord peer = peerState == null ? null : createPeer(peerState, 3, FIRST);

        assertReason(rules.checkTakeover(local, 3, source, peer, force), expectedReason);
    }

    @Test
    void refusesEveryCustodyChangeAfterPointOfNoReturn() {
        RegionCustody local = createLocal(CustodyState.ACTIVE, 7)
                .beginDemotion(new Demotion("request", "operator", 8, FIRST, "backup", false));

        assertReason(
                rules.checkTakeover(local, 7, RecoverySource.SNAPSHOT, null, true),
                RefusalReason.STAND_DOWN_IN_PROGRESS);
        assertReason(rules.checkRelease(local, 7), RefusalReason.STAND_DOWN_IN_PROGRESS);
        assertReason(rules.checkStandDownLocally(local, 7, false), RefusalReason.STAND_DOWN_IN_PROGRESS);
    }

    @Test
    void reseedsStandbyOnlyFromCustodyThatItCouldFollow() {
        RegionCustody standby = createLocal(CustodyState.STANDBY, 7);

        assertReason(rules.checkStandDownLocally(standby, 7, true), null);
        assertReason(
                rules.checkStandDownAgainstPeer(standby, FIRST, createPeer(CustodyState.ACTIVE, 7, SECOND), null),
                null);
        assertReason(
                rules.checkStandDownAgainstPeer(standby, FIRST, createPeer(CustodyState.ACTIVE, 5, SECOND), null),
                RefusalReason.NO_NEWER_CUSTODY);
    }

    @Test
    void refusesDeltaThatDoesNotFit() {
        assertReason(rules.checkSpace(4096, 4096), null);
        assertReason(rules.checkSpace(4097, 4096), RefusalReason.INSUFFICIENT_SPACE);
    }

    private static void assertReason(Refusal refusal, RefusalReason expectedReason) {
        assertThat(refusal == null ? null : refusal.reason()).isEqualTo(expectedReason);
        if (refusal != null) {
            assertThat(refusal.message())
                    .containsPattern("Next.*custody .* orders")
                    .doesNotContain("{");
        }
    }
}
