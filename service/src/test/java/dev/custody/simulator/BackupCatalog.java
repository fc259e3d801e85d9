package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.model.Backup;
import dev.custody.model.HoldRecord;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The content of every backup that has been read. It must be the same at any time and in either region. */
final class BackupCatalog {
    /** {@code version} is null for the backup of a deleted group, which has no disks. */
    record Content(Backup label, Version version) {}

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private final GroupOracle versions;
    private final Map<String, Content> contentsById = new HashMap<>();
    private final Set<List<String>> readCopies = new HashSet<>();
    private final Set<String> emptyIds = new HashSet<>();
    private final Set<String> deletionIds = new HashSet<>();
    private final Set<LostRange> damagedRanges = new HashSet<>();

    BackupCatalog(GroupOracle versions) {
        this.versions = versions;
    }

    /** Lists the backups of the region's own writes, without its copies of the peer's. */
    static List<Backup> listOriginals(Detail detail, String regionName) {
        return detail.backups().stream()
                .filter(backup -> backup.region().equals(regionName))
                .toList();
    }

    /** Returns the label's seal time on the scheduler's clock. */
    static long getSealMillis(Backup label) {
        return label.sealTimeMillis() - SimulatedEventLoop.WALL_CLOCK_ORIGIN_MILLIS;
    }

    Content getContent(String backupId) {
        assertThat(contentsById).as("backups that were listed").containsKey(backupId);
        return contentsById.get(backupId);
    }

    boolean wasRead(String backupId) {
        return contentsById.containsKey(backupId);
    }

    /** A label may list no other range as lost. */
    void recordDamage(LostRange range) {
        damagedRanges.add(range);
    }

    void recordDeletionRequest(String backupId) {
        deletionIds.add(backupId);
    }

    boolean wasListedAsEmpty(String backupId) {
        return emptyIds.contains(backupId);
    }

    /** A copy that was read before is not read again, because its deletion may be under way. */
    boolean tryReadOnce(Site site, Backup label) {
        List<String> copy = List.of(site.region().getName(), label.id());
        if (!readCopies.contains(copy) && tryRead(site, label)) {
            readCopies.add(copy);
        }
        return readCopies.contains(copy);
    }

    /** Returns false if the read did not finish in time. */
    boolean tryRead(Site site, Backup label) {
        assertThat(label.lostRanges())
                .as("lost ranges of backup %s", label.id())
                .isSubsetOf(damagedRanges);
        if (label.divergedBytes() == 0 || Long.valueOf(0).equals(label.differingBytes())) {
            emptyIds.add(label.id());
        }
        Version version = null;
        if (!label.spec().describesDeletedGroup()) {
            CompletableFuture<byte[]> image = new CompletableFuture<>();
            DiskSet disks = new DiskSet(site.region().chooseNode().getProcess(), () -> {});
            disks.attachDisks(label.group(), null, label.id(), () -> disks.readImage(image::complete));
            boolean isRead = site.scheduler().tryRunUntil(image::isDone, READ_TIMEOUT);
            disks.close();
            if (!isRead) {
                return false;
            }
            version = versions.identifyImage(image.join(), "backup " + label.id());
        }
        Content content = new Content(
                label.withState(0, null, false)
                        .withLostRanges(List.of())
                        .withDeletedGroup(null)
                        .withChangeList(null)
                        .withFork(null)
                        .withRetention(label.cause() == Backup.Cause.SCHEDULE ? null : label.retentionMillis(), null)
                        .withHolds(false, HoldRecord.NONE),
                version);
        String ownerId = Names.removeForkSuffix(label.id());
        boolean isBranch = contentsById.getOrDefault(ownerId, content).label().cause() == Backup.Cause.PEER_BRANCH;
        // A branch's backup can be deleted and kept again, under the same ID, by another request.
        String[] requestFields = isBranch && deletionIds.contains(ownerId)
                ? new String[] {"label.requestId", "label.operator"}
                : new String[0];
        assertThat(content)
                .as("backup %s in %s", label.id(), site.region().getName())
                .usingRecursiveComparison()
                .withEqualsForType(Objects::equals, Version.class)
                .ignoringFields(requestFields)
                .isEqualTo(contentsById.computeIfAbsent(label.id(), _ -> content));
        return label.fork() == null || tryRead(site, label.describeFork());
    }
}
