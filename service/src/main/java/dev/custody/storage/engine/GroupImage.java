package dev.custody.storage.engine;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Cbor;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.log.LogImage;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The durable state of one replica, apart from later records of the write-ahead log.
 *
 * @param layers the root first, and each parent before its children
 * @param unverifiedTailAddresses those of an incomplete {@link DiskTailCheck}
 */
record GroupImage(
        @Stored("groupId") UUID groupId,
        @Stored("appliedIndex") long appliedIndex,
        @Stored("machineState") byte[] machineState,
        @Stored("base") Base base,
        @Stored("layers") List<LayerImage> layers,
        @Stored("log") LogImage log,
        @Stored("unverifiedTailAddresses") List<Long> unverifiedTailAddresses) {
    private static final Cbor CBOR = new Cbor(List.of());

    GroupImage {
        unverifiedTailAddresses = requireNonNullElse(unverifiedTailAddresses, List.of());
    }

    GroupImage(UUID groupId, long appliedIndex, byte[] machineState, Base base, List<LayerImage> layers, LogImage log) {
        this(groupId, appliedIndex, machineState, base, layers, log, List.of());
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
        fileNames.addAll(BlockSource.listFiles(LayerImage.listAllRuns(layers)));
        fileNames.addAll(log.listFiles());
        return fileNames;
    }
}
