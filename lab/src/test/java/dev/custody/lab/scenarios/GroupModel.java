package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static dev.custody.lab.scenarios.Scenario.MIB;
import static dev.custody.lab.scenarios.WriteHistory.DISK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.scenarios.WriteHistory.Write;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What clients know about one group, which starts active in north: each region's writes, and the backups that must
 * exist. A history ends only in a backup, so checking the backups and the active disks accounts for every
 * acknowledged write. One thread at a time may use each region.
 */
final class GroupModel {
    private static final int MAX_READ_BYTES = 4 * MIB;

    private record ExpectedBackup(String region, long epoch, WriteHistory history, List<Write> survivorWrites) {}

    private final Scenario scenario;
    private final String name;
    private final AtomicLong nextSeed;
    private final Map<String, WriteHistory> historyByRegion = new ConcurrentHashMap<>();
    private final Set<String> activeRegions = ConcurrentHashMap.newKeySet();
    private final List<ExpectedBackup> expectedBackups = new CopyOnWriteArrayList<>();

    GroupModel(Scenario scenario, String name) {
        this.scenario = scenario;
        this.name = name;
        nextSeed = new AtomicLong((long) name.hashCode() << Integer.SIZE);
        REGIONS.forEach(region -> historyByRegion.put(region, new WriteHistory(List.of())));
        activeRegions.add(NORTH);
    }

    static GroupFile.Group defineGroup(String name, String diskSize, boolean splitMirroring) {
        return new GroupFile.Group(
                name,
                NORTH,
                null,
                null,
                null,
                null,
                List.of(defineServer(diskSize)),
                null,
                null,
                null,
                splitMirroring,
                null,
                null,
                null,
                null);
    }

    /** Defines the unmanaged server that has the model's disks. */
    static GroupFile.Server defineServer(String diskSize) {
        List<GroupFile.Disk> disks = IntStream.range(0, DISK_COUNT)
                .mapToObj(diskIndex -> new GroupFile.Disk(formatDiskName(diskIndex), diskSize))
                .toList();
        return new GroupFile.Server("server", null, null, null, null, disks);
    }

    String getName() {
        return name;
    }

    WriteHistory getHistory(String region) {
        return historyByRegion.get(region);
    }

    /** Returns the size of the blocks that {@code region} has written since the fork. */
    long countDivergedBytes(String region) {
        return WriteHistory.countDivergedBytes(
                getHistory(region).listWrites(),
                getHistory(getPeerRegion(region)).listWrites());
    }

    long countIncompressibleBytes(String region) {
        return WriteHistory.countIncompressibleBytes(
                getHistory(region).listWrites(),
                getHistory(getPeerRegion(region)).listWrites());
    }

    Writer openWriter(String region) {
        return new Writer(region);
    }

    void appendWrites(String region, int writeCount, int length) throws IOException {
        try (Writer writer = openWriter(region)) {
            for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
                writer.appendWrite(length);
            }
        }
    }

    /** If the region was standby, asserts that it recovered a prefix of the peer's writes, not older than its fork. */
    void recordTakeover(String region) throws IOException {
        if (activeRegions.add(region)) {
            List<Write> recovered = getHistory(getPeerRegion(region))
                    .matchPrefix(readImages(region, name), name + " recovered in " + region);
            assertThat(recovered.size())
                    .as("%s recovered in %s: write count", name, region)
                    .isGreaterThanOrEqualTo(getHistory(region).getAcknowledgedCount());
            historyByRegion.put(region, new WriteHistory(recovered));
        }
    }

    /** Call it once the region's writer has stopped. */
    void recordStandDown(String region, long epoch) {
        WriteHistory history = getHistory(region);
        List<Write> survivorWrites = getHistory(getPeerRegion(region)).listWrites();
        expectedBackups.add(new ExpectedBackup(region, epoch, history, survivorWrites));
        historyByRegion.put(
                region,
                new WriteHistory(history.listWrites().stream()
                        .takeWhile(Set.copyOf(survivorWrites)::contains)
                        .toList()));
        activeRegions.remove(region);
    }

    List<Write> assertDisks(String region) throws IOException {
        return getHistory(region).matchAcknowledged(readImages(region, name), name + " in " + region);
    }

    /** Asserts that the peer, which has just taken over, holds exactly what {@code survivor} does. */
    void assertIdenticalRegions(String survivor) throws IOException {
        assertThat(assertDisks(getPeerRegion(survivor))).as(name).isEqualTo(assertDisks(survivor));
    }

    /** Asserts that there is one backup per stand-down, with its content, its region and epoch, and the true fork. */
    void assertBackups() throws IOException {
        for (String region : REGIONS) {
            assertBackups(region);
        }
    }

    void assertBackups(String region) throws IOException {
        List<ExpectedBackup> expected = expectedBackups.stream()
                .filter(backup -> backup.region().equals(region))
                .toList();
        List<BackupView> backups = listComparedBackups(region);
        assertThat(backups)
                .extracting(BackupView::group, BackupView::region, BackupView::epoch)
                .containsExactlyElementsOf(expected.stream()
                        .map(backup -> tuple(name, region, backup.epoch()))
                        .toList());
        for (int backupIndex = 0; backupIndex < backups.size(); backupIndex++) {
            assertBackup(backups.get(backupIndex), expected.get(backupIndex));
        }
        for (BackupView copy : listBackups(region, backup -> !backup.isOriginal())) {
            List<ExpectedBackup> originals = expectedBackups.stream()
                    .filter(backup -> backup.region().equals(copy.region()) && backup.epoch() == copy.epoch())
                    .toList();
            assertThat(copy.cause()).isEqualTo(Backup.Cause.STAND_DOWN);
            assertThat(originals).as("the original of %s", copy.id()).hasSize(1);
            originals.getFirst().history().matchAcknowledged(readImages(region, "backup:" + copy.id()), copy.id());
        }
    }

    void assertNewestBackup() throws IOException {
        ExpectedBackup expected = expectedBackups.getLast();
        assertBackup(listComparedBackups(expected.region()).getLast(), expected);
    }

    /** Only a loser's managed servers write to the disks outside the model, so all their data has diverged. */
    private long countUnmodeledBytes(BackupView backup) throws IOException {
        long byteCount = 0;
        List<DiskSpec> disks = backup.spec().listDisks();
        for (DiskSpec disk : disks.subList(DISK_COUNT, disks.size())) {
            try (NbdClient client =
                    scenario.connectExport(backup.region(), 0, "backup:%s/%s".formatted(backup.id(), disk.name()))) {
                byteCount += client.listDataExtents().stream()
                        .mapToLong(NbdClient.Extent::length)
                        .sum();
            }
        }
        return byteCount;
    }

    private void assertBackup(BackupView backup, ExpectedBackup expected) throws IOException {
        List<Write> writes =
                expected.history().matchAcknowledged(readImages(backup.region(), "backup:" + backup.id()), backup.id());
        long unmodeledBytes = countUnmodeledBytes(backup);
        long expectedBytes = WriteHistory.countDivergedBytes(writes, expected.survivorWrites()) + unmodeledBytes;
        long rewrittenBytes = WriteHistory.countDivergedBytes(
                        writes, expected.history().omitWriteRepeatedAtFork(expected.survivorWrites()))
                + unmodeledBytes;
        if (backup.divergedBytes() != expectedBytes) {
            System.out.printf(
                    "backup=%s: diverged_bytes=%d, differing_bytes=%d, with a repeated write %d%n",
                    backup.id(), backup.divergedBytes(), backup.differingBytes(), rewrittenBytes);
        }
        assertThat(backup.divergedBytes())
                .as("diverged_bytes of %s", backup.id())
                .isIn(expectedBytes, rewrittenBytes);
        assertThat(backup.differingBytes())
                .as("differing_bytes of %s", backup.id())
                .isEqualTo(expectedBytes);
    }

    /** Lists the originals, once each has been compared with its fork. */
    private List<BackupView> listComparedBackups(String region) {
        return Scenario.retryWhileUnavailable(() -> {
            List<BackupView> backups = listBackups(region, BackupView::isOriginal);
            assertThat(backups).allMatch(backup -> backup.differingBytes() != null);
            return backups;
        });
    }

    private List<BackupView> listBackups(String region, Predicate<BackupView> filter) {
        return Scenario.retryWhileUnavailable(() -> {
            BackupList list = scenario.getApi(region).queryBackups(GroupSelection.selectNames(List.of(name)));
            assertThat(list.unavailableGroups()).isEmpty();
            return list.backups().stream().filter(filter).toList();
        });
    }

    /** Reads each disk up to its last allocated byte. */
    private List<byte[]> readImages(String region, String exportPrefix) throws IOException {
        List<byte[]> images = new ArrayList<>();
        for (int diskIndex = 0; diskIndex < DISK_COUNT; diskIndex++) {
            try (NbdClient disk = connectDisk(region, exportPrefix, diskIndex)) {
                List<NbdClient.Extent> extents = disk.listDataExtents();
                var image = ByteBuffer.allocate(
                        extents.isEmpty()
                                ? 0
                                : Math.toIntExact(extents.getLast().offset()
                                        + extents.getLast().length()));
                while (image.hasRemaining()) {
                    image.put(disk.read(image.position(), Math.min(MAX_READ_BYTES, image.remaining())));
                }
                images.add(image.array());
            }
        }
        return images;
    }

    NbdClient connectDisk(String region, String exportPrefix, int diskIndex) throws IOException {
        return scenario.connectExport(region, name.hashCode(), exportPrefix + "/" + formatDiskName(diskIndex));
    }

    private static String formatDiskName(int diskIndex) {
        return "disk-" + diskIndex;
    }

    /** Appends to one region's history. After a failure, the next call reconnects and repeats the failed write. */
    final class Writer implements Closeable {
        private final String region;
        private final WriteHistory history;
        private final Map<Integer, NbdClient> clientsByDiskIndex = new HashMap<>();

        private Writer(String region) {
            this.region = region;
            history = getHistory(region);
        }

        void appendWrite(int length) throws IOException {
            Write write = history.beginWrite(length, nextSeed.getAndIncrement());
            try {
                if (!clientsByDiskIndex.containsKey(write.diskIndex())) {
                    clientsByDiskIndex.put(write.diskIndex(), connectDisk(region, name, write.diskIndex()));
                }
                history.recordTransmission(write);
                clientsByDiskIndex.get(write.diskIndex()).write(write.offset(), write.generateData());
                history.acknowledgeWrite();
            } catch (IOException failure) {
                close();
                throw failure;
            }
        }

        @Override
        public void close() throws IOException {
            for (NbdClient client : clientsByDiskIndex.values()) {
                client.close();
            }
            clientsByDiskIndex.clear();
        }
    }
}
