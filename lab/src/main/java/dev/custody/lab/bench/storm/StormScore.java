package dev.custody.lab.bench.storm;

import static dev.custody.lab.bench.storm.StormClock.toSeconds;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.lab.bench.Distribution;
import dev.custody.lab.bench.storm.ProtectionSampler.Sample;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a verified run; docs/internals/storm-benchmark.md defines each. Most times count from the resync command. A component is
 * null if the run did not measure it.
 */
record StormScore(
        double allProtectedSeconds,
        double decisionDelaySeconds,
        double standDownSeconds,
        @Nullable Fencing fencing,
        Distribution protectionSeconds,
        @Nullable Double lastBackupCopySeconds,
        Distribution samplingErrorSeconds,
        long relapsedGroupCount,
        LinkLimit linkLimit,
        double meanToLimitRatio,
        double lastToLimitRatio,
        LinkLimit sharedLinkLimit,
        BusiestNodes busiestNodes,
        @Nullable Unsplit unsplit,
        @Nullable Distribution estimateErrorRatio,
        @Nullable EstimateRanges estimateRanges,
        long ongoingWriteBytes,
        @Nullable Distribution writeLatencySeconds,
        @Nullable List<Double> maxWriteLatencyBySecond,
        @Nullable List<Double> p99WriteLatencyByWindow,
        @Nullable Distribution decisionDelayWriteLatencySeconds,
        @Nullable Distribution referenceWriteLatencySeconds,
        RecoveryAudit audit,
        @JsonUnwrapped MachineMeter.@Nullable Readings machine) {
    static final Duration LATENCY_WINDOW = Duration.ofSeconds(10);

    /** The last fence lies between the two times, as NBD clients of the losing sides saw it. */
    record Fencing(double lastAcceptedSeconds, double lastRefusedSeconds) {}

    /** The groups that never split. Their times count from the heal. */
    record Unsplit(
            Distribution protectionSeconds,
            LinkLimit linkLimit,
            long relapsedGroupCount,
            double maxAgeSeconds,
            long writeBytes) {}

    static StormScore computeScore(WorkloadGenerator generator, StormRecord record, RecoveryAudit audit) {
        StormParameters parameters = generator.getParameters();
        TimedResync resync = record.resync();
        List<StormGroup> groups = StormGroup.listSplitGroups(parameters);
        List<Sample> samples = groups.stream().map(resync::getSample).toList();
        Distribution protection = summarizeProtection(samples, resync.commandNanos());
        LinkDemand demand = new LinkDemand(generator, record);
        LinkLimit limit = demand.computeExclusiveLimit();
        Distribution writeLatency = summarizeIfPresent(record.servers()
                .streamLatencySeconds(resync.commandNanos(), resync.endNanos())
                .toArray());
        List<EstimateRanges.Comparison> comparisons = EstimateRanges.listComparisons(groups, resync);
        return new StormScore(
                toSeconds(resync.endNanos() - resync.healNanos()),
                toSeconds(resync.commandNanos() - resync.healNanos()),
                toSeconds(resync.stoodDownNanos() - resync.commandNanos()),
                parameters.loserWriteIntervalMillis() == 0 ? null : measureFencing(record),
                protection,
                resync.copiedNanos() == null ? null : toSeconds(resync.copiedNanos() - resync.commandNanos()),
                Distribution.summarizeValues(samples.stream()
                        .mapToDouble(sample -> toSeconds(sample.protectedNanos() - sample.unprotectedNanos()))),
                samples.stream().filter(Sample::relapsed).count(),
                limit,
                protection.mean() / limit.meanSeconds(),
                protection.max() / limit.lastSeconds(),
                demand.computeSharedLimit(),
                BusiestNodes.findBusiestNodes(resync.placements(), demand::getPayloadBytes),
                measureUnsplit(StormGroup.listUnsplitGroups(parameters), resync, demand),
                EstimateRanges.measureErrors(comparisons),
                EstimateRanges.summarizeRanges(comparisons),
                demand.countScheduledBytes(groups),
                writeLatency,
                writeLatency == null
                        ? null
                        : record.servers()
                                .listLatencySecondsByWindow(
                                        resync.commandNanos(),
                                        resync.endNanos(),
                                        Duration.ofSeconds(1),
                                        Distribution::max),
                writeLatency == null
                        ? null
                        : record.servers()
                                .listLatencySecondsByWindow(
                                        resync.commandNanos(), resync.endNanos(), LATENCY_WINDOW, Distribution::p99),
                summarizeIfPresent(record.servers()
                        .streamLatencySeconds(resync.healNanos(), resync.commandNanos())
                        .toArray()),
                summarizeIfPresent(record.referenceLatencySeconds()),
                audit,
                record.machine());
    }

    private static Fencing measureFencing(StormRecord record) {
        Collection<WriteLog> logs = record.servers().loserLogs().values();
        long acceptedNanos = logs.stream()
                .flatMapToLong(log -> Arrays.stream(log.sendNanos()))
                .max()
                .orElseThrow();
        long refusedNanos = logs.stream()
                .mapToLong(log -> Objects.requireNonNull(log.fencedNanos()))
                .max()
                .orElseThrow();
        long commandNanos = record.resync().commandNanos();
        return new Fencing(
                toSeconds(Math.max(0, acceptedNanos - commandNanos)), toSeconds(refusedNanos - commandNanos));
    }

    private static @Nullable Unsplit measureUnsplit(List<StormGroup> groups, TimedResync resync, LinkDemand demand) {
        if (groups.isEmpty()) {
            return null;
        }
        List<Sample> samples = groups.stream().map(resync::getSample).toList();
        return new Unsplit(
                summarizeProtection(samples, resync.healNanos()),
                demand.computeUnsplitLimit(),
                samples.stream().filter(Sample::relapsed).count(),
                samples.stream().mapToDouble(Sample::maxAgeSeconds).max().orElseThrow(),
                demand.countScheduledBytes(groups));
    }

    private static Distribution summarizeProtection(List<Sample> samples, long startNanos) {
        return Distribution.summarizeValues(
                samples.stream().mapToDouble(sample -> toSeconds(sample.protectedNanos() - startNanos)));
    }

    static @Nullable Distribution summarizeIfPresent(double[] values) {
        return values.length == 0 ? null : Distribution.summarizeValues(Arrays.stream(values));
    }
}
