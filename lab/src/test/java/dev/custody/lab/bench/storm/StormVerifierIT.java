package dev.custody.lab.bench.storm;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.storm.workload.BlockContent;
import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.GroupWorkload;
import dev.custody.lab.bench.storm.workload.StormFixtures;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The benchmark's score rests on this comparison, so each kind of damage must make it fail. */
class StormVerifierIT {
    private static final long DISK_BYTES = 64L << 30;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @FunctionalInterface
    private interface Damage {
        void applyTo(NbdClient disk) throws IOException;
    }

    @RegisterExtension
    final TestCluster testCluster = new TestCluster();

    private final WorkloadGenerator generator =
            StormFixtures.createGenerator("--groups=2", "--disk-size=" + DISK_BYTES, "--skew=0");
    private final StormParameters parameters = generator.getParameters();
    private final GroupWorkload group = generator.generateWorkload(1);
    private Gateways gateways;

    @Test
    void reportsEachKindOfDamage() throws IOException {
        var cluster = new StormCluster(testCluster.getLocalCluster().createClient(), TIMEOUT, _ -> {});
        cluster.createGroups(parameters, new PhaseTimer(_ -> {}));
        gateways = cluster.listServerGateways();
        DiskWrite lastWrite = group.survivorWrites().getLast();
        long offset = lastWrite.offset();
        byte[] flippedByte = {(byte) (lastWrite.generateData()[100] ^ 1)};
        byte[] olderContent =
                new DiskWrite(lastWrite.diskIndex(), offset, 1, new BlockContent.RandomBytes(0)).generateData();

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
        try (GroupDisks disks = gateways.openDisks(group.group(), NORTH)) {
            disks.applyWrites(group.mirroredWrites());
            disks.applyWrites(group.survivorWrites());
            damage.applyTo(disks.connectDisk(group.survivorWrites().getLast().diskIndex()));
        }
        var verifier = new StormVerifier(gateways, parameters, new ServerLogs(Map.of(), Map.of(), 0));
        verifier.verifySurvivor(group);
        return verifier.getResult().mismatches();
    }
}
