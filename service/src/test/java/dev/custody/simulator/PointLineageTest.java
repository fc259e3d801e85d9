package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PointLineage;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --at} follows the disks' descent through every change of history. */
class PointLineageTest {
    private final PointFixture fixture = new PointFixture(Duration.ofHours(10));
    private final PairFixture pair = fixture.pair;
    private final Site north = fixture.north;
    private final Site south = fixture.south;

    @Test
    void survivesATakeoverDuringAReseed() {
        Point point = fixture.writePoint();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        pair.runJob(south, JobAction.RESEED);
        pair.cutLink();

        south.forceTakeover(GROUP_NAME);

        assertThat(restoreCopy(south, point.timeMillis()).backupId()).isEqualTo(point.id());
    }

    /** South reaches epoch 4 while north's seal waits, and no report shows that. North's next epoch is 3. */
    @Test
    void ascendsBecauseASealAdoptsNoUnreportedEpoch() {
        fixture.applySchedules();
        fixture.disk.close();
        pair.runJob(south, JobAction.TAKEOVER);
        pair.writeBytes(south, Blocks.BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(40));
        Set<Long> freshQueryIds = new HashSet<>();
        var isAnswered = new AtomicBoolean();
        pair.link.setDropFilter(message -> switch (message) {
            case MirrorMessage.CustodyQuery query -> {
                if (query.confirmTerm() && query.report().record().custody().epoch() == 1) {
                    freshQueryIds.add(query.queryId());
                }
                yield query.report().record().custody().epoch() == 4;
            }
            case MirrorMessage.CustodyAnswer answer -> {
                isAnswered.compareAndSet(false, freshQueryIds.contains(answer.queryId()));
                yield answer.report().record().custody().epoch() == 4;
            }
            default -> false;
        });
        north.region()
                .getNetwork()
                .setDropFilter(message -> isAnswered.get() && PartialLinkFaultTest.carriesAppendAck(message));
        north.operator().submitJob(JobAction.RESYNC, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runUntil("south answers the stand-down's query", isAnswered::get, Site.RECOVERY_TIMEOUT);
        pair.writeBytes(south, Blocks.BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        pair.runJob(south, JobAction.TAKEOVER);
        completeJob(south, JobAction.CREATE_BACKUP, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(12));
        pair.cutLink();
        north.region().getNetwork().setDropFilter(_ -> false);
        pair.awaitStatus(north, status -> status.state() == CustodyState.STANDBY);

        north.forceTakeover(GROUP_NAME);

        String pointId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        assertThat(BackupFixture.findLabel(north, pointId).lineage().positions())
                .extracting(PointLineage.Position::epoch)
                .containsExactly(1L, 3L);
    }

    @Test
    void survivesTheRestoreOfADeletedGroup() {
        Point point = fixture.writePoint();
        fixture.writePoint();
        fixture.disk.close();
        String backupId =
                completeJob(north, JobAction.DELETE_GROUP, JobTarget.NONE).backupId();

        completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, GROUP_NAME, false));
        pair.awaitMirrored();

        assertThat(restoreCopy(north, point.timeMillis()).backupId()).isEqualTo(point.id());
    }

    /** The later points in north tell of the trimmed epoch. Without them, north must not select an older point. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsAPointOfATrimmedEpochOrRefuses(boolean keepsLaterPoints) {
        fixture.applySchedules();
        fixture.disk.close();
        failOver(north);
        Backup point = createPoint(south);
        completeJob(south, JobAction.DELETE_BACKUP, JobTarget.selectBackup(point.id()));
        for (int index = 0; index < 11; index++) {
            failOver(index % 2 == 0 ? south : north);
            Backup later = createPoint(index % 2 == 0 ? north : south);
            if (!keepsLaterPoints) {
                completeJob(north, JobAction.DELETE_BACKUP, JobTarget.selectBackup(later.id()));
            }
        }

        CommandResult result = restoreCopy(north, point.sealTimeMillis());

        assertThat(result.reason()).isEqualTo(keepsLaterPoints ? null : RefusalReason.AMBIGUOUS_RECOVERY_POINT);
        assertThat(result.message()).contains(point.id());
    }

    @Test
    void omitsThePointsThatAStartFromOldMediaHasLost() {
        Point shared = fixture.writePoint();
        fixture.disk.close();
        pair.restartRegion(north, SimulatedNode::saveDisk);
        pair.awaitMirrored();
        Backup lost = createPoint(north);
        pair.restartRegion(north, SimulatedNode::rollBackDisk);
        pair.awaitStatus(north, status -> status.protection() == Protection.NO_COMMON_SNAPSHOT);
        pair.runJob(south, JobAction.RESEED);
        pair.awaitMirrored();
        north.clearAttachments(GROUP_NAME);
        for (int index = 0; index < 30; index++) {
            pair.writeBytes(north, Blocks.BLOCK_BYTES);
        }
        createPoint(north);

        assertThat(restoreCopy(south, lost.sealTimeMillis()).backupId()).isEqualTo(shared.id());
    }

    private void failOver(Site source) {
        pair.runJob(source, JobAction.FAILOVER);
        pair.awaitMirrored(source.equals(north) ? south : north, GROUP_NAME);
    }

    private Backup createPoint(Site site) {
        String pointId =
                completeJob(site, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        pair.awaitStatus(
                site, _ -> fixture.sites.stream().allMatch(each -> BackupFixture.findLabel(each, pointId) != null));
        pair.scheduler.runFor(Duration.ofSeconds(2));
        return BackupFixture.findLabel(site, pointId);
    }

    private static CommandResult restoreCopy(Site site, long timeMillis) {
        return site.runJob(
                GROUP_NAME,
                JobAction.RESTORE_AS_GROUP,
                true,
                new JobTarget(null, "restored", false).withPointTime(new JobTarget.PointTime(timeMillis, null)));
    }
}
