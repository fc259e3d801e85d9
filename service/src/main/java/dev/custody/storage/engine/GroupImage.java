package dev.custody.storage.engine;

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
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one replica, apart from later records of the write-ahead log.
 *
 * @param layers the root first, and each parent before its children
 * @param unverifiedTailAddresses written by 0.3.0, and ignored, because the {@link DiskHoleCheck} covers all addresses
 * @param holesVerified false in an image of an earlier release, until it has passed that check
 */
record GroupImage(
        @Stored("groupId") UUID groupId,
        @Stored("appliedIndex") long appliedIndex,
        @Stored("machineState") byte[] machineState,
        @Stored("base") Base base,
        @Stored("layers") List<LayerImage> layers,
        @Stored("log") LogImage log,
        @Stored("unverifiedTailAddresses") @Nullable List<Long> unverifiedTailAddresses,
        @Stored("holesVerified") boolean holesVerified,
        @Stored("changeHistory") @Nullable ChangeHistory changeHistory,
        @Stored("stagedCopy") @Nullable StagedCopy stagedCopy,
        @Stored("copyId") @Nullable Long copyId) {
    private static final Cbor CBOR = new Cbor(List.of());

    GroupImage(
            UUID groupId,
            long appliedIndex,
            byte[] machineState,
            Base base,
            List<LayerImage> layers,
            LogImage log,
            boolean holesVerified) {
        this(groupId, appliedIndex, machineState, base, layers, log, null, holesVerified, null, null, null);
    }

    /** For a replica whose blocks were all written by this release. */
    GroupImage(UUID groupId, long appliedIndex, byte[] machineState, Base base, List<LayerImage> layers, LogImage log) {
        this(groupId, appliedIndex, machineState, base, layers, log, true);
    }

    static GroupImage createEmpty(UUID groupId) {
        LayerImage root = new LayerImage(new LayerLink(Layers.INITIAL_LAYER_ID, Layers.EMPTY), List.of());
        return new GroupImage(
                groupId, 0, new byte[0], Base.EMPTY, List.of(root), LogImage.createEmpty(0, 0, new byte[0]));
    }

    static GroupImage decode(byte[] bytes) {
        return CBOR.decode(bytes, GroupImage.class);
    }

    GroupImage withReplayedRecords(LogImage replayedLog, @Nullable StagedCopy replayedCopy) {
        return new GroupImage(
                groupId,
                appliedIndex,
                machineState,
                base,
                layers,
                replayedLog,
                null,
                holesVerified,
                changeHistory,
                replayedCopy,
                copyId);
    }

    byte[] encode() {
        return CBOR.encode(this);
    }

    List<String> listFiles() {
        List<String> fileNames = new ArrayList<>(base.listFiles());
        fileNames.addAll(BlockSource.listFiles(LayerImage.listAllRuns(layers)));
        fileNames.addAll(log.listHeldFiles());
        if (changeHistory != null) {
            fileNames.addAll(changeHistory.listFiles());
        }
        if (stagedCopy != null) {
            fileNames.addAll(stagedCopy.listFiles());
        }
        return fileNames;
    }
}
