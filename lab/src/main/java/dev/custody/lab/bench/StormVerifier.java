package dev.custody.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Compares the three copies of each split group with the model, and collects the differences. Thread-safe. */
final class StormVerifier {
    private final StormCluster cluster;
    private final StormParameters parameters;
    private final OngoingWrites ongoingWrites;
    private final Queue<String> mismatches = new ConcurrentLinkedQueue<>();

    StormVerifier(StormCluster cluster, StormParameters parameters, OngoingWrites ongoingWrites) {
        this.cluster = cluster;
        this.parameters = parameters;
        this.ongoingWrites = ongoingWrites;
    }

    List<String> listMismatches() {
        return mismatches.stream().sorted().toList();
    }

    void verifySurvivor(GroupWorkload group) throws IOException {
        try (GroupDisks disks = cluster.openDisks(group, group.survivorRegion())) {
            compareDisks(
                    "survivor",
                    disks,
                    concatenateWrites(group.mirroredWrites(), group.survivorWrites(), listOngoingWrites(group)),
                    group.loserWrites());
        }
    }

    void verifyBackup(GroupWorkload group, String backupId) throws IOException {
        try (GroupDisks disks = cluster.openBackupDisks(group, backupId)) {
            compareDisks(
                    "backup",
                    disks,
                    concatenateWrites(group.mirroredWrites(), group.loserWrites(), List.of()),
                    concatenateWrites(group.survivorWrites(), listOngoingWrites(group), List.of()));
        }
    }

    /**
     * The standby, which has taken over since the cut at {@code cutNanos}, must hold all the survivor's divergence and a
     * prefix of its ongoing writes that includes those older than the RPO.
     */
    void verifyStandby(GroupWorkload group, long cutNanos) throws IOException {
        List<DiskWrite> ongoing = listOngoingWrites(group);
        long rpoNanos = Duration.ofSeconds(StormParameters.RPO_SECONDS).toNanos();
        int requiredCount =
                ongoingWrites.listWritesBefore(group, cutNanos - rpoNanos).size();
        try (GroupDisks disks = cluster.openDisks(group, group.getLoserRegion())) {
            int prefixCount = ongoing.size();
            // The last write of a prefix is never overwritten within it, so its content identifies the prefix.
            while (prefixCount > requiredCount && !isWritePresent(disks, ongoing.get(prefixCount - 1))) {
                prefixCount--;
            }
            compareDisks(
                    "standby",
                    disks,
                    concatenateWrites(group.mirroredWrites(), group.survivorWrites(), ongoing.subList(0, prefixCount)),
                    group.loserWrites());
        }
    }

    private boolean isWritePresent(GroupDisks disks, DiskWrite write) throws IOException {
        byte[] expected = write.generateData(parameters.data());
        return Arrays.equals(expected, disks.connectDisk(write.diskIndex()).read(write.offset(), expected.length));
    }

    private void compareDisks(
            String copyName, GroupDisks disks, List<DiskWrite> expectedWrites, List<DiskWrite> absentWrites)
            throws IOException {
        for (int diskIndex = 0; diskIndex < parameters.disksPerGroup(); diskIndex++) {
            var disk = disks.connectDisk(diskIndex);
            String mismatch = disk.getSizeBytes() != parameters.diskBytes()
                    ? "sizeBytes=%d, expected %d".formatted(disk.getSizeBytes(), parameters.diskBytes())
                    : new DiskComparison(disk, diskIndex, parameters.data(), expectedWrites).findMismatch(absentWrites);
            if (mismatch != null) {
                mismatches.add("%s %s: %s".formatted(copyName, disks.formatExportName(diskIndex), mismatch));
            }
        }
    }

    private List<DiskWrite> listOngoingWrites(GroupWorkload group) {
        return ongoingWrites.listWrites(group).stream()
                .map(OngoingWrites.Acknowledged::write)
                .toList();
    }

    private static List<DiskWrite> concatenateWrites(
            List<DiskWrite> first, List<DiskWrite> second, List<DiskWrite> third) {
        return Stream.of(first, second, third).flatMap(List::stream).toList();
    }
}
