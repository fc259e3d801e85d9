package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CommandCodec;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.Names;
import dev.custody.replication.ReplicationMessage;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderClaimTest {
    private final PointFixture fixture = new PointFixture(Duration.ofMinutes(10));
    private final PairFixture pair = fixture.pair;
    private final Site north = fixture.north;
    private final Point earlier = fixture.writePoint();
    private final Point later = fixture.writePoint();

    @Test
    void keepsAPointAndItsBaseForHoursAfterTheReaderFallsSilent() {
        Point newest = fixture.writePoint();
        assertThat(claimPoints().error()).isNull();

        pair.restartRegion(north, _ -> {});
        north.awaitStatus(GROUP_NAME);
        fixture.skipTime(Duration.ofHours(3));

        fixture.checkContent(north, earlier);
        fixture.checkContent(north, later);
        fixture.skipTime(Duration.ofHours(4));
        assertThat(fixture.listIds(north)).containsExactly(newest.id());
    }

    @Test
    void keepsTheBaseOfABitmapUntilItsLastReaderDisconnects() {
        List<ModelDisk> readers = List.of(
                new ModelDisk(north, GROUP_NAME, later.id(), later.content()),
                new ModelDisk(north, GROUP_NAME, later.id(), later.content()));
        readers.forEach(reader -> reader.retainBackups(earlier.id()));
        readers.getFirst().close();

        for (int step = 0; step < 4; step++) {
            fixture.skipTime(Duration.ofHours(2));
        }

        fixture.checkContent(north, earlier);
        readers.getLast().close();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(fixture.listIds(north)).containsExactly(later.id());
    }

    @Test
    void expiresAPointSoonAfterItsLastDownloadHasFinished() {
        Attachment attachment = BackupFixture.attachDisk(north, GROUP_NAME, earlier.id());
        for (long readerId : List.of(1L, 3L)) {
            north.awaitReply(
                    GROUP_NAME, new GroupRequest.ListAllocation(attachment, 0, 0, null, readerId, false, false));
        }
        north.awaitReply(GROUP_NAME, new GroupRequest.ListAllocation(attachment, 0, 0, null, 1, true, true));
        fixture.skipTime(Duration.ofHours(2));

        north.awaitReply(GROUP_NAME, new GroupRequest.ListAllocation(attachment, 0, 0, null, 3, true, true));

        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(fixture.listIds(north)).contains(earlier.id());
        pair.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(fixture.listIds(north)).containsExactly(later.id());
    }

    @Test
    void refusesAnAttachWhileTheExpiryIsUncommitted() {
        SimulatedNode primary = pair.findPrimary(north);
        var attach = new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, earlier.id());
        List<GroupReply.Attached> replies = new ArrayList<>();
        fixture.skipTime(Duration.ofMinutes(8));
        north.region().getNetwork().setDropFilter(message -> {
            boolean isExpiry = message instanceof ReplicationMessage.ReplicationBatch batch
                    && batch.messages().stream()
                            .filter(ReplicationMessage.AppendEntries.class::isInstance)
                            .flatMap(append -> ((ReplicationMessage.AppendEntries) append).entries().stream())
                            .anyMatch(entry -> CommandCodec.decodeCommand(entry.command())
                                            instanceof GroupCommand.ExpirePoints expiry
                                    && expiry.backupIds().contains(earlier.id()));
            if (isExpiry && replies.isEmpty()) {
                primary.getProcess()
                        .loop()
                        .execute(() -> primary.getProcess()
                                .client()
                                .call(Names.deriveGroupId(GROUP_NAME), attach, Site.RECOVERY_TIMEOUT)
                                .thenAccept(replies::add));
            }
            return false;
        });

        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(replies).isNotEmpty().allMatch(reply -> reply.error() == DiskError.UNKNOWN_BACKUP);
    }

    private GroupReply.Allocation claimPoints() {
        return north.awaitReply(
                GROUP_NAME,
                new GroupRequest.ListAllocation(
                        BackupFixture.attachDisk(north, GROUP_NAME, later.id()), 0, 0, earlier.id()));
    }
}
