package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.KIB;
import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Splits one group again and again, with overlapping unaligned writes to two disks. */
class RepeatedSplitIT {
    private static final int DISK_BYTES = 8 * MIB;
    private static final int WRITE_COUNT = 60;

    private record ExpectedBackup(String id, String region, Map<String, byte[]> disks) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "orders");
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void keepsEarlierBackupsRestorableWhicheverRegionSurvives() throws IOException {
        cluster.createGroup("orders", NORTH, "8MiB", "data", "journal");
        Map<String, byte[]> liveDisks = Map.of("data", new byte[DISK_BYTES], "journal", new byte[DISK_BYTES]);
        List<ExpectedBackup> backups = new ArrayList<>();
        String activeRegion = NORTH;

        // The survivor is in turn the region that took over, the one that was active, and the one that took over.
        for (String survivor : List.of(SOUTH, SOUTH, NORTH)) {
            String loser = getPeerRegion(survivor);
            Map<String, byte[]> forkDisks = writeRandomRanges(activeRegion, liveDisks);
            operator.waitFor("mirrored");
            operator.splitGroup(survivor);
            Map<String, byte[]> loserDisks = writeRandomRanges(loser, forkDisks);
            liveDisks = writeRandomRanges(survivor, forkDisks);
            backups.add(new ExpectedBackup(operator.resyncGroup(loser), loser, loserDisks));
            activeRegion = survivor;

            assertExports(survivor, "orders", liveDisks);
            for (ExpectedBackup backup : backups) {
                assertBackup(backup);
            }
        }

        assertThat(operator.listBackups()).hasSameSizeAs(backups);
        operator.activateStandby(SOUTH);
        assertExports(SOUTH, "orders", liveDisks);
    }

    /** Returns the disks' new content, and leaves {@code disks} unchanged. */
    private Map<String, byte[]> writeRandomRanges(String region, Map<String, byte[]> disks) throws IOException {
        Map<String, byte[]> changedDisks = new TreeMap<>(disks);
        changedDisks.replaceAll((_, content) -> content.clone());
        for (var disk : changedDisks.entrySet()) {
            try (NbdClient client = cluster.connectExport(region, "orders/" + disk.getKey())) {
                for (int writeIndex = 0; writeIndex < WRITE_COUNT; writeIndex++) {
                    writeRandomRange(client, disk.getValue());
                }
            }
        }
        return changedDisks;
    }

    private void writeRandomRange(NbdClient client, byte[] content) throws IOException {
        int length = random.nextInt(1, 200 * KIB);
        int offset = random.nextInt(DISK_BYTES - length + 1);
        if (random.nextInt(5) == 0) {
            client.writeZeroes(offset, length);
            Arrays.fill(content, offset, offset + length, (byte) 0);
        } else {
            byte[] payload = Payloads.createPayload(random.nextLong(), length);
            client.write(offset, payload);
            System.arraycopy(payload, 0, content, offset, length);
        }
    }

    private void assertBackup(ExpectedBackup backup) throws IOException {
        assertExports(backup.region(), "backup:" + backup.id(), backup.disks());
        Path outputDirectory = operator.exportBackup(backup.id());
        for (var disk : backup.disks().entrySet()) {
            byte[] image = Files.readAllBytes(outputDirectory.resolve(disk.getKey() + ".raw"));
            assertSameBytes(backup.id() + " " + disk.getKey() + ".raw", image, disk.getValue());
        }
    }

    private void assertExports(String region, String exportPrefix, Map<String, byte[]> disks) throws IOException {
        for (var disk : disks.entrySet()) {
            String exportName = exportPrefix + "/" + disk.getKey();
            try (NbdClient client = cluster.connectExport(region, exportName)) {
                assertSameBytes(exportName + " in " + region, client.read(0, DISK_BYTES), disk.getValue());
            }
        }
    }

    private static void assertSameBytes(String description, byte[] actual, byte[] expected) {
        assertThat(Arrays.mismatch(actual, expected))
                .as("first wrong offset of %s", description)
                .isEqualTo(-1);
    }
}
