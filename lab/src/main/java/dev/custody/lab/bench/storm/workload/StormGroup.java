package dev.custody.lab.bench.storm.workload;

import dev.custody.lab.local.LocalCluster;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A group's role in a storm.
 *
 * @param survivorRegion the region that is active at the end
 */
public record StormGroup(int index, String name, int diskCount, boolean split, String survivorRegion) {
    static StormGroup describeGroup(StormParameters parameters, int groupIndex) {
        return new StormGroup(
                groupIndex,
                parameters.formatGroupName(groupIndex),
                parameters.countDisks(groupIndex),
                parameters.isSplit(groupIndex),
                parameters.getSurvivorRegion(groupIndex));
    }

    public static List<StormGroup> listSplitGroups(StormParameters parameters) {
        return listGroups(parameters, 0, parameters.splitCount());
    }

    /** Lists the groups that never split and are written. */
    public static List<StormGroup> listUnsplitGroups(StormParameters parameters) {
        return listGroups(parameters, parameters.splitCount(), parameters.countWrittenGroups());
    }

    /** Lists the groups that never split, written or not. */
    public static List<StormGroup> listAllUnsplitGroups(StormParameters parameters) {
        return listGroups(parameters, parameters.splitCount(), parameters.groupCount());
    }

    /** Returns the region that is standby at the end. */
    public String getLoserRegion() {
        return LocalCluster.getPeerRegion(survivorRegion);
    }

    public String getRegion(Side side) {
        return side == Side.SURVIVOR ? survivorRegion : getLoserRegion();
    }

    private static List<StormGroup> listGroups(StormParameters parameters, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(groupIndex -> describeGroup(parameters, groupIndex))
                .toList();
    }
}
