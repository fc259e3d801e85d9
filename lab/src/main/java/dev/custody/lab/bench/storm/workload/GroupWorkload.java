package dev.custody.lab.bench.storm.workload;

import java.util.List;
import java.util.stream.Stream;

/**
 * The writes of one group. On each side they take effect in the order of the components.
 *
 * @param mirroredWrites reach both regions before the cut, as does {@code referenceSchedule}
 * @param survivorWrites the surviving side's divergence
 * @param survivorSchedule runs until the end of the storm
 * @param loserSchedule runs until the losing side is fenced
 */
public record GroupWorkload(
        StormGroup group,
        List<DiskWrite> mirroredWrites,
        WriteSchedule referenceSchedule,
        List<DiskWrite> survivorWrites,
        List<DiskWrite> loserWrites,
        WriteSchedule survivorSchedule,
        WriteSchedule loserSchedule) {
    public List<DiskWrite> getDivergentWrites(Side side) {
        return side == Side.SURVIVOR ? survivorWrites : loserWrites;
    }

    WriteSchedule getSchedule(Side side) {
        return side == Side.SURVIVOR ? survivorSchedule : loserSchedule;
    }

    /** Returns what {@code side} wrote after the fork, up to the first {@code scheduledCount} writes of its schedule. */
    public List<DiskWrite> listWritesSinceFork(Side side, int scheduledCount) {
        return Stream.concat(getDivergentWrites(side).stream(), getSchedule(side).listWrites(scheduledCount).stream())
                .toList();
    }

    /** The same, preceded by the writes that both sides hold. */
    public List<DiskWrite> listAllWrites(Side side, int scheduledCount) {
        return Stream.of(
                        mirroredWrites,
                        referenceSchedule.listWrites(Integer.MAX_VALUE),
                        listWritesSinceFork(side, scheduledCount))
                .flatMap(List::stream)
                .toList();
    }
}
