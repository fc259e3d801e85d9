package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.state.RecoveryPoints;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

class RecoveryPointTest {
    private final BackupFixture fixture = new BackupFixture(1, true);
    private final Site active = fixture.south;
    private final Site standby = fixture.north;

    @Test
    void recoversOverwrittenDisksInTheOtherRegionAfterASplit() {
        String pointId = createPoint(null);
        byte[] content = fixture.survivor.copyContent();
        fixture.survivor.writeDenseRange(0, BackupFixture.DISK_BYTES);
        awaitCopy(pointId);

        standby.forceTakeover(GROUP_NAME);
        completeJob(active, JobAction.RESYNC, JobTarget.NONE);
        completeJob(standby, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(pointId));

        new ModelDisk(standby, GROUP_NAME, null, content).checkAll();
        new ModelDisk(active, GROUP_NAME, pointId, content).checkAll();
    }

    @Test
    void keepsTheAgeOfUnmirroredWritesAndCopiesThePointAfterACut() {
        fixture.pair.cutLink();
        fixture.survivor.writeRandomRanges(5);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(20));
        String pointId = createPoint(null);
        byte[] content = fixture.survivor.copyContent();

        assertThat(active.awaitStatus(GROUP_NAME).ageSeconds()).isGreaterThanOrEqualTo(20);

        fixture.survivor.writeRandomRanges(5);
        fixture.pair.link.healPartitions();
        awaitCopy(pointId);
        new ModelDisk(standby, GROUP_NAME, pointId, content).checkAll();
    }

    @Test
    void expiresInBothRegionsAfterItsRetentionOnTheMonotonicClock() {
        String pointId = createPoint(Duration.ofMinutes(5));
        String permanentId = createPoint(null);
        awaitCopy(permanentId);

        fixture.changeClocks(loop -> loop.stepWallClock(Duration.ofDays(1)));
        assertThat(findLabel(active, pointId)).isNotNull();

        fixture.skipTime(Duration.ofMinutes(5));
        for (Site site : List.of(active, standby)) {
            assertThat(findLabel(site, pointId)).isNull();
            assertThat(findLabel(site, permanentId)).isNotNull();
        }
    }

    @Test
    void refusesOnlyFurtherPointsAtTheirLimit() {
        JobTarget localPoint = JobTarget.describeRecoveryPoint(null, true);
        String pointId = null;
        for (int index = 0; index < RecoveryPoints.MAX_MANUAL_COUNT; index++) {
            pointId = completeJob(active, JobAction.CREATE_BACKUP, localPoint).backupId();
        }

        assertThat(active.runJob(GROUP_NAME, JobAction.CREATE_BACKUP, false, localPoint)
                        .reason())
                .isEqualTo(RefusalReason.LIMIT_EXCEEDED);
        completeJob(active, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(pointId));
        fixture.pair.awaitMirrored(active, GROUP_NAME);
        standby.forceTakeover(GROUP_NAME);
        completeJob(active, JobAction.RESYNC, JobTarget.NONE);
    }

    @Test
    void readsEachOfManyPointsWhileTheyAreFoldedAndRestored() {
        int diskBytes = 6 << 20;
        var pair = new PairFixture(2, diskBytes);
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[diskBytes]);
        SequencedMap<String, ModelDisk> pointsById = new LinkedHashMap<>();
        for (int index = 0; index < 100; index++) {
            disk.writeRandomRanges(2);
            String pointId = completeJob(pair.north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                    .backupId();
            if (index % 16 == 8) {
                pointsById.put(pointId, new ModelDisk(pair.north, GROUP_NAME, pointId, disk.copyContent()));
            }
            pair.scheduler.runFor(Duration.ofMillis(200));
            pointsById.values().forEach(ModelDisk::checkRandomRange);
        }
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pointsById.values().forEach(ModelDisk::checkAll);

        Map.Entry<String, ModelDisk> oldest = pointsById.firstEntry();
        completeJob(pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(oldest.getKey()));
        disk.abort();
        pair.north.clearAttachments(GROUP_NAME);
        var restored =
                new ModelDisk(pair.north, GROUP_NAME, null, oldest.getValue().copyContent());
        for (int round = 0; round < 5; round++) {
            restored.writeRandomRanges(2);
            restored.checkAll();
        }
    }

    private String createPoint(Duration retention) {
        return completeJob(active, JobAction.CREATE_BACKUP, JobTarget.describeRecoveryPoint(retention, false))
                .backupId();
    }

    private void awaitCopy(String pointId) {
        fixture.pair.awaitStatus(standby, _ -> findLabel(standby, pointId) != null);
    }
}
