package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Protection;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower of the standby catches up from bulk files that are damaged on its primary. A halt would end the simulation. */
final class DamagedBulkFileTest {
    private static final int DISK_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void haltsNoNodeAndServesEveryBlock(long seed) {
        var pair = new PairFixture(seed, DISK_BYTES);
        SimulatedNode follower = pair.listFollowers(pair.south).getFirst();
        follower.crash();
        pair.cutLink();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.PEER_UNREACHABLE);
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        disk.writeDenseRange(0, DISK_BYTES);
        disk.close();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        pair.link.healPartitions();
        pair.awaitMirrored();

        InMemoryVolume volume = pair.findPrimary(pair.south).getVolume();
        List<String> bulkFileNames =
                volume.listFiles().stream().filter(FileKind.BULK::matchesName).toList();
        assertThat(bulkFileNames).isNotEmpty();
        bulkFileNames.forEach(name -> volume.flipBit(name, volume.getFileSize(name) - 1));
        follower.start();
        pair.scheduler.runFor(Duration.ofMinutes(1));

        pair.south.awaitFullReplication();
        pair.south.forceTakeover(GROUP_NAME);
        new ModelDisk(pair.south, GROUP_NAME, null, disk.copyContent()).checkAll();
    }
}
