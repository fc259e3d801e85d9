package dev.custody.group.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Protection;
import dev.custody.model.WriteRestriction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class ProtectionRulesTest {
    private static final long RPO_MILLIS = 60_000;

    @ParameterizedTest
    @CsvSource(textBlock = """
        # phase,                  contact,            ageMillis, flags,       expectedProtection, expectedRestriction
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          58000, bounded,           PROTECTED,          NONE
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          58000, bounded pacing,    PROTECTED,          PACED
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          58001, bounded pacing,    PROTECTED,          HELD
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          60000, bounded,           PROTECTED,          HELD
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          60001, bounded,           CATCHING_UP,        HELD
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          60000, '',                PROTECTED,          NONE
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          60001, '',                CATCHING_UP,        NONE
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          0,     suspended,         CATCHING_UP,        NONE
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          90000, suspended pacing,  CATCHING_UP,        PACED
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          0,     bounded full,      STANDBY_FULL,       NONE
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          90000, bounded full,      STANDBY_FULL,       HELD
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          1000,  bounded damaged,   PROTECTED,          NONE
        STANDBY_AT_CURRENT_EPOCH, ANSWERING,          90000, bounded damaged,   SOURCE_DAMAGED,     HELD
        STANDBY_AT_CURRENT_EPOCH, FAILING_OVER,       1000,  bounded,           PROTECTED,          NONE
        STANDBY_AT_CURRENT_EPOCH, FAILING_OVER,       90000, bounded,           PEER_UNREACHABLE,   HELD
        STANDBY_AT_CURRENT_EPOCH, SILENT,             1000,  bounded,           PEER_UNREACHABLE,   NONE
        STANDBY_AT_CURRENT_EPOCH, NO_LINK,            90000, bounded,           PEER_UNREACHABLE,   HELD
        STANDBY_AT_CURRENT_EPOCH, NO_LINK,            90000, suspended,         PEER_UNREACHABLE,   NONE
        STANDBY_AT_CURRENT_EPOCH, NO_LINK,            90000, bounded suspended, PEER_UNREACHABLE,   HELD
        STANDBY_AT_CURRENT_EPOCH, CONNECTING,         0,     bounded,           UNKNOWN,            NONE
        STANDBY_AT_CURRENT_EPOCH, RECORD_UNCOMMITTED, 0,     bounded,           UNKNOWN,            NONE
        STANDBY_AT_EARLIER_EPOCH, ANSWERING,          0,     bounded,           CATCHING_UP,        NONE
        STANDBY_AT_EARLIER_EPOCH, ANSWERING,          90000, bounded full,      STANDBY_FULL,       HELD
        HANDOVER,                 ANSWERING,          90000, bounded,           CATCHING_UP,        HELD
        STANDBY_EMPTY,            ANSWERING,          90000, bounded,           SEEDING,            HELD
        STANDBY_EMPTY,            ANSWERING,          90000, suspended full,    STANDBY_FULL,       NONE
        STANDBY_AT_FORK,          ANSWERING,          90000, suspended,         RESYNCING,          NONE
        STANDBY_AT_FORK,          ANSWERING,          90000, suspended full,    STANDBY_FULL,       NONE
        STANDBY_AT_FORK,          FAILING_OVER,       0,     suspended,         PEER_UNREACHABLE,   NONE
        NO_COMMON_SNAPSHOT,       ANSWERING,          90000, suspended,         NO_COMMON_SNAPSHOT, NONE
        RECEIVING,                ANSWERING,          0,     '',                UNKNOWN,            NONE
        AT_FORK,                  ANSWERING,          0,     '',                RESYNCING,          NONE
        NO_PEER_RECORD,           SILENT,             0,     bounded,           SEEDING,            NONE
        NO_PEER_RECORD,           NO_LINK,            0,     bounded,           PEER_UNREACHABLE,   NONE
        NO_PEER_RECORD,           RECORD_UNCOMMITTED, 0,     bounded,           UNKNOWN,            NONE
        RESTORING,                NO_LINK,            90000, suspended,         SEEDING,            NONE
        PAUSED,                   NO_LINK,            90000, suspended,         PAUSED,             NONE
        PAUSED,                   RECORD_UNCOMMITTED, 90000, suspended,         UNKNOWN,            NONE
        SPLIT,                    NO_LINK,            90000, suspended,         SPLIT,              NONE
        STANDING_DOWN,            NO_LINK,            90000, suspended,         RESYNCING,          NONE
        """)
    void assessesCondition(
            MirrorPhase phase,
            PeerContact.State contact,
            long ageMillis,
            String flags,
            Protection expectedProtection,
            WriteRestriction expectedRestriction) {
        assertThat(assessCondition(phase, contact, ageMillis, flags))
                .isEqualTo(new ProtectionRules.Assessment(expectedProtection, expectedRestriction));
    }

    @ParameterizedTest
    @EnumSource
    void neverReportsASuspendedGroupAsProtected(MirrorPhase phase) {
        assertThat(PeerContact.State.values())
                .extracting(contact ->
                        assessCondition(phase, contact, 0, "suspended").protection())
                .doesNotContain(Protection.PROTECTED);
    }

    @Test
    void reportsIsolationBeforeAHoldForTheObjective() {
        assertThat(assessCondition(MirrorPhase.SPLIT, PeerContact.State.NO_LINK, 2 * RPO_MILLIS, "bounded isolated")
                        .restriction())
                .isEqualTo(WriteRestriction.ISOLATED);
    }

    private static ProtectionRules.Assessment assessCondition(
            MirrorPhase phase, PeerContact.State contact, long ageMillis, String flagNames) {
        List<String> flags = List.of(flagNames.split(" ", -1));
        return ProtectionRules.assessCondition(new ProtectionRules.Condition(
                phase,
                contact,
                flags.contains("bounded"),
                flags.contains("suspended"),
                ageMillis,
                RPO_MILLIS,
                flags.contains("full"),
                flags.contains("damaged"),
                flags.contains("pacing"),
                flags.contains("isolated")));
    }
}
