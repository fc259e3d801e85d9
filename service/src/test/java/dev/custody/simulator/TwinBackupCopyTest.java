package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Both regions create one name during a cut, and the survivor retains neither the initial snapshot nor a branch. */
final class TwinBackupCopyTest {
    private static final String GROUP_NAME = "twin";

    private final PairFixture pair = new PairFixture();

    @Test
    void copyHasTheFiguresOfItsOriginalAndClaimsNoExactChangeList() {
        pair.cutLink();
        for (Site site : List.of(pair.north, pair.south)) {
            site.region().placeGroup(GROUP_NAME);
            var spec = new GroupSpec(
                    GROUP_NAME,
                    5,
                    60_000,
                    GroupSpec.RpoPolicy.ENFORCE,
                    Map.of(),
                    Deployment.createSpec(GROUP_NAME, 60_000, false).servers(),
                    null,
                    site.equals(pair.north));
            site.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false));
            var disk = new ModelDisk(site, GROUP_NAME, null, new byte[GroupOracle.DISK_BYTES]);
            disk.writeDenseRange(0, BLOCK_BYTES);
            disk.writeBytes(2 * BLOCK_BYTES, new byte[BLOCK_BYTES]);
        }
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(15));

        pair.north.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        Backup original = pair.north.awaitDetail(GROUP_NAME).backups().getFirst();
        Backup copy = pair.south.awaitDetail(GROUP_NAME).backups().getFirst();
        assertThat(copy.divergedBytes()).isEqualTo(original.divergedBytes()).isEqualTo(2L * BLOCK_BYTES);
        assertThat(copy.differingBytes()).isEqualTo(original.differingBytes()).isEqualTo(BLOCK_BYTES);
        assertThat(copy.changeList()).isEqualTo(Backup.ChangeList.WHOLE_DISKS);
    }
}
