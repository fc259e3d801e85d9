package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.HoldRecord;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.PointSchedule;
import dev.custody.model.ServerSpec;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backups of earlier releases keep their retention and their holds through an upgrade. */
class ReleasedPointsTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final String POINT_ID = "orders.e1-00000001";
    private static final HoldRecord CONVERTED_HOLD =
            HoldRecord.NONE.withChange("south", true, HoldRecord.CONVERTED_VERSION);

    private final GroupState state = new GroupState();

    ReleasedPointsTest() {
        applyCommand(new GroupCommand.Create(createSpec(30), 1, new UUID(1, 1), 0, true, null, null));
        for (String pointId : List.of(POINT_ID, "orders.e1-00000002")) {
            applyCommand(new GroupCommand.CreateRecoveryPoint(
                    null, pointId, "north", 0, null, false, null, null, null, null));
            applyCommand(new GroupCommand.AdvanceRetentionClock(0, 0, null));
        }
    }

    @ParameterizedTest
    @CsvSource({"60, 60", "7, 7", "0, 1"})
    void keepsTheExpiryThatFeatureLevelOneHasSet(int keepDayCount, int expectedDayCount) {
        applyCommand(new GroupCommand.ChangeSpec(createSpec(keepDayCount), 0, null, null));
        applyCommand(new GroupCommand.AdvanceRetentionClock(0, 0, null));
        assertThat(new String(state.encode(), StandardCharsets.ISO_8859_1))
                .doesNotContain("featureLevel", "formerKeepMillis", "resumption", "readerClaims", "localPointIds");

        applyCommand(new GroupCommand.AdvanceRetentionClock(0, 0, FeatureLevels.SECOND));

        assertThat(GroupState.decode(state.encode()).getBackups().getRetentionMillis(POINT_ID))
                .isEqualTo(expectedDayCount * DAY_MILLIS);
    }

    @Test
    void appliesAConvertedHoldOnlyToACopyWithoutAnUnholdOfItsOwn() {
        state.getBackups().inheritHoldFromPeer(POINT_ID);
        assertThat(isHeldAfter(CONVERTED_HOLD)).isTrue();

        var request = new RequestTable.Entry(
                "unhold",
                JobAction.UNHOLD_BACKUP,
                1,
                "operator",
                0,
                new CommandResult(Outcome.DONE, null, "", 1, null, null));
        applyCommand(new GroupCommand.SetHold(request, POINT_ID, false, false, null));

        assertThat(isHeldAfter(CONVERTED_HOLD)).isFalse();
        assertThat(isHeldAfter(CONVERTED_HOLD.withChange("south", true, DAY_MILLIS)))
                .isTrue();
    }

    private boolean isHeldAfter(HoldRecord peerRecord) {
        return state.getBackups()
                .computeMergedLabel(state.findBackup(POINT_ID).label(), peerRecord)
                .held();
    }

    private void applyCommand(GroupCommand command) {
        state.apply(state.getLogIndex() + 1, command, new ReleasedSealTest.IgnoringEditor());
    }

    private static GroupSpec createSpec(int keepDayCount) {
        var server = new ServerSpec("db", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("data", 4_096)));
        return new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server))
                .withRecoveryPoints(List.of(new PointSchedule(10_000, Math.max(10_000, keepDayCount * DAY_MILLIS))));
    }
}
