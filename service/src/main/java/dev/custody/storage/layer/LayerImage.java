package dev.custody.storage.layer;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Stored;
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

    /** Lists the runs and the undo runs of {@code layers}. */
    public static List<Run> listAllRuns(List<LayerImage> layers) {
        return layers.stream()
                .flatMap(layer -> Stream.concat(layer.runs.stream(), layer.undoRuns.stream()))
                .toList();
    }
}
