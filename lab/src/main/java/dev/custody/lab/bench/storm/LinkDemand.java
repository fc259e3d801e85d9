package dev.custody.lab.bench.storm;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.GroupWorkload;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import dev.custody.lab.local.LocalCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** What a storm had to send, derived from the model and from the times at which writes were acknowledged. */
final class LinkDemand {
    private final WorkloadGenerator generator;
    private final StormParameters parameters;
    private final StormRecord record;
    private final List<LinkLimit.Transfer> unsplitTransfers;
    private final List<LinkLimit.Direction> resyncDirections;
    private final Map<String, Long> payloadBytesByGroup = new HashMap<>();

    LinkDemand(WorkloadGenerator generator, StormRecord record) {
        this.generator = generator;
        this.parameters = generator.getParameters();
        this.record = record;
        unsplitTransfers = listTransfers(
                StormGroup.listUnsplitGroups(parameters), record.resync().healNanos());
        resyncDirections = StormGroup.listSplitGroups(parameters).stream()
                .collect(Collectors.groupingBy(StormGroup::survivorRegion))
                .entrySet()
                .stream()
                .map(entry -> describeResyncDirection(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** From the command, if the resync had the link to itself. */
    LinkLimit computeExclusiveLimit() {
        return LinkLimit.computeLimit(
                resyncDirections.stream()
                        .map(LinkLimit.Direction::removeOtherTraffic)
                        .toList(),
                parameters.link());
    }

    /** From the command, at the rate that the groups that never split and the protected groups leave. */
    LinkLimit computeSharedLimit() {
        return LinkLimit.computeLimit(resyncDirections, parameters.link());
    }

    /** From the heal, for the groups that never split. They go before the resync. */
    LinkLimit computeUnsplitLimit() {
        return LinkLimit.computeLimit(List.of(new LinkLimit.Direction(unsplitTransfers, 0, 0)), parameters.link());
    }

    long getPayloadBytes(String splitGroupName) {
        return Objects.requireNonNull(payloadBytesByGroup.get(splitGroupName), splitGroupName);
    }

    /** Sums the scheduled writes that the surviving sides of {@code groups} acknowledged, overwrites included. */
    long countScheduledBytes(List<StormGroup> groups) {
        return groups.parallelStream()
                .mapToLong(group -> countBytes(generator
                        .generateWorkload(group.index())
                        .survivorSchedule()
                        .listWrites(getLog(group).countWrites())))
                .sum();
    }

    private LinkLimit.Direction describeResyncDirection(String survivorRegion, List<StormGroup> groups) {
        TimedResync resync = record.resync();
        List<LinkLimit.Transfer> transfers = listTransfers(groups, resync.commandNanos());
        for (int index = 0; index < groups.size(); index++) {
            payloadBytesByGroup.put(
                    groups.get(index).name(), transfers.get(index).payloadBytes());
        }
        if (!survivorRegion.equals(LocalCluster.NORTH)) {
            return new LinkLimit.Direction(transfers, 0, 0);
        }
        double steadyBytesPerSecond = unsplitTransfers.stream()
                .mapToDouble(LinkLimit.Transfer::steadyBytesPerSecond)
                .sum();
        long backlogBytes = unsplitTransfers.stream()
                .mapToLong(LinkLimit.Transfer::payloadBytes)
                .sum();
        double sentBeforeCommandBytes = StormClock.toSeconds(resync.commandNanos() - resync.healNanos())
                * (parameters.link().rateBitsPerSecond() / (double) Byte.SIZE - steadyBytesPerSecond);
        return new LinkLimit.Direction(
                transfers, Math.max(0, backlogBytes - sentBeforeCommandBytes), steadyBytesPerSecond);
    }

    private List<LinkLimit.Transfer> listTransfers(List<StormGroup> groups, long startNanos) {
        return groups.parallelStream()
                .map(group -> describeTransfer(group, startNanos))
                .toList();
    }

    /** The payload is the blocks at {@code startNanos}, and those written later that were older than the RPO at protection. */
    private LinkLimit.Transfer describeTransfer(StormGroup group, long startNanos) {
        GroupWorkload workload = generator.generateWorkload(group.index());
        WriteLog log = getLog(group);
        long endNanos = record.resync().endNanos();
        int requiredCount = log.countWritesBefore(Math.max(
                startNanos, record.resync().getSample(group).unprotectedNanos() - StormParameters.RPO.toNanos()));
        List<DiskWrite> scheduledWrites = workload.survivorSchedule().listWrites(log.countWritesBefore(endNanos));
        // Distinct blocks, because a delta carries a block once however often it was written.
        long steadyBlockCount =
                DiskWrite.countDistinctBlocks(scheduledWrites.subList(requiredCount, scheduledWrites.size()));
        return new LinkLimit.Transfer(
                DiskWrite.countDistinctBlocks(workload.listWritesSinceFork(Side.SURVIVOR, requiredCount)) * BLOCK_BYTES,
                steadyBlockCount * BLOCK_BYTES / StormClock.toSeconds(endNanos - startNanos));
    }

    private WriteLog getLog(StormGroup group) {
        return record.servers().getLog(Side.SURVIVOR, group.index());
    }

    private static long countBytes(List<DiskWrite> writes) {
        return writes.stream().mapToLong(DiskWrite::blockCount).sum() * BLOCK_BYTES;
    }
}
