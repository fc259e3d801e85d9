package dev.custody.storage.layer;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Stored;
import dev.custody.storage.AddressRange;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.List;
import java.util.stream.Stream;

/** The durable form of one {@link Layer}. An image of release 0.1.0 has only the first two fields. */
public record LayerImage(
        @Stored("link") LayerLink link,
        @Stored("runs") List<Run> runs,
        @Stored("undoRuns") List<Run> undoRuns,
        @Stored("obsoleteUndoBytes") long obsoleteUndoBytes) {
    public LayerImage {
        undoRuns = requireNonNullElse(undoRuns, List.of());
    }

    public LayerImage(LayerLink link, List<Run> runs) {
        this(link, runs, List.of(), 0);
    }

    public LayerImage withNewerRuns(List<Run> newerRuns) {
        return new LayerImage(
                link, Stream.concat(runs.stream(), newerRuns.stream()).toList(), undoRuns, obsoleteUndoBytes);
    }

    /** Returns this layer without any write or undo block in {@code ranges}. */
    public LayerImage excludeRanges(List<AddressRange> ranges) {
        return new LayerImage(link, excludeRanges(runs, ranges), excludeRanges(undoRuns, ranges), obsoleteUndoBytes);
    }

    private static List<Run> excludeRanges(List<Run> runs, List<AddressRange> ranges) {
        return runs.stream().flatMap(run -> run.excludeRanges(ranges).stream()).toList();
    }

    /** Lists the runs and the undo runs of {@code layers}. */
    public static List<Run> listAllRuns(List<LayerImage> layers) {
        return layers.stream()
                .flatMap(layer -> Stream.concat(layer.runs.stream(), layer.undoRuns.stream()))
                .toList();
    }
}
