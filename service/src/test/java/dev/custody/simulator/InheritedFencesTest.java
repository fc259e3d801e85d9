package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client without an epoch has written in north, and lost its connection there without DISC. */
final class InheritedFencesTest {
    private static final String FORMER_HOST = "192.0.2.1";
    private static final String SUCCESSOR_HOST = "192.0.2.2";
    private static final String TOOL_HOST = "192.0.2.3";

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final Site south = pair.south;

    @BeforeEach
    void writeInNorth() {
        var client = new ClientConnection(north, 0, FORMER_HOST, "");
        assertThat(client.writeByte(0)).isNull();
        client.closeSocket();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedWriterStaysFencedThroughAReseedUntilItsEntryIsCleared(boolean isCleared) {
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        assertThat(new ClientConnection(south, 1, SUCCESSOR_HOST, "@2").writeByte(0))
                .isNull();
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        BackupFixture.startJob(north, JobAction.RESEED, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored(south, GROUP_NAME);
        if (isCleared) {
            north.clearAttachments(GROUP_NAME);
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(new ClientConnection(south, 0, FORMER_HOST, "").writeByte(0))
                .isEqualTo(isCleared ? null : DiskError.STALE_CLIENTS);
    }

    @Test
    void writerOfADiskThatItHasNotAttachedSinceAFailoverIsFencedAfterTheFailback() {
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        ExportName logDisk = ExportName.parseName(GROUP_NAME + "/log");
        assertThat(new ClientConnection(south, 0, FORMER_HOST, null, logDisk).writeByte(0))
                .isNull();
        failBack();

        assertThat(new ClientConnection(north, 1, SUCCESSOR_HOST, "@3").writeByte(0))
                .isNull();

        assertThat(new ClientConnection(north, 0, FORMER_HOST, "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    @ExpectedToFail(value = "a restore fences only the written disks", withExceptions = AssertionError.class)
    void inheritedWriterIsFencedFromItsOtherDiskAfterARestoreInPlace() {
        ExportName logDisk = ExportName.parseName(GROUP_NAME + "/log");
        var reader = new ClientConnection(north, 0, FORMER_HOST, null, logDisk);
        reader.readByte(0);
        reader.closeSocket();
        String backupId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        completeJob(south, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));

        ExportName guardedLogDisk = ExportName.parseName(GROUP_NAME + "/log@4");
        assertThat(new ClientConnection(south, 1, SUCCESSOR_HOST, null, guardedLogDisk).writeByte(0))
                .isNull();

        assertThat(new ClientConnection(south, 0, FORMER_HOST, null, logDisk).writeByte(0))
                .isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void inheritedWriterIsFencedAfterATakeoverAndARestoreInPlace() {
        String backupId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        completeJob(south, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));

        assertThat(new ClientConnection(south, 1, SUCCESSOR_HOST, "@4").writeByte(0))
                .isNull();

        assertThat(new ClientConnection(south, 0, FORMER_HOST, "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    @ExpectedToFail(value = "only a report removes the peer's cleared writer", withExceptions = AssertionError.class)
    void restoreDuringACutAdmitsAClearedHostWhoseClientHasSentDisconnect() {
        String backupId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        var client = new ClientConnection(south, 0, FORMER_HOST, "");
        assertThat(client.writeByte(0)).isNull();
        north.clearAttachments(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pair.cutLink();
        client.sendDisconnect();
        JobTarget target = JobTarget.selectBackup(backupId).withUnreachablePeerAllowed(true);

        completeJob(south, JobAction.RESTORE_IN_PLACE, target);

        assertThat(new ClientConnection(south, 0, FORMER_HOST, "").writeByte(0)).isNull();
    }

    @Test
    void readerDoesNotMakeThePeerInheritAWriterWithAnEpoch() {
        north.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(north, 0, TOOL_HOST, "@1").writeByte(0)).isNull();
        new ClientConnection(north, 0, TOOL_HOST, "").readByte(0);
        pair.awaitMirrored();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(south, 1, SUCCESSOR_HOST, "@2").writeByte(0))
                .isNull();

        assertThat(south.awaitStatus(GROUP_NAME).clientEntries().fenced()).isNull();
    }

    @Test
    @ExpectedToFail(value = "the standby's entry keeps the inherited writer", withExceptions = AssertionError.class)
    void writerThatHasSentDisconnectAfterAFailbackCanReturn() {
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        new ClientConnection(south, 0, FORMER_HOST, "").readByte(0);
        failBack();
        new ClientConnection(north, 0, FORMER_HOST, "").sendDisconnect();
        var successor = new ClientConnection(north, 1, SUCCESSOR_HOST, "");
        assertThat(successor.writeByte(0)).isNull();
        successor.sendDisconnect();

        assertThat(new ClientConnection(north, 0, FORMER_HOST, "").writeByte(0)).isNull();
    }

    @Test
    @ExpectedToFail(value = "a writer with the same identity ends the fence", withExceptions = AssertionError.class)
    void fenceOfARestoreOutlastsAWriteWithAnEpochFromTheSameHost() {
        String backupId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        completeJob(south, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));

        assertThat(new ClientConnection(south, 1, FORMER_HOST, "@4").writeByte(0))
                .isNull();

        assertThat(new ClientConnection(south, 0, FORMER_HOST, "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void replacedWriterStaysFencedFromADiskThatItHasNotAttachedSinceAFailover() {
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        ExportName logDisk = ExportName.parseName(GROUP_NAME + "/log");
        assertThat(new ClientConnection(south, 0, FORMER_HOST, null, logDisk).writeByte(0))
                .isNull();
        north.clearAttachments(GROUP_NAME);
        ExportName guardedLogDisk = ExportName.parseName(GROUP_NAME + "/log@2");
        assertThat(new ClientConnection(south, 1, SUCCESSOR_HOST, null, guardedLogDisk).writeByte(0))
                .isNull();

        failBack();

        assertThat(new ClientConnection(north, 0, FORMER_HOST, "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    private void failBack() {
        north.clearAttachments(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofMinutes(1));
    }

    @Test
    void clientOfADeletedGroupIsFencedFromANewOneInTheOtherRegion() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        pair.runJob(north, JobAction.DELETE_GROUP);
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(south.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);

        pair.awaitMirrored(south, GROUP_NAME);
        assertThat(new ClientConnection(south, 0, FORMER_HOST, "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(new ClientConnection(south, 1, SUCCESSOR_HOST, "").writeByte(0))
                .isNull();
    }

    @Test
    @ExpectedToFail(value = "a creation's result omits the peer's hosts", withExceptions = AssertionError.class)
    void forcedCreationInTheOtherRegionAdmitsOrNamesTheHostOfAFormerClient() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        pair.runJob(north, JobAction.DELETE_GROUP);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        var result = south.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false, null, true))
                .result();

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        pair.awaitMirrored(south, GROUP_NAME);
        DiskError error = new ClientConnection(south, 0, FORMER_HOST, "").writeByte(0);
        assertThat(error == null || result.message().contains(FORMER_HOST))
                .as("error=%s, message='%s'", error, result.message())
                .isTrue();
    }
}
