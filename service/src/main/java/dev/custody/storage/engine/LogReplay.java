package dev.custody.storage.engine;

import static java.util.Objects.requireNonNull;

import dev.custody.model.LogPosition;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.log.BulkFiles;
import dev.custody.storage.log.EntryLocation;
import dev.custody.storage.log.LogGap;
import dev.custody.storage.log.LogRecord;
import dev.custody.storage.log.RecordHeader;
import dev.custody.storage.log.SegmentRecovery;
import dev.custody.storage.log.WriteAheadLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the shared log at a start. Unreadable sectors may hide records of any group, so each group's log ends before
 * them, and gets a {@link LogGap}, unless its next entry proves that none is missing. Later starts read such gaps again.
 */
final class LogReplay {
    private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);

    interface RecordTarget {
        void replayRecord(RecordHeader header, EntryLocation location, byte[] payload);
    }

    private record RecordPosition(long segmentNumber, int position) {}

    private record SegmentRange(RecordPosition start, List<Long> segmentNumbers, List<Long> tailNumbers) {}

    private final StorageContext context;
    private final long salt;
    private final Map<UUID, DiskGroupStore> groups;
    private final RecordTarget target;
    private boolean needsManifest;
    private @Nullable HiddenGroups hiddenGroups;

    /** {@code groups} is a live view of the shard's groups, which {@code target} changes. */
    LogReplay(StorageContext context, long salt, Map<UUID, DiskGroupStore> groups, RecordTarget target) {
        this.context = context;
        this.salt = salt;
        this.groups = groups;
        this.target = target;
    }

    /** Returns whether another replay could have another result, so that a manifest must record this one before any write. */
    boolean needsManifest() {
        return needsManifest;
    }

    /** Returns null unless unreadable sectors may have hidden all records of a group. */
    @Nullable
    HiddenGroups findHiddenGroups() {
        return hiddenGroups;
    }

    /** Replays the segments from {@code firstNumber} on, and returns the number of the next one. */
    long replaySegments(long firstNumber, WriteAheadLog writeAheadLog) {
        long lastNumber = context.volume().listFiles().stream()
                .filter(FileKind.SEGMENT::matchesName)
                .mapToLong(FileKind::parseNumber)
                .max()
                .orElse(0);
        var pass = new FirstPass();
        for (long number = firstNumber; number <= lastNumber; number++) {
            var recovery = new SegmentRecovery(context.volume(), salt, number, number == lastNumber);
            writeAheadLog.adoptSegment(recovery.replayRecords(FileKind.HEADER_BYTES, pass));
        }
        pass.gapPositions.forEach((groupId, start) -> {
            DiskGroupStore group = groups.get(groupId);
            if (group != null) {
                group.getStaging().replayRecord(new byte[0]);
                DiskGroupLog log = group.getLog();
                log.setGap(createGap(log.getGap(), getLastEntry(log), start, lastNumber));
            }
        });
        if (pass.firstGapPosition != null) {
            hiddenGroups = new HiddenGroups(
                    createGap(null, new LogPosition(0, 0), pass.firstGapPosition, lastNumber), pass.groupIdsSinceGap);
        }
        return Math.max(firstNumber, lastNumber + 1);
    }

    /** Reads the gaps of earlier starts again, for the groups whose logs have at most grown within their term since. */
    void replayEarlierGaps(long firstUncheckpointedNumber) {
        Map<SegmentRange, Set<UUID>> groupIdsByRange = new LinkedHashMap<>();
        groups.forEach((groupId, group) -> {
            LogGap gap = group.getLog().getGap();
            if (gap != null
                    && gap.lastSegmentNumber() < firstUncheckpointedNumber
                    && extendsEntry(group.getLog(), gap.lastEntry())) {
                var range = new SegmentRange(
                        new RecordPosition(gap.segmentNumber(), gap.position()),
                        gap.listSegmentNumbers(),
                        gap.tailNumbers());
                groupIdsByRange.computeIfAbsent(range, _ -> new HashSet<>()).add(groupId);
            }
        });
        groupIdsByRange.forEach(this::replayGap);
    }

    private void replayGap(SegmentRange range, Set<UUID> groupIds) {
        needsManifest = true;
        var pass = new RepeatedPass(groupIds);
        RecordPosition start = range.start();
        try {
            for (long number : range.segmentNumbers()) {
                new SegmentRecovery(
                                context.volume(),
                                salt,
                                number,
                                range.tailNumbers().contains(number))
                        .replayRecords(
                                number == start.segmentNumber() ? start.position() : FileKind.HEADER_BYTES, pass);
            }
        } catch (CorruptDataException damage) {
            LOG.error("cannot read the log after an earlier gap: {}", damage.getMessage());
            return;
        }
        for (UUID groupId : groupIds) {
            DiskGroupLog log = requireNonNull(groups.get(groupId)).getLog();
            RecordPosition gapPosition = pass.gapPositions.get(groupId);
            if (gapPosition == null) {
                log.setGap(null);
            } else if (!getLastEntry(log).equals(requireNonNull(log.getGap()).lastEntry())) {
                log.setGap(requireNonNull(log.getGap())
                        .moveStart(gapPosition.segmentNumber(), gapPosition.position(), getLastEntry(log)));
            }
        }
    }

    /** An earlier gap keeps its start, so that a later start reads both. */
    private LogGap createGap(@Nullable LogGap previous, LogPosition lastEntry, RecordPosition start, long lastNumber) {
        List<String> fileNames = Stream.of(
                        LongStream.rangeClosed(start.segmentNumber(), lastNumber)
                                .mapToObj(FileKind.SEGMENT::formatName),
                        context.volume().listFiles().stream()
                                .filter(name -> FileKind.BULK.matchesName(name)
                                        && !context.files().isHeld(name)),
                        previous == null ? Stream.<String>empty() : previous.fileNames().stream())
                .flatMap(names -> names)
                .distinct()
                .toList();
        return previous == null
                ? new LogGap(
                        start.segmentNumber(), start.position(), lastNumber, lastEntry, fileNames, List.of(lastNumber))
                : new LogGap(
                        previous.segmentNumber(),
                        previous.position(),
                        lastNumber,
                        previous.lastEntry(),
                        fileNames,
                        Stream.concat(previous.tailNumbers().stream(), Stream.of(lastNumber))
                                .toList());
    }

    private static LogPosition getLastEntry(DiskGroupLog log) {
        return new LogPosition(log.getTerm(log.getLastIndex()), log.getLastIndex());
    }

    private static boolean extendsEntry(DiskGroupLog log, LogPosition entry) {
        return containsEntry(log, entry.index(), entry.term())
                && (entry.index() == 0 || getLastEntry(log).term() == entry.term());
    }

    private static boolean containsEntry(DiskGroupLog log, long index, long term) {
        return index >= log.getFirstIndex() - 1 && index <= log.getLastIndex() && log.getTerm(index) == term;
    }

    private static boolean isEntry(RecordHeader header) {
        return header.type() == LogRecord.Type.BULK_ENTRY || header.type().isLoggedEntry();
    }

    private static boolean replacesGroup(RecordHeader header) {
        return header.type() == LogRecord.Type.DELETE_GROUP || header.type() == LogRecord.Type.REPLACE_GROUP;
    }

    /** One term has only one log, so its next entry proves that no hidden record has replaced an earlier one. */
    private boolean continuesLog(RecordHeader header) {
        DiskGroupStore group = groups.get(header.groupId());
        LogPosition last = group == null ? new LogPosition(0, 0) : getLastEntry(group.getLog());
        return isEntry(header)
                && header.index() == last.index() + 1
                && (last.index() == 0 || header.term() == last.term());
    }

    private void keepEntryBeyondGap(RecordHeader header, EntryLocation location, byte[] payload) {
        DiskGroupStore group = groups.get(header.groupId());
        if (group != null && isEntry(header)) {
            group.getLog()
                    .getContinuations()
                    .addEntry(
                            header.index(),
                            header.type().isLoggedEntry()
                                    ? location
                                    : BulkFiles.decodeReference(header.term(), payload));
        }
    }

    private final class FirstPass implements SegmentRecovery.RecordHandler {
        /** For each group that may lack records, where they start. */
        final Map<UUID, RecordPosition> gapPositions = new HashMap<>();

        private final Set<UUID> groupIdsSinceGap = new HashSet<>();
        private @Nullable RecordPosition firstGapPosition;

        @Override
        public void recordGap(long segmentNumber, int position) {
            LOG.error(
                    "file={} is unreadable at position={}; the replicas that may lack entries there are incomplete",
                    FileKind.SEGMENT.formatName(segmentNumber),
                    position);
            needsManifest = true;
            var gapPosition = new RecordPosition(segmentNumber, position);
            firstGapPosition = firstGapPosition == null ? gapPosition : firstGapPosition;
            groupIdsSinceGap.addAll(groups.keySet());
            groupIdsSinceGap.forEach(groupId -> gapPositions.putIfAbsent(groupId, gapPosition));
        }

        @Override
        public void recordUnreadableEntry(UUID groupId, long segmentNumber, int position) {
            LOG.error(
                    "groupId={}: the entry in file={} at position={} is unreadable, so the replica is incomplete",
                    groupId,
                    FileKind.SEGMENT.formatName(segmentNumber),
                    position);
            needsManifest = true;
            addGroup(groupId);
            gapPositions.putIfAbsent(groupId, new RecordPosition(segmentNumber, position));
        }

        /** A group whose first readable record follows a gap may have had others in it. */
        private void addGroup(UUID groupId) {
            if (firstGapPosition != null && groupIdsSinceGap.add(groupId)) {
                gapPositions.putIfAbsent(groupId, firstGapPosition);
            }
        }

        @Override
        public void replayRecord(RecordHeader header, EntryLocation location, byte[] payload) {
            UUID groupId = header.groupId();
            addGroup(groupId);
            if (gapPositions.containsKey(groupId) && (replacesGroup(header) || continuesLog(header))) {
                gapPositions.remove(groupId);
            }
            if (!gapPositions.containsKey(groupId) || header.type() == LogRecord.Type.REPLICA_STATE) {
                target.replayRecord(header, location, payload);
            } else {
                keepEntryBeyondGap(header, location, payload);
            }
        }
    }

    /** Replays only entries and truncations, because the other records have been superseded. */
    private final class RepeatedPass implements SegmentRecovery.RecordHandler {
        final Map<UUID, RecordPosition> gapPositions = new HashMap<>();
        private final Set<UUID> groupIds;

        /** For each group whose log has grown since its gap, its last index. No record may replace those entries. */
        private final Map<UUID, Long> filledIndexes = new HashMap<>();

        RepeatedPass(Set<UUID> groupIds) {
            this.groupIds = groupIds;
            for (UUID groupId : groupIds) {
                DiskGroupLog log = requireNonNull(groups.get(groupId)).getLog();
                if (!getLastEntry(log).equals(requireNonNull(log.getGap()).lastEntry())) {
                    filledIndexes.put(groupId, log.getLastIndex());
                }
            }
        }

        @Override
        public void recordGap(long segmentNumber, int position) {
            groupIds.forEach(groupId -> recordUnreadableEntry(groupId, segmentNumber, position));
        }

        @Override
        public void recordUnreadableEntry(UUID groupId, long segmentNumber, int position) {
            gapPositions.putIfAbsent(groupId, new RecordPosition(segmentNumber, position));
        }

        @Override
        public void replayRecord(RecordHeader header, EntryLocation location, byte[] payload) {
            UUID groupId = header.groupId();
            if (!groupIds.contains(groupId)) {
                return;
            }
            if (replacesGroup(header)) {
                // The files of that image have been deleted, so the group keeps its gap.
                groupIds.remove(groupId);
            } else if (replacesFilledEntry(header)) {
                if (isEntry(header)
                        && containsEntry(requireNonNull(groups.get(groupId)).getLog(), header.index(), header.term())) {
                    gapPositions.remove(groupId);
                } else {
                    // The replica had left the term of those entries, so the group keeps its gap.
                    groupIds.remove(groupId);
                }
            } else if (continuesLog(header)) {
                gapPositions.remove(groupId);
                target.replayRecord(header, location, payload);
            } else if (!gapPositions.containsKey(groupId)
                    && (isEntry(header) || header.type() == LogRecord.Type.TRUNCATE_AFTER)) {
                target.replayRecord(header, location, payload);
            } else {
                keepEntryBeyondGap(header, location, payload);
            }
        }

        /** The records of a second gap were logged without the first one's entries, and so can repeat them. */
        private boolean replacesFilledEntry(RecordHeader header) {
            return isEntry(header)
                    ? header.index()
                                    <= requireNonNull(groups.get(header.groupId()))
                                            .getLog()
                                            .getLastIndex()
                            && (!gapPositions.containsKey(header.groupId())
                                    || header.index() <= filledIndexes.getOrDefault(header.groupId(), 0L))
                    : header.type() == LogRecord.Type.TRUNCATE_AFTER
                            && header.index() < filledIndexes.getOrDefault(header.groupId(), 0L);
        }
    }
}
