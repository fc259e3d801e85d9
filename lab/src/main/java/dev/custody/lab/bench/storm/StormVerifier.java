package dev.custody.lab.bench.storm;

import dev.custody.api.model.BackupView;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.GroupWorkload;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormParameters;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Compares the copies of each group with the model, and collects the differences. Thread-safe. */
final class StormVerifier {
    private static final String BACKUP_COPY = "backup copy";
    private static final String RECOVERY_POINT = "recovery point";

    /** Between a node and a load host. */
    private static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(1);

    private final Gateways gateways;
    private final StormParameters parameters;
    private final ServerLogs logs;
    private final Queue<String> mismatches = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Integer> standbyWriteCounts = new ConcurrentHashMap<>();
    private final AtomicInteger diskCount = new AtomicInteger();
    private final AtomicInteger recoveryPointCount = new AtomicInteger();

    StormVerifier(Gateways gateways, StormParameters parameters, ServerLogs logs) {
        this.gateways = gateways;
        this.parameters = parameters;
        this.logs = logs;
    }

    Verification getResult() {
        return new Verification(
                mismatches.stream().sorted().toList(), standbyWriteCounts, diskCount.get(), recoveryPointCount.get());
    }

    void verifySurvivor(GroupWorkload workload) throws IOException {
        try (GroupDisks disks =
                gateways.openDisks(workload.group(), workload.group().survivorRegion())) {
            compareDisks("survivor", disks, workload, Side.SURVIVOR, countAcknowledged(workload, Side.SURVIVOR));
        }
    }

    /** {@code copyIds} are the backups in the surviving region, which the audit's cut may have left without one. */
    void verifyBackup(GroupWorkload workload, List<String> backupIds, List<String> copyIds) throws IOException {
        boolean hasCopy = parameters.awaitsCopies() || !copyIds.isEmpty();
        if (backupIds.size() != 1 || (hasCopy && !copyIds.equals(backupIds))) {
            mismatches.add("backup %s: found backupIds=%s and copyIds=%s, expected one ID"
                    .formatted(workload.group().name(), backupIds, copyIds));
            return;
        }
        compareBackup("backup", workload, workload.group().getLoserRegion(), backupIds.getFirst());
        if (hasCopy) {
            compareBackup(BACKUP_COPY, workload, workload.group().survivorRegion(), backupIds.getFirst());
        }
    }

    /** The backup must hold every acknowledged write of the losing side. It may hold the one that was refused. */
    private void compareBackup(String copyName, GroupWorkload workload, String region, String backupId)
            throws IOException {
        try (GroupDisks disks = gateways.openBackupDisks(workload.group(), region, backupId)) {
            int acknowledgedCount = countAcknowledged(workload, Side.LOSER);
            int prefixCount =
                    findPrefix(disks, workload.loserSchedule().listWrites(acknowledgedCount + 1), acknowledgedCount);
            compareDisks(copyName, disks, workload, Side.LOSER, prefixCount);
        }
    }

    /**
     * The standby, which has taken over, must hold all the survivor's divergence and a prefix of its scheduled writes.
     * {@link RecoveryAudit} decides whether that prefix is long enough.
     */
    void verifyStandby(GroupWorkload workload) throws IOException {
        try (GroupDisks disks =
                gateways.openDisks(workload.group(), workload.group().getLoserRegion())) {
            int prefixCount = findPrefix(
                    disks, workload.survivorSchedule().listWrites(countAcknowledged(workload, Side.SURVIVOR)), 0);
            standbyWriteCounts.put(workload.group().index(), prefixCount);
            compareDisks("standby", disks, workload, Side.SURVIVOR, prefixCount);
        }
    }

    /**
     * Compares the survivor's first point after its servers started, if there is one, with a prefix of their writes. It
     * reads the standby's copy if that is complete.
     */
    void verifyRecoveryPoint(GroupWorkload workload, List<BackupView> points) throws IOException {
        WriteLog log = logs.getLog(Side.SURVIVOR, workload.group().index());
        BackupView point = points.stream()
                .filter(candidate -> candidate.region().equals(workload.group().survivorRegion())
                        && log.countWritesBefore(computeEarliestNanos(candidate)) > 0)
                .min(Comparator.comparingLong(BackupView::sealTimeMillis).thenComparing(BackupView::isOriginal))
                .orElse(null);
        if (point == null) {
            return;
        }
        try (GroupDisks disks = gateways.openBackupDisks(workload.group(), point.storedIn(), point.id())) {
            int prefixCount = findPrefix(
                    disks,
                    workload.survivorSchedule().listWrites(log.countWrites()),
                    log.countWritesBefore(computeEarliestNanos(point)));
            compareDisks(RECOVERY_POINT, disks, workload, Side.SURVIVOR, prefixCount);
        }
        recoveryPointCount.incrementAndGet();
    }

    /** Returns a time of {@link StormClock} at which {@code point} had not been taken yet. */
    private static long computeEarliestNanos(BackupView point) {
        return Duration.ofMillis(point.sealTimeMillis()).minus(MAX_CLOCK_OFFSET).toNanos();
    }

    /** The last write of a prefix is never overwritten within it, so its content identifies the prefix. */
    private int findPrefix(GroupDisks disks, List<DiskWrite> writes, int minCount) throws IOException {
        int prefixCount = writes.size();
        while (prefixCount > minCount && !isWritePresent(disks, writes.get(prefixCount - 1))) {
            prefixCount--;
        }
        return prefixCount;
    }

    private boolean isWritePresent(GroupDisks disks, DiskWrite write) throws IOException {
        byte[] expected = write.generateData();
        return Arrays.equals(expected, disks.connectDisk(write.diskIndex()).read(write.offset(), expected.length));
    }

    private void compareDisks(String copyName, GroupDisks disks, GroupWorkload workload, Side side, int scheduledCount)
            throws IOException {
        List<DiskWrite> expectedWrites = workload.listAllWrites(side, scheduledCount);
        Side otherSide = side == Side.SURVIVOR ? Side.LOSER : Side.SURVIVOR;
        List<DiskWrite> absentWrites = workload.listWritesSinceFork(otherSide, countAcknowledged(workload, otherSide));
        for (int diskIndex = 0; diskIndex < workload.group().diskCount(); diskIndex++) {
            NbdClient disk = disks.connectDisk(diskIndex);
            String mismatch = disk.getSizeBytes() != parameters.diskBytes()
                    ? "sizeBytes=%d, expected %d".formatted(disk.getSizeBytes(), parameters.diskBytes())
                    : new DiskComparison(disk, diskIndex, expectedWrites).findMismatch(absentWrites);
            if (mismatch != null) {
                mismatches.add("%s %s: %s".formatted(copyName, disks.formatExportName(diskIndex), mismatch));
            }
        }
        // The count must not depend on which copies and points happened to exist at the cut.
        if (!copyName.equals(RECOVERY_POINT) && (parameters.awaitsCopies() || !copyName.equals(BACKUP_COPY))) {
            diskCount.addAndGet(workload.group().diskCount());
        }
    }

    private int countAcknowledged(GroupWorkload workload, Side side) {
        return logs.getLog(side, workload.group().index()).countWrites();
    }
}
