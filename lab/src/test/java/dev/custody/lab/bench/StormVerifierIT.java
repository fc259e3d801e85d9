package dev.custody.lab.bench;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.nbd.NbdClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The benchmark's score rests on this comparison, so each kind of damage must make it fail. */
class StormVerifierIT {
    private static final long DISK_BYTES = 64L << 30;

    @FunctionalInterface
    private interface Damage {
        void applyTo(NbdClient disk) throws IOException;
    }

    @RegisterExtension
    final TestCluster testCluster = new TestCluster();

    private final StormParameters parameters = StormFixtures.createParameters(2, DISK_BYTES, 0, 1);
    private final GroupWorkload group =
            new WorkloadGenerator(parameters).generateWorkloads().get(1);
    private StormCluster cluster;

    @Test
    void reportsEachKindOfDamage() throws IOException {
        cluster = new StormCluster(testCluster.getLocalCluster(), Duration.ofMinutes(2), _ -> {});
        cluster.createGroups(parameters);
        DiskWrite lastWrite = group.survivorWrites().getLast();
        long offset = lastWrite.offset();
        byte[] flippedByte = {(byte) (lastWrite.generateData(parameters.data())[100] ^ 1)};
        byte[] olderContent = new DiskWrite(lastWrite.diskIndex(), offset, 1, 0).generateData(parameters.data());

        assertThat(findMismatches(_ -> {})).isEmpty();
        assertMismatchAt(offset, disk -> disk.write(offset + 100, flippedByte));
        assertMismatchAt(offset, disk -> disk.write(offset, olderContent));
        assertMismatchAt(offset, disk -> disk.writeZeroes(offset, BLOCK_BYTES));
        assertMismatchAt(DISK_BYTES - BLOCK_BYTES, disk -> disk.write(DISK_BYTES - 1, new byte[] {1}));
    }

    private void assertMismatchAt(long expectedOffset, Damage damage) throws IOException {
        assertThat(findMismatches(damage))
                .singleElement()
                .asString()
                .contains("survivor storm-00001/", "offset=" + expectedOffset + " ");
    }

    /** Writes the survivor's data afresh, damages the disk of its last write, and verifies it. */
    private List<String> findMismatches(Damage damage) throws IOException {
        try (GroupDisks disks = cluster.openDisks(group, NORTH)) {
            disks.applyWrites(group.mirroredWrites(), parameters.data());
            disks.applyWrites(group.survivorWrites(), parameters.data());
            damage.applyTo(disks.connectDisk(group.survivorWrites().getLast().diskIndex()));
        }
        var verifier = new StormVerifier(cluster, parameters, new OngoingWrites(cluster, parameters, List.of(group)));
        verifier.verifySurvivor(group);
        return verifier.listMismatches();
    }
}
