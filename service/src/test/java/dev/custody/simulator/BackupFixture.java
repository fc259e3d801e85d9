package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A resolved split in which each side wrote a range of its own. South survived, and north holds the backup. */
final class BackupFixture {
    static final int DISK_BYTES = 1 << 20;
    static final int LOSER_BYTES = 160 * Blocks.BLOCK_BYTES;
    static final int SURVIVOR_BYTES = 3 * Blocks.BLOCK_BYTES;

    final PairFixture pair;
    final Site north;
    final Site south;
    final String backupId;
    final byte[] backupContent;
    final ModelDisk survivor;

    /** With {@code splitMirroring}, the automatic copy has completed, and has been deleted. */
    static BackupFixture createWithOneCopy(long seed, boolean splitMirroring) {
        var fixture = new BackupFixture(seed, splitMirroring);
        if (splitMirroring) {
            completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
            completeJob(fixture.south, JobAction.DELETE_BACKUP, fixture.selectBackup());
        }
        return fixture;
    }

    /** With {@code splitMirroring}, the backup's automatic copy follows. */
    BackupFixture(long seed, boolean splitMirroring) {
        pair = new PairFixture(seed, DISK_BYTES, splitMirroring);
        north = pair.north;
        south = pair.south;
        pair.cutLink();
        pair.runJob(south, JobAction.TAKEOVER);
        ModelDisk loser = new ModelDisk(north, GROUP_NAME, null, new byte[DISK_BYTES]);
        loser.writeDenseRange(0, LOSER_BYTES);
        backupContent = loser.copyContent();
        loser.close();
        survivor = new ModelDisk(south, GROUP_NAME, null, new byte[DISK_BYTES]);
        survivor.writeDenseRange(LOSER_BYTES, SURVIVOR_BYTES);
        pair.link.healPartitions();
        backupId = completeJob(north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(south, GROUP_NAME);
    }

    JobTarget selectBackup() {
        return JobTarget.selectBackup(backupId);
    }

    void skipTime(Duration duration) {
        changeClocks(loop -> loop.skipTime(duration));
    }

    void changeClocks(Consumer<SimulatedEventLoop> change) {
        pair.changeClocks(change);
    }

    /** Returns whether {@code action} needs force, because the clients of these tests stay attached. */
    static boolean checksClients(JobAction action) {
        return action == JobAction.RESTORE_IN_PLACE
                || action == JobAction.RESTORE_AS_GROUP
                || action == JobAction.START_DRILL;
    }

    /** Returns the request ID, without waiting. */
    static String startJob(Site site, JobAction action, JobTarget target) {
        return site.operator()
                .submitJob(
                        new JobParameters(action, checksClients(action), GROUP_NAME, target),
                        site.awaitStatus(GROUP_NAME),
                        null);
    }

    static CommandResult awaitResult(Site site, String requestId) {
        site.awaitJobs();
        return RegionRecord.getResult(site.region().getJobStore().findJob(requestId));
    }

    static void applySpec(Site site, GroupSpec spec) {
        assertThat(site.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false, null, true))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    static CommandResult completeJob(Site site, JobAction action, JobTarget target) {
        CommandResult result = site.runJob(GROUP_NAME, action, checksClients(action), target);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        return result;
    }

    /** Returns a filter that matches the chunks of a fork that follows its backup's copy. It must see that copy's chunks too. */
    static Predicate<Message> createForkChunkFilter() {
        Set<UUID> copyIds = new HashSet<>();
        return message -> {
            if (!(message instanceof MirrorMessage.DeltaChunk chunk
                    && chunk.delta().isBackupCopy())) {
                return false;
            }
            copyIds.add(chunk.delta().targetId());
            return copyIds.contains(chunk.delta().baseId());
        };
    }

    /** Returns null if the region does not store the backup. */
    static Backup findLabel(Site site, String id) {
        return site.awaitDetail(GROUP_NAME).backups().stream()
                .filter(backup -> backup.id().equals(id))
                .findFirst()
                .orElse(null);
    }

    static Attachment attachDisk(Site site, String groupName, String backupId) {
        return site.awaitReply(groupName, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, backupId))
                .attachment();
    }
}
