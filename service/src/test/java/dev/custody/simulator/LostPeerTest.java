package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North, the survivor of a split, is lost for good before south has received its data. */
class LostPeerTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void takeoverSealsReseedThatAwaitsLostPeer() {
        byte[] expectedImage = splitGroup();
        pair.link.setDropFilter(message ->
                message instanceof CustodyQuery query && query.report().record().atFork());
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.RESYNCING);
        crashNorth();

        assertThat(runJob(JobAction.TAKEOVER, false, JobTarget.NONE).reason())
                .isEqualTo(RefusalReason.STAND_DOWN_IN_PROGRESS);
        CommandResult result = runJob(JobAction.TAKEOVER, true, JobTarget.NONE);

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        pair.south.awaitJobs();
        String backupId =
                pair.south.awaitDetail(GROUP_NAME).backups().getFirst().id();
        assertThat(result.message()).contains("recovered from backup " + backupId);
        checkBothRegions(replaceNorth(), expectedImage);
    }

    @Test
    void takeoverRecoversReseedAfterPeerIsReplaced() {
        byte[] expectedImage = splitGroup();
        String backupId = standDownWithoutDeltas(JobAction.RESEED);
        assertThat(runJob(JobAction.TAKEOVER, true, JobTarget.NONE).reason())
                .isEqualTo(RefusalReason.NO_COMPLETE_SNAPSHOT);
        crashNorth();
        Site replacement = replaceNorth();

        assertThat(runJob(JobAction.TAKEOVER, true, JobTarget.NONE).outcome()).isEqualTo(Outcome.DONE);

        assertThat(runJob(JobAction.DELETE_BACKUP, false, JobTarget.selectBackup(backupId))
                        .outcome())
                .isEqualTo(Outcome.DONE);
        checkBothRegions(replacement, expectedImage);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverAtForkNamesRestorableBackup(boolean isReseededAtFork) {
        byte[] expectedImage = splitGroup();
        String backupId = standDownWithoutDeltas(JobAction.RESYNC);
        if (isReseededAtFork) {
            standDownWithoutDeltas(JobAction.RESEED);
        }
        crashNorth();

        CommandResult result = runJob(JobAction.TAKEOVER, true, JobTarget.NONE);

        assertThat(result.backupId()).isEqualTo(backupId);
        assertThat(result.message()).contains("custody backup restore %s --in-place".formatted(backupId));
        assertThat(runJob(JobAction.RESTORE_IN_PLACE, false, JobTarget.selectBackup(backupId))
                        .outcome())
                .isEqualTo(Outcome.DONE);
        checkBothRegions(replaceNorth(), expectedImage);
    }

    @Test
    void refusesRestoreInPlaceWhileSplitCanBeResynced() {
        splitGroup();
        String backupId = standDownWithoutDeltas(JobAction.RESYNC);
        runJob(JobAction.TAKEOVER, true, JobTarget.NONE);

        assertThat(runJob(JobAction.RESTORE_IN_PLACE, false, JobTarget.selectBackup(backupId))
                        .reason())
                .isEqualTo(RefusalReason.SPLIT_BRAIN_RISK);
    }

    @Test
    void createsGroupAgainIfRegionHoldsNothing() {
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        runJob(JobAction.DELETE_BACKUP, false, JobTarget.selectBackup(standDownWithoutDeltas(JobAction.RESEED)));
        crashNorth();
        replaceNorth();

        CommandResult result = pair.south
                .awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                .result();

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    /** Returns the image of south, which has the lower epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherRegionIssuesAnEpochOfTheLostPeerAgain(boolean areEpochsSeen) {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.SPLIT);
        if (!areEpochsSeen) {
            pair.cutLink();
        }
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.scheduler.runFor(Duration.ofSeconds(2));
        long lostEpoch = pair.north.awaitStatus(GROUP_NAME).epoch();
        crashNorth();
        pair.link.healPartitions();
        Site replacement = replaceNorth();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(2));
        pair.cutLink();

        replacement.forceTakeover(GROUP_NAME);
        pair.runJob(pair.south, JobAction.TAKEOVER);

        assertThat(replacement.awaitStatus(GROUP_NAME).epoch()).isGreaterThan(lostEpoch);
        assertThat(pair.south.awaitStatus(GROUP_NAME).epoch()).isGreaterThan(lostEpoch);
    }

    private byte[] splitGroup() {
        pair.writeBytes(pair.north, 8192);
        pair.awaitMirrored();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 4096);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        return pair.south.readImage(GROUP_NAME, null);
    }

    private String standDownWithoutDeltas(JobAction action) {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        return runJob(action, false, JobTarget.NONE).backupId();
    }

    private void crashNorth() {
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        pair.link.setDropFilter(_ -> false);
    }

    private Site replaceNorth() {
        Site replacement =
                Site.create(pair.scheduler, new RegionPair("north", "south", true), pair.link, List.of(), _ -> {});
        pair.awaitStatus(pair.south, status -> status.peer().state() == CustodyState.STANDBY);
        return replacement;
    }

    private void checkBothRegions(Site replacement, byte[] expectedImage) {
        assertThat(pair.south.readImage(GROUP_NAME, null)).isEqualTo(expectedImage);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        assertThat(pair.south.awaitStatus(GROUP_NAME).splitBrainRisk()).isFalse();
        pair.cutLink();
        replacement.forceTakeover(GROUP_NAME);
        assertThat(replacement.readImage(GROUP_NAME, null)).isEqualTo(expectedImage);
    }

    private CommandResult runJob(JobAction action, boolean force, JobTarget target) {
        return pair.south.runJob(GROUP_NAME, action, force, target);
    }
}
