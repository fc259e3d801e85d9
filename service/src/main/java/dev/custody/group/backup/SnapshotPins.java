package dev.custody.group.backup;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Pinned;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pins a snapshot on all replicas, so that they can be compared while mirroring goes on. */
public final class SnapshotPins {
    /** A pin ends by itself, so a verification that is killed leaves nothing behind. */
    private static final long PIN_IDLE_MILLIS = 60_000;

    private final PrimaryContext context;
    private final Map<UUID, Long> lastUseMillis = new HashMap<>();

    public SnapshotPins(PrimaryContext context) {
        this.context = context;
    }

    public void pinSnapshot(GroupRequest.PinSnapshot request, Consumer<GroupReply> respond) {
        GroupState state = context.getProposed();
        Retained pinned = request.snapshotId() == null ? null : state.findPinnedSnapshot(request.snapshotId());
        Retained retained = pinned != null ? pinned : findComparableSnapshot(request.snapshotId());
        Layout layout = retained == null ? null : retained.snapshot().layout();
        Pinned reply;
        if (retained == null || layout == null) {
            reply = new Pinned(null, List.of(), false);
        } else if (!new StateLimits(context).allowsPin(retained.snapshot().id())) {
            reply = new Pinned(null, List.of(), true);
        } else {
            UUID snapshotId = retained.snapshot().id();
            lastUseMillis.put(snapshotId, context.getLoop().getMonotonicMillis());
            if (pinned == null) {
                context.propose(new GroupCommand.PinSnapshot(snapshotId));
            }
            reply = new Pinned(snapshotId, layout.spec().listDisks(), false);
        }
        context.publish(() -> respond.accept(reply));
    }

    public void releaseIdlePins(long nowMillis) {
        for (UUID snapshotId : context.getProposed().listPinnedSnapshotIds()) {
            if (nowMillis - lastUseMillis.computeIfAbsent(snapshotId, _ -> nowMillis) > PIN_IDLE_MILLIS) {
                lastUseMillis.remove(snapshotId);
                context.propose(new GroupCommand.UnpinSnapshot(snapshotId));
            }
        }
    }

    /**
     * Returns null for a snapshot that says nothing about the group: one of a deleted group of its name, or any while a restore
     * has yet to copy the backup's blocks.
     */
    private @Nullable Retained findComparableSnapshot(@Nullable UUID snapshotId) {
        SnapshotChain chain = context.getProposed().getChain();
        Retained retained = snapshotId == null ? chain.getOldest() : chain.findSnapshot(snapshotId);
        Layout layout = retained == null ? null : retained.snapshot().layout();
        Layout headLayout = chain.getLayout();
        boolean isComparable = layout != null
                && headLayout != null
                && context.getProposed().getOrigin() == null
                && layout.getDeletionEpoch() == headLayout.getDeletionEpoch()
                && layout.diskNames().isEmpty() == headLayout.diskNames().isEmpty();
        return isComparable ? retained : null;
    }
}
