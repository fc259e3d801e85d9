package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static dev.custody.lab.scenarios.Scenario.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.BackupView;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.TestCluster;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Report 15 of docs/internals/field-reports.md. */
class ResizeReportIT {
    private static final String GROUP_NAME = "orders";
    private static final List<String> GROUP_NAMES = List.of(GROUP_NAME);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Scenario scenario = new Scenario(cluster);
    private final GroupModel group = new GroupModel(scenario, GROUP_NAME);

    @Test
    void keepsGrownSizesThroughCrashAndSplit() throws IOException {
        growAndFillDisks(NORTH, 1);
        scenario.waitUntilMirrored(NORTH, GROUP_NAMES);
        growAndFillDisks(NORTH, 2);
        scenario.restartRegions(REGIONS);
        scenario.waitUntilMirrored(NORTH, GROUP_NAMES);
        // The writer has stopped, but the crash may have preceded the commit of its DISC.
        scenario.runUntilDone(NORTH, JobAction.CLEAR_ATTACHMENTS, GROUP_NAMES, false);
        scenario.takeOver(SOUTH, List.of(group));
        group.assertIdenticalRegions(NORTH);
        assertSize(SOUTH, GROUP_NAME, 2);

        // The loser is first the larger side, then the smaller one. The second growth must not expose the first loser's
        // data.
        assertResyncAdoptsSurvivorSize(SOUTH, 3, 8);
        assertResyncAdoptsSurvivorSize(NORTH, 9, 4);
    }

    private void assertResyncAdoptsSurvivorSize(String survivor, int survivorMebibytes, int loserMebibytes)
            throws IOException {
        String loser = getPeerRegion(survivor);
        growAndFillDisks(survivor, survivorMebibytes);
        growAndFillDisks(loser, loserMebibytes);
        scenario.getLink().healLink();
        scenario.standDown(loser, List.of(group));
        scenario.restartRegions(List.of(loser));
        scenario.assertConverged(survivor, List.of(group));

        assertSize(loser, GROUP_NAME, survivorMebibytes);
        BackupView backup = scenario.getApi(loser).findGroup(GROUP_NAME).orElseThrow().backups().stream()
                .filter(BackupView::isOriginal)
                .toList()
                .getLast();
        assertSize(loser, "backup:" + backup.id(), loserMebibytes);
    }

    /** Grows both disks, and writes up to their new end. */
    private void growAndFillDisks(String region, int mebibytes) throws IOException {
        scenario.applyGroups(region, List.of(GroupModel.defineGroup(GROUP_NAME, mebibytes + "MiB", true)));
        int writtenCount = group.assertDisks(region).size();
        group.appendWrites(region, WriteHistory.DISK_COUNT * mebibytes - writtenCount, MIB);
    }

    private void assertSize(String region, String exportPrefix, int expectedMebibytes) throws IOException {
        try (NbdClient disk = group.connectDisk(region, exportPrefix, 0)) {
            assertThat(disk.getSizeBytes())
                    .as("size of %s in %s", exportPrefix, region)
                    .isEqualTo((long) expectedMebibytes * MIB);
        }
    }
}
