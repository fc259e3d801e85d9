package dev.custody.lab.bench;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a verified run. All times count from the resync command.
 *
 * @param protectionSeconds over the split groups; its {@code max} is the last group
 * @param samplingErrorSeconds by how much a group's reported time can exceed its true time
 * @param writeLatencySeconds of the ongoing writes; null if there was none
 */
record StormScore(
        double standDownSeconds,
        Distribution protectionSeconds,
        Distribution samplingErrorSeconds,
        LinkLimit linkLimit,
        double meanToLimitRatio,
        double lastToLimitRatio,
        long linkBytes,
        long northToSouthBytes,
        long southToNorthBytes,
        long ongoingWriteBytes,
        @Nullable Distribution writeLatencySeconds) {
    static StormScore computeScore(
            StormParameters parameters, List<GroupWorkload> groups, TimedResync resync, OngoingWrites ongoingWrites) {
        var samples = groups.stream().map(resync::getSample).toList();
        var protection = Distribution.summarizeValues(
                samples.stream().mapToDouble(sample -> toSeconds(sample.protectedNanos() - resync.commandNanos())));
        var samplingError = Distribution.summarizeValues(
                samples.stream().mapToDouble(sample -> toSeconds(sample.protectedNanos() - sample.unprotectedNanos())));
        var bytesByDirection = groups.stream()
                .collect(Collectors.groupingBy(
                        GroupWorkload::survivorRegion,
                        Collectors.mapping(
                                group -> countRequiredBytes(group, resync, ongoingWrites), Collectors.toList())));
        LinkLimit limit = LinkLimit.computeLimit(bytesByDirection.values(), parameters.link());
        long northToSouthBytes =
                resync.linkAtCut().northToSouthBytes() - resync.linkAtCommand().northToSouthBytes();
        long southToNorthBytes =
                resync.linkAtCut().southToNorthBytes() - resync.linkAtCommand().southToNorthBytes();
        var writes = groups.stream()
                .flatMap(group -> ongoingWrites.listWrites(group).stream())
                .toList();
        return new StormScore(
                toSeconds(resync.stoodDownNanos() - resync.commandNanos()),
                protection,
                samplingError,
                limit,
                protection.mean() / limit.meanSeconds(),
                protection.max() / limit.lastSeconds(),
                northToSouthBytes + southToNorthBytes,
                northToSouthBytes,
                southToNorthBytes,
                writes.stream().mapToLong(write -> write.write().blockCount()).sum() * BLOCK_BYTES,
                writes.isEmpty()
                        ? null
                        : Distribution.summarizeValues(writes.stream()
                                .mapToDouble(write -> toSeconds(write.replyNanos() - write.sendNanos()))));
    }

    static double toSeconds(long nanos) {
        return nanos / 1e9;
    }

    /** The survivor's blocks at the command, and those written later that were older than the RPO at protection. */
    private static long countRequiredBytes(GroupWorkload group, TimedResync resync, OngoingWrites ongoingWrites) {
        long rpoNanos = Duration.ofSeconds(StormParameters.RPO_SECONDS).toNanos();
        long requiredUntilNanos =
                Math.max(resync.commandNanos(), resync.getSample(group).unprotectedNanos() - rpoNanos);
        List<DiskWrite> writes = new ArrayList<>(group.survivorWrites());
        writes.addAll(ongoingWrites.listWritesBefore(group, requiredUntilNanos));
        return DiskWrite.countDistinctBlocks(writes) * BLOCK_BYTES;
    }
}
