package dev.custody.mirror;

import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.PointSchedule;
import dev.custody.model.ScheduleChange;
import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's spec with its disk numbers, which are the indexes of {@code diskNames}. A spec change only appends to them,
 * so a disk keeps its block addresses. A removed disk keeps its number, with erased blocks, for a later disk of that name.
 *
 * @param lastDeletion the latest deletion of a group of this name. A standby can skip that deletion's own snapshot
 * @param removedSchedules the last recovery point schedules, if {@code spec} no longer has any
 * @param incompleteDisks null unless a disk holds only a part of the backup that it is created from; feature level 2
 * @param entryOrigins when the entries of the latest schedule were added; feature level 2
 */
public record Layout(
        @Wire(1) @Stored("spec") GroupSpec spec,
        @Wire(2) @Stored("diskNames") List<String> diskNames,
        @Wire(3) @Stored("lastDeletion") @Nullable Deletion lastDeletion,
        @Wire(8) @Stored("removedSchedules") List<PointSchedule> removedSchedules,
        @Wire(70) @Stored("incompleteDisks") @Nullable DiskNumbers incompleteDisks,
        @Wire(80) @Stored("entryOrigins") @Nullable ScheduleOrigins entryOrigins) {
    /** A nullable list has no wire encoding. */
    public record DiskNumbers(@Wire(1) @Stored("numbers") List<Integer> numbers) {}

    /** {@code epoch} is the highest that the deleting region knew, and {@code previousEpoch} that of the deletion before, or 0. With {@code purgesPoints}, it also deletes the group's scheduled points. {@code schedules} are the group's last ones, and can be null without any. They are null below feature level 2. */
    public record Deletion(
            @Wire(1) @Stored("previousEpoch") long previousEpoch,
            @Wire(2) @Stored("epoch") long epoch,
            @Wire(3) @Stored("labels") Map<String, String> labels,
            @Wire(4) @Stored("purgesPoints") boolean purgesPoints,
            @Wire(20) @Stored("schedules") @Nullable Schedules schedules) {}

    public record Schedules(@Wire(1) @Stored("entries") List<PointSchedule> entries) {}

    public Layout {
        removedSchedules = Objects.requireNonNullElse(removedSchedules, List.of());
    }

    public Layout(GroupSpec spec, List<String> diskNames) {
        this(spec, diskNames, null, List.of(), null, null);
    }

    public static Layout create(GroupSpec spec) {
        return new Layout(spec, List.of()).withSpec(spec);
    }

    public Layout withSpec(GroupSpec newSpec) {
        Stream<String> newNames = newSpec.listDisks().stream().map(DiskSpec::name);
        return new Layout(
                        newSpec,
                        Stream.concat(diskNames.stream(), newNames).distinct().toList(),
                        lastDeletion,
                        newSpec.recoveryPoints().isEmpty() ? listLatestSchedules() : List.of(),
                        null,
                        entryOrigins)
                .withIncompleteDisks(listIncompleteDisks().stream()
                        .filter(number -> !listDiskNumbersMissingIn(newSpec).contains(number))
                        .toList());
    }

    public Layout withIncompleteDisks(List<Integer> diskNumbers) {
        return new Layout(
                spec,
                diskNames,
                lastDeletion,
                removedSchedules,
                diskNumbers.isEmpty() ? null : new DiskNumbers(diskNumbers),
                entryOrigins);
    }

    /** Lists the disks that accept no write, because their copy from a backup has not ended. */
    public List<Integer> listIncompleteDisks() {
        return incompleteDisks == null ? List.of() : incompleteDisks.numbers();
    }

    /** Returns the disks that a backup with this layout can serve. They keep their numbers. */
    public Layout withoutIncompleteDisks() {
        return incompleteDisks == null
                ? this
                : withSpec(spec.withoutDisks(
                        incompleteDisks.numbers().stream().map(diskNames::get).toList()));
    }

    /** Returns this layout's policy with the servers and the disks of {@code restored}. */
    public Layout withServersOf(Layout restored) {
        return new Layout(
                spec.withRestoredServers(restored.spec.servers()),
                restored.diskNames,
                lastDeletion,
                removedSchedules,
                restored.incompleteDisks,
                entryOrigins);
    }

    public Layout withLastDeletion(@Nullable Deletion deletion) {
        return new Layout(spec, diskNames, deletion, removedSchedules, incompleteDisks, entryOrigins);
    }

    /** Returns the layout that the group's deletion leaves. */
    public Layout withoutDisks(Deletion deletion) {
        return new Layout(spec.withServers(spec.name(), List.of()), List.of(), deletion, removedSchedules, null, null);
    }

    public List<PointSchedule> listLatestSchedules() {
        return spec.recoveryPoints().isEmpty() ? removedSchedules : spec.recoveryPoints();
    }

    /** Records {@code timeMillis} as the origin of each entry of the spec's schedule that continues none of {@code previous}. */
    public Layout withEntriesAddedSince(Layout previous, long timeMillis) {
        List<ScheduleOrigins.Origin> origins = new ArrayList<>();
        var change = new ScheduleChange(previous.spec.recoveryPoints(), spec.recoveryPoints(), true);
        for (PointSchedule entry : listLatestSchedules()) {
            boolean isNew = !spec.recoveryPoints().isEmpty() && !change.continuesEntry(entry);
            long originMillis = isNew ? timeMillis : previous.getOriginMillis(entry);
            if (originMillis != 0) {
                origins.add(new ScheduleOrigins.Origin(entry.everyMillis(), originMillis));
            }
        }
        return new Layout(
                spec,
                diskNames,
                lastDeletion,
                removedSchedules,
                incompleteDisks,
                origins.isEmpty() ? null : new ScheduleOrigins(List.copyOf(origins)));
    }

    /** Lists the spec's schedule without the entries that have another origin in {@code later}. */
    public List<PointSchedule> listSchedulesNotReplacedIn(Layout later) {
        return spec.recoveryPoints().stream()
                .filter(entry ->
                        later.getOriginMillis(entry) == 0 || later.getOriginMillis(entry) == getOriginMillis(entry))
                .toList();
    }

    private long getOriginMillis(PointSchedule entry) {
        return entryOrigins == null ? 0 : entryOrigins.getTimeMillis(entry.everyMillis());
    }

    /** Identifies this group, also once it is deleted, among the successive ones of its name: by the deletion before its creation. */
    public long getIncarnation() {
        return lastDeletion != null && spec.describesDeletedGroup() ? lastDeletion.previousEpoch() : getDeletionEpoch();
    }

    /** Returns the epoch of {@link #lastDeletion}, or 0. */
    public long getDeletionEpoch() {
        return lastDeletion == null ? 0 : lastDeletion.epoch();
    }

    public @Nullable DiskSpec findDisk(String diskName) {
        return spec.listDisks().stream()
                .filter(disk -> disk.name().equals(diskName))
                .findFirst()
                .orElse(null);
    }

    /** Lists the numbers of the disks that {@code other} lacks. */
    public List<Integer> listDiskNumbersMissingIn(GroupSpec other) {
        Set<String> missingNames =
                spec.listDisks().stream().map(DiskSpec::name).collect(Collectors.toCollection(HashSet::new));
        other.listDisks().forEach(disk -> missingNames.remove(disk.name()));
        return IntStream.range(0, diskNames.size())
                .filter(number -> missingNames.contains(diskNames.get(number)))
                .boxed()
                .toList();
    }

    /** Returns whether each number that both layouts use names the same disk. */
    public boolean hasSameDiskNumbers(Layout other) {
        int count = Math.min(diskNames.size(), other.diskNames.size());
        return diskNames.subList(0, count).equals(other.diskNames.subList(0, count));
    }

    /**
     * Returns whether {@code otherNames} give the disk another number. The changes between two such layers, which are listed by
     * address, say nothing of that disk, so all of it counts as changed. Null stands for this layout's names.
     */
    public boolean isRenumbered(int diskNumber, @Nullable List<String> otherNames) {
        int otherNumber = otherNames == null ? -1 : otherNames.indexOf(diskNames.get(diskNumber));
        return otherNumber >= 0 && otherNumber != diskNumber;
    }

    /** Returns the size of the disks that {@link #isRenumbered}, each rounded up to whole blocks. */
    public long countRenumberedBytes(@Nullable List<String> otherNames) {
        if (otherNames == null || otherNames.equals(diskNames)) {
            return 0;
        }
        return IntStream.range(0, diskNames.size())
                        .filter(number -> isRenumbered(number, otherNames))
                        .mapToLong(number -> Math.ceilDiv(getDiskBytes(number), Blocks.BLOCK_BYTES))
                        .sum()
                * Blocks.BLOCK_BYTES;
    }

    /** Returns whether the disk's server has a driver. */
    public boolean isManagedDisk(int diskNumber) {
        return diskNumber < diskNames.size()
                && spec.servers().stream()
                        .anyMatch(server -> server.driver() != null
                                && server.listDiskNames().contains(diskNames.get(diskNumber)));
    }

    /** Returns 0 for a number that no disk has. */
    public long getDiskBytes(int diskNumber) {
        DiskSpec disk = diskNumber < diskNames.size() ? findDisk(diskNames.get(diskNumber)) : null;
        return disk == null ? 0 : disk.sizeBytes();
    }

    /** Returns, by disk number, the address after each disk's last block. An erasure reaches beyond it. */
    public long[] listEndAddresses() {
        Map<String, Long> sizes =
                spec.listDisks().stream().collect(Collectors.toMap(DiskSpec::name, DiskSpec::sizeBytes));
        return IntStream.range(0, diskNames.size())
                .mapToLong(number -> Blocks.toEndAddress(number, sizes.getOrDefault(diskNames.get(number), 0L)))
                .toArray();
    }

    /** Returns the size of all disks, each rounded up to whole blocks. */
    public long countBlockBytes() {
        return spec.listDisks().stream()
                        .mapToLong(disk -> Math.ceilDiv(disk.sizeBytes(), Blocks.BLOCK_BYTES))
                        .sum()
                * Blocks.BLOCK_BYTES;
    }
}
