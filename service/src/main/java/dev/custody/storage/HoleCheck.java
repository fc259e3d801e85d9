package dev.custody.storage;

import dev.custody.model.Extent;
import dev.custody.model.Wire;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the holes of a replica that a release before 0.4.0 stored with other replicas' data. Releases up to 0.2.0 took a
 * range that both files of a base had lost for a hole, and 0.3.0 then recorded it as one, so no local check can find it.
 */
public interface HoleCheck {
    /** Asks for a layer's data extents in {@code range}, at {@code minAppliedIndex} or later. */
    record Query(
            @Wire(1) long layerId,
            @Wire(2) Extent range,
            @Wire(3) long minAppliedIndex) {
        /** Returns the answer of a replica that cannot vouch for any block of the range. */
        public Layers.ExtentSlice createEmptyAnswer() {
            return new Layers.ExtentSlice(List.of(), range.endAddress());
        }
    }

    boolean isPending();

    /** Returns the unanswered query. If that is null and the check is pending, {@code onPrepared} runs once there is one. */
    @Nullable
    Query prepareQuery(Runnable onPrepared);

    /**
     * Takes the answers to the current query, from replicas whose applied entries have been applied here too.
     *
     * @throws CorruptDataException if one of them has read a block where this replica has a hole
     */
    void compareExtents(List<Layers.ExtentSlice> answers);

    /** Answers another replica's query in the background. {@code onAnswer} receives null if the layer has been dropped. */
    void answerQuery(Query query, Consumer<Layers.@Nullable ExtentSlice> onAnswer);
}
