package dev.custody.simulator;

import static dev.custody.model.CustodyState.ACTIVE;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import dev.custody.model.PlannedCustody.Side;
import dev.custody.model.RefusalReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plan keeps north, at epoch 1, against south, at epoch 2, so it needs a takeover. */
final class PlannedResyncTest {
    private static final Side NORTH = new Side(ACTIVE, 1);
    private static final Side SOUTH = new Side(ACTIVE, 2);

    private final PairFixture pair = new PairFixture();
    private int attemptNumber;

    @BeforeEach
    void splitGroup() {
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        pair.writeBytes(pair.north, 4096);
        pair.link.healPartitions();
    }

    @Test
    void standsDownOnlyAfterThePlannedTakeover() {
        assertThat(standDownSouth(true).outcome()).isEqualTo(Outcome.DONE);
        assertThat(standDownSouth(false).reason()).isEqualTo(RefusalReason.TAKEOVER_PENDING);

        assertThat(takeOverNorth().epoch()).isEqualTo(3);

        assertThat(standDownSouth(false).outcome()).isEqualTo(Outcome.DONE);
        pair.awaitMirrored();
    }

    @ParameterizedTest
    @CsvSource({"north, TAKEOVER", "north, RELEASE", "south, TAKEOVER", "south, RELEASE"})
    void refusesBothStepsAfterAnyOtherCustodyChange(String region, JobAction action) {
        pair.runJob(region.equals("north") ? pair.north : pair.south, action);

        assertThat(takeOverNorth().reason()).isEqualTo(RefusalReason.EPOCH_CHANGED);
        assertThat(standDownSouth(false).reason()).isEqualTo(RefusalReason.EPOCH_CHANGED);
    }

    @ParameterizedTest
    @CsvSource({"north, TAKEOVER", "north, RELEASE", "south, RELEASE"})
    void refusesTheStandDownAfterAChangeBetweenTheSteps(String region, JobAction action) {
        takeOverNorth();
        pair.runJob(region.equals("north") ? pair.north : pair.south, action);

        assertThat(standDownSouth(false).reason()).isEqualTo(RefusalReason.EPOCH_CHANGED);
    }

    @Test
    void needsThePeerForTheTakeover() {
        pair.cutLink();
        assertThat(takeOverNorth().reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);

        pair.link.healPartitions();
        assertThat(takeOverNorth().outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void reportsTheLastWriteOnlyInTheRegionThatWrote() {
        Status north = pair.north.awaitStatus(GROUP_NAME);

        assertThat(north.lastWriteTimeMillis()).isGreaterThan(north.forkTimeMillis());
        assertThat(pair.south.awaitStatus(GROUP_NAME).lastWriteTimeMillis()).isNull();
    }

    private CommandResult takeOverNorth() {
        var request = new GroupRequest.TakeOver(
                createAttempt(pair.north, "plan:takeover", false), false, new PlannedCustody(NORTH, SOUTH, null));
        return pair.north.awaitReply(GROUP_NAME, request).result();
    }

    private CommandResult standDownSouth(boolean dryRun) {
        var request = new GroupRequest.StandDown(
                createAttempt(pair.south, "plan", dryRun),
                null,
                false,
                new PlannedCustody(SOUTH, NORTH, "plan:takeover"),
                null,
                0,
                0);
        return pair.south.awaitReply(GROUP_NAME, request).result();
    }

    /** The attempt expects the current epoch, as that of a job submitted now would. */
    private GroupRequest.Attempt createAttempt(Site site, String requestId, boolean dryRun) {
        Status status = site.awaitStatus(GROUP_NAME);
        return new GroupRequest.Attempt(
                requestId, ++attemptNumber, status.term(), status.epoch(), status.requestRecordCount(), "ann", dryRun);
    }
}
