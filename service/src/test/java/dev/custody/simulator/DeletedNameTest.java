package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CommandResult;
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

/** The name and the backups of a deleted group, after a split or the replacement of a region. */
class DeletedNameTest {
    private static final String GROUP_NAME = PairFixture.GROUP_NAME;

    private final PairFixture pair = new PairFixture();
    private final GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();

    @Test
    void loserCanUseNameAfterDeletionHasSurvivedSplit() {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north.operator().submitJob(JobAction.DELETE_GROUP, false, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.north, GroupReply.Status::deleted);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.link.setDropFilter(_ -> false);
        pair.runJob(pair.south, JobAction.RESYNC);
        pair.awaitStatus(pair.south, status -> status.deleted() && status.peer().protection() == Protection.PROTECTED);

        assertThat(createGroup(pair.south).outcome()).isEqualTo(Outcome.DONE);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @Test
    void peerCanUseNameOfADeletionThatWasActiveBeforeARestart() {
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.awaitStatus(pair.north, status -> !status.splitBrainRisk());
        assertThat(createGroup(pair.south).outcome()).isEqualTo(Outcome.REFUSED);

        pair.restartRegion(pair.north, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(createGroup(pair.south).outcome()).isEqualTo(Outcome.DONE);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @Test
    void takeoverOfAReusedNameNeedsForceBeforeItsFirstSnapshot() {
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        assertThat(createGroup(pair.north).outcome()).isEqualTo(Outcome.DONE);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        pair.cutLink();

        CommandResult unforced = pair.south.runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE);
        assertThat(unforced.reason()).isEqualTo(RefusalReason.NO_COMPLETE_SNAPSHOT);

        CommandResult forced = pair.south.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);
        assertThat(forced.message()).contains("without disks");
        assertThat(createGroup(pair.south).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void replacementRefersCreationToSurvivor() {
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        Site replacement = replaceNorth();

        pair.awaitStatus(replacement, status -> status.peer() != null);

        assertThat(createGroup(replacement).message()).contains("create it in south");
        assertThat(createGroup(pair.south).outcome()).isEqualTo(Outcome.DONE);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @Test
    void copiesBackupOfDeletedGroupToReplacement() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 8192);
        byte[] expectedImage = pair.south.readImage(GROUP_NAME, null);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        String backupId = pair.south
                .runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE)
                .backupId();
        pair.awaitMirrored();
        pair.awaitStatus(pair.north, status -> status.backupCount() == 1);
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        Site replacement = replaceNorth();

        CommandResult result =
                pair.south.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, JobTarget.selectBackup(backupId));

        assertThat(result.outcome()).as(result.message()).isEqualTo(Outcome.DONE);
        assertThat(replacement.readImage(GROUP_NAME, backupId)).isEqualTo(expectedImage);
    }

    private CommandResult createGroup(Site site) {
        return site.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                .result();
    }

    private Site replaceNorth() {
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        Site replacement =
                Site.create(pair.scheduler, new RegionPair("north", "south", true), pair.link, List.of(), _ -> {});
        pair.awaitStatus(
                pair.south, status -> status.peer().reachable() && status.peer().epoch() == 0);
        return replacement;
    }
}
