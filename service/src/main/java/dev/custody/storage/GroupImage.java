package dev.custody.storage;

import dev.custody.model.Cbor;
import dev.custody.model.Stored;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The durable state of one replica, apart from later records of the write-ahead log. The component names of this
 * record and of those it contains are part of the on-disk format.
 *
 * @param layers the root first, and each parent before its children
 */
record GroupImage(
        @Stored("groupId") UUID groupId,
        @Stored("appliedIndex") long appliedIndex,
        @Stored("machineState") byte[] machineState,
        @Stored("base") Base base,
        @Stored("layers") List<LayerImage> layers,
        @Stored("log") LogImage log) {
    private static final Cbor CBOR = new Cbor(List.of());

    record LayerImage(
            @Stored("link") LayerLink link, @Stored("runs") List<Run> runs) {}

    /** The entries from {@code firstIndex} on are in {@code archives} and then in {@code tail}. */
    record LogImage(
            @Stored("firstIndex") long firstIndex,
            @Stored("precedingTerm") long precedingTerm,
            @Stored("archives") List<Archive> archives,
            @Stored("tail") List<EntryLocation> tail,
            @Stored("retainedIndex") long retainedIndex,
            @Stored("replicaState") byte[] replicaState) {
        static LogImage createEmpty(long precedingIndex, long precedingTerm, byte[] replicaState) {
            return new LogImage(
                    precedingIndex + 1, precedingTerm, List.of(), List.of(), GroupLog.NO_RETENTION, replicaState);
        }

        List<String> listFiles() {
            return Stream.concat(
                            archives.stream().map(Archive::fileName),
                            tail.stream().map(EntryLocation::fileName))
                    .distinct()
                    .toList();
        }
    }

    static GroupImage createEmpty(UUID groupId) {
        LayerImage root = new LayerImage(new LayerLink(Layers.INITIAL_LAYER_ID, Layers.EMPTY), List.of());
        return new GroupImage(
                groupId, 0, new byte[0], Base.EMPTY, List.of(root), LogImage.createEmpty(0, 0, new byte[0]));
    }

    static GroupImage decode(byte[] bytes) {
        return CBOR.decode(bytes, GroupImage.class);
    }

    byte[] encode() {
        return CBOR.encode(this);
    }

    List<String> listFiles() {
        List<String> fileNames = new ArrayList<>(base.listFiles());
        layers.forEach(layer -> fileNames.addAll(BlockSource.listFiles(layer.runs())));
        fileNames.addAll(log.listFiles());
        return fileNames;
    }
}
