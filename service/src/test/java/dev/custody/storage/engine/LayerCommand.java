package dev.custody.storage.engine;

import dev.custody.model.Cbor;
import dev.custody.model.Stored;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import java.util.List;
import java.util.Set;

/** A log entry's effect on the layers, as a state machine would encode it. */
record LayerCommand(
        @Stored("kind") Kind kind,
        @Stored("layerId") long layerId,
        @Stored("parentLayerId") long parentLayerId,
        @Stored("retainedLayerIds") List<Long> retainedLayerIds) {
    private static final Cbor CBOR = new Cbor(List.of());

    enum Kind {
        @Stored("WRITE")
        WRITE,
        @Stored("CREATE")
        CREATE,
        @Stored("RETAIN")
        RETAIN
    }

    static LayerCommand createWrite(long layerId) {
        return new LayerCommand(Kind.WRITE, layerId, 0, List.of());
    }

    static LayerCommand createChild(long layerId, long parentLayerId) {
        return new LayerCommand(Kind.CREATE, layerId, parentLayerId, List.of());
    }

    static LayerCommand createRetention(List<Long> layerIds) {
        return new LayerCommand(Kind.RETAIN, 0, 0, layerIds);
    }

    static LayerCommand decode(LogEntry entry) {
        return CBOR.decode(entry.command(), LayerCommand.class);
    }

    /** Applies the group's entries up to {@code lastIndex}. */
    static void applyEntries(GroupStore group, long lastIndex) {
        while (group.getAppliedIndex() < lastIndex) {
            LogEntry entry =
                    group.getLog().readEntries(group.getAppliedIndex() + 1, 1).getFirst();
            LayerCommand command = decode(entry);
            switch (command.kind) {
                case WRITE -> group.getLayers().writeBlocks(command.layerId, entry);
                case CREATE -> group.getLayers().createLayer(command.layerId, command.parentLayerId);
                case RETAIN -> group.getLayers().retainLayers(Set.copyOf(command.retainedLayerIds));
            }
            group.setAppliedIndex(entry.index());
        }
    }

    byte[] encode() {
        return CBOR.encode(this);
    }
}
