package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.StoredCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.DoubleStream;

/** Runs the planner on a region whose groups have sizes. Each unfinished copy ends in a round with a probability of 1/2. */
final class PlacementSimulation {
    private static final double MEAN_GROUP_BYTES = 500e9;
    private static final double MAX_GROUP_BYTES = 40e12;
    private static final int MAX_ROUND_COUNT = 300;
    private static final Duration ROUND_INTERVAL = Duration.ofMinutes(1);

    private final Map<String, String> racksByNode = new LinkedHashMap<>();
    private final Map<UUID, Placement> placements = new LinkedHashMap<>();
    private final Map<UUID, Long> bytesByGroup = new HashMap<>();
    private final Map<String, Long> otherFileBytesByNode = new HashMap<>();
    private final Map<String, Long> temporaryBytesByNode = new HashMap<>();
    private final Map<UUID, Long> overheadBytesByGroup = new HashMap<>();
    private final UnaccountedBytesMeter meter = new UnaccountedBytesMeter();
    private final GrowthMeter growthMeter = new GrowthMeter();
    private final Random random = new Random(0);
    private final long capacityBytes;
    private final int rackCount;
    private int nextNodeIndex;
    private long nowNanos;
    private boolean hasTemporaryFiles;
    private boolean isGrowing;

    /** The groups are placed while they are empty, and then have {@code groupBytes}. */
    PlacementSimulation(int nodeCount, int rackCount, long capacityBytes, double[] groupBytes) {
        this.capacityBytes = capacityBytes;
        this.rackCount = rackCount;
        addNodes(nodeCount);
        LoadTable loads = LoadTable.createForNewGroups(
                listNodes(listReports()), List.of(), new CopyTable(List.of(), List.of(), List.of()));
        for (int index = 0; index < groupBytes.length; index++) {
            Placement placement = loads.placeGroup("g" + index);
            bytesByGroup.put(placement.groupId(), (long) groupBytes[index]);
            completeCopies(placement);
        }
    }

    /** Returns a region of 8 racks that is 80% full, whose groups' sizes are log-normal with a sigma of 1.5. */
    static PlacementSimulation createSkewedRegion(int nodeCount, int groupCount, long seed) {
        var sizeRandom = new Random(seed);
        double[] sizes = DoubleStream.generate(() -> Math.exp(1.5 * sizeRandom.nextGaussian()))
                .limit(groupCount)
                .toArray();
        for (int pass = 0; pass < 20; pass++) {
            double factor = groupCount * MEAN_GROUP_BYTES / Arrays.stream(sizes).sum();
            Arrays.setAll(sizes, index -> Math.min(MAX_GROUP_BYTES, sizes[index] * factor));
        }
        return new PlacementSimulation(
                nodeCount, 8, (long) (groupCount * MEAN_GROUP_BYTES * 3 / nodeCount / 0.8), sizes);
    }

    void addNodes(int nodeCount) {
        for (int index = 0; index < nodeCount; index++, nextNodeIndex++) {
            racksByNode.put("n" + nextNodeIndex, "r" + nextNodeIndex % rackCount);
        }
    }

    /** Returns the bytes that the node stored. */
    long removeNode(String nodeName) {
        racksByNode.remove(nodeName);
        return placements.values().stream()
                .filter(placement -> placement.hasMember(nodeName))
                .mapToLong(placement -> bytesByGroup.get(placement.groupId()))
                .sum();
    }

    long sumStoredBytes() {
        return listReports().stream().mapToLong(PlacementSimulation::sumBytes).sum();
    }

    DoubleSummaryStatistics summarizeUsedFractions() {
        return listReports().stream()
                .mapToDouble(report -> sumBytes(report) / (double) capacityBytes)
                .summaryStatistics();
    }

    /** Returns the bytes of all the copies that were started, including cancelled ones. */
    long runUntilStable() {
        long copiedBytes = 0;
        for (int roundIndex = 0; ; roundIndex++) {
            assertThat(roundIndex).isLessThan(MAX_ROUND_COUNT);
            List<Placement> changes = planChanges(ROUND_INTERVAL);
            for (Placement change : changes) {
                Placement previous = placements.put(change.groupId(), change);
                if (change.replicas().stream()
                        .anyMatch(name -> !previous.replicas().contains(name) && !previous.hasMember(name))) {
                    copiedBytes += bytesByGroup.get(change.groupId());
                }
            }
            List<Placement> moving = placements.values().stream()
                    .filter(placement -> !placement.formerReplicas().isEmpty())
                    .toList();
            if (changes.isEmpty() && moving.isEmpty() && !meter.hasPendingCorrection() && !isGrowing) {
                return copiedBytes;
            }
            moving.stream().filter(_ -> random.nextBoolean()).forEach(this::completeCopies);
            temporaryBytesByNode.clear();
            if (hasTemporaryFiles) {
                moving.forEach(this::addTemporaryBytes);
            }
        }
    }

    /** Returns the changes of a round that starts after {@code delay}, without applying them. */
    List<Placement> planChanges(Duration delay) {
        List<StorageReport> reports = listReports();
        List<NodeStatus> nodes = listNodes(reports);
        List<Placement> placementList = List.copyOf(placements.values());
        var copies = new CopyTable(placementList, reports, List.of());
        nowNanos += delay.toNanos();
        isGrowing = growthMeter.measureGrowth(nodes, placementList, copies, nowNanos);
        return ReplicaPlanner.planChanges(new PlanningRound.Input(
                nodes,
                Set.of(),
                placementList,
                reports,
                List.of(),
                meter.measureBytes(nodes, placementList, copies, nowNanos),
                isGrowing));
    }

    void growGroup(String groupName, long byteCount) {
        bytesByGroup.merge(Names.deriveGroupId(groupName), byteCount, Long::sum);
    }

    /** From now on, partial images use space, and so does a deleted copy for one round. No report lists either. */
    void enableTemporaryFiles() {
        hasTemporaryFiles = true;
    }

    void setOtherFileBytes(String nodeName, long byteCount) {
        otherFileBytesByNode.put(nodeName, byteCount);
    }

    /** Each copy of the group uses {@code byteCount} more than it reports. */
    void setOverheadBytes(String groupName, long byteCount) {
        overheadBytesByGroup.put(Names.deriveGroupId(groupName), byteCount);
    }

    private void addTemporaryBytes(Placement previous) {
        Placement current = placements.get(previous.groupId());
        long groupBytes = bytesByGroup.get(previous.groupId());
        for (String name : previous.listHolders()) {
            if (!current.hasMember(name)) {
                temporaryBytesByNode.merge(
                        name, previous.hasMember(name) ? groupBytes : random.nextLong(groupBytes + 1), Long::sum);
            }
        }
    }

    private void completeCopies(Placement placement) {
        List<NodeId> members =
                placement.replicas().stream().map(name -> new NodeId(name, 1)).toList();
        placements.put(
                placement.groupId(),
                new Placement(
                        placement.groupId(),
                        placement.groupName(),
                        0,
                        placement.homeNode(),
                        placement.replicas(),
                        1,
                        0,
                        members.getFirst(),
                        members));
    }

    private List<StorageReport> listReports() {
        Map<String, List<StoredCopy>> copiesByNode = new HashMap<>();
        for (Placement placement : placements.values()) {
            var copy = new StoredCopy(placement.groupId(), bytesByGroup.get(placement.groupId()), true, 0);
            placement
                    .inSync()
                    .forEach(member -> copiesByNode
                            .computeIfAbsent(member.name(), _ -> new ArrayList<>())
                            .add(copy));
        }
        return racksByNode.keySet().stream()
                .map(name -> new StorageReport(new NodeId(name, 1), copiesByNode.getOrDefault(name, List.of())))
                .toList();
    }

    /** The free space is negative on a node that has been assigned more than its capacity. */
    private List<NodeStatus> listNodes(List<StorageReport> reports) {
        return reports.stream()
                .map(report -> new NodeStatus(
                        report.node().name(),
                        racksByNode.get(report.node().name()),
                        true,
                        true,
                        false,
                        null,
                        "",
                        "",
                        "",
                        "",
                        capacityBytes,
                        capacityBytes
                                - sumBytes(report)
                                - report.copies().stream()
                                        .mapToLong(copy -> overheadBytesByGroup.getOrDefault(copy.groupId(), 0L))
                                        .sum()
                                - otherFileBytesByNode.getOrDefault(
                                        report.node().name(), 0L)
                                - temporaryBytesByNode.getOrDefault(
                                        report.node().name(), 0L),
                        0,
                        0,
                        List.of(),
                        false,
                        null,
                        false))
                .toList();
    }

    private static long sumBytes(StorageReport report) {
        return report.copies().stream().mapToLong(StoredCopy::byteCount).sum();
    }
}
