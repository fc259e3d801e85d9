package dev.custody.simulator;

import static dev.custody.simulator.GroupOracle.CHECKED_BYTES;
import static dev.custody.simulator.GroupOracle.DISK_NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.state.GroupState;
import dev.custody.model.Names;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** All of a group's disks, attached through one gateway. */
final class DiskSet {
    private final SimulatedNode.NodeProcess process;
    private final List<DiskHandle> handles = new ArrayList<>();
    private final Runnable onFailure;
    private String attachedGroupName;
    private boolean wasUnclearedAtAttach;
    private boolean closed;
    private boolean areHandlesClosed;

    /** {@code onFailure} runs at the first refusal or error, after which no callback does. */
    DiskSet(SimulatedNode.NodeProcess process, Runnable onFailure) {
        this.process = process;
        this.onFailure = onFailure;
    }

    SimulatedNode.NodeProcess getProcess() {
        return process;
    }

    void attachDisks(String groupName, Long epoch, String backupId, Runnable onAttached) {
        if (handles.size() == DISK_NAMES.size()) {
            onAttached.run();
            return;
        }
        if (attachedGroupName == null && backupId == null) {
            process.region().getWritableDiskSets().add(this);
        }
        attachedGroupName = groupName;
        wasUnclearedAtAttach |= isUncleared();
        ExportName export = new ExportName(groupName, DISK_NAMES.get(handles.size()), epoch, backupId);
        process.loop()
                .execute(() -> process.gateway().attachDisk(export, "local", result -> {
                    if (result instanceof AttachResult.Attached(DiskHandle handle)) {
                        handles.add(handle);
                        wasUnclearedAtAttach |= isUncleared();
                        if (closed) {
                            handle.closeHandle();
                        }
                    }
                    continueIf(
                            result instanceof AttachResult.Attached,
                            () -> attachDisks(groupName, epoch, backupId, onAttached));
                }));
    }

    /** Writes the unchecked sector of each disk, after which no write through another gateway can take effect. */
    void fenceOtherWriters(Runnable onFenced) {
        fenceDisk(0, onFenced);
    }

    /** Writes {@code data}, or {@code length} zeroes if it is null. */
    void write(int diskIndex, int offset, int length, byte[] data, Runnable onAcknowledged) {
        write(diskIndex, offset, length, data, onAcknowledged, () -> {});
    }

    /** {@code onNoSpace} runs for that refusal, also after an earlier failure. */
    void write(int diskIndex, int offset, int length, byte[] data, Runnable onAcknowledged, Runnable onNoSpace) {
        Consumer<DiskError> callback = createWriteCallback(onAcknowledged);
        sendWrite(diskIndex, offset, length, data, error -> {
            if (error == DiskError.NO_SPACE) {
                onNoSpace.run();
            }
            callback.accept(error);
        });
    }

    /** Like {@link #write}, but {@code callback} receives any result, also after {@link #ignoreReplies}. */
    void sendWrite(int diskIndex, int offset, int length, byte[] data, Consumer<DiskError> callback) {
        process.loop().execute(() -> {
            if (data == null) {
                handles.get(diskIndex).writeZeroes(offset, length, callback);
            } else {
                handles.get(diskIndex).writeData(offset, data, callback);
            }
        });
    }

    void readImage(Consumer<byte[]> callback) {
        readDisk(0, new byte[DISK_NAMES.size() * CHECKED_BYTES], callback);
    }

    boolean isAttached() {
        return handles.size() == DISK_NAMES.size();
    }

    /** The client leaves, and the gateway keeps the handles open. */
    void ignoreReplies() {
        closed = true;
    }

    void close() {
        closed = true;
        process.loop().execute(() -> {
            handles.forEach(DiskHandle::closeHandle);
            areHandlesClosed = true;
        });
    }

    boolean hasEnded() {
        return areHandlesClosed || process.loop().isKilled();
    }

    String getGroupName() {
        return attachedGroupName;
    }

    private void fenceDisk(int diskIndex, Runnable onFenced) {
        Runnable next = diskIndex + 1 < handles.size() ? () -> fenceDisk(diskIndex + 1, onFenced) : onFenced;
        Consumer<DiskError> callback = createWriteCallback(next);
        sendWrite(diskIndex, CHECKED_BYTES, 1, new byte[] {1}, error -> {
            // An unanswered write of the previous attachment can commit after this attach, but not after this write.
            if (error == DiskError.STALE_ATTACHMENT) {
                continueIf(false, next);
            } else {
                callback.accept(error);
            }
        });
    }

    private void readDisk(int diskIndex, byte[] image, Consumer<byte[]> callback) {
        if (diskIndex == handles.size()) {
            callback.accept(image);
            return;
        }
        process.loop()
                .execute(() -> handles.get(diskIndex)
                        .readData(
                                0,
                                CHECKED_BYTES,
                                reply -> continueUnlessFailed(reply.error(), () -> {
                                    System.arraycopy(reply.data(), 0, image, diskIndex * CHECKED_BYTES, CHECKED_BYTES);
                                    readDisk(diskIndex + 1, image, callback);
                                })));
    }

    private Consumer<DiskError> createWriteCallback(Runnable next) {
        BooleanSupplier mayLackSpace = process.region().watchSpaceShortage();
        // A write that was sent before the recovery is fenced instead.
        boolean mayBeRefused = wasUnclearedAtAttach || isUncleared() || awaitsConfirmation();
        return error -> {
            if ((error == DiskError.NO_SPACE && mayLackSpace.getAsBoolean())
                    || (error == DiskError.STALE_CLIENTS && (mayBeRefused || awaitsConfirmation()))) {
                continueIf(false, next);
            } else {
                continueUnlessFailed(error, next);
            }
        };
    }

    /** Returns whether the group has resumed from its disks, which takes two crashes, and neither the peer nor a clear has confirmed them since. */
    private boolean awaitsConfirmation() {
        if (process.region().listNodes().stream()
                        .filter(SimulatedNode::hasCrashed)
                        .count()
                < 2) {
            return false;
        }
        UUID groupId = Names.deriveGroupId(attachedGroupName);
        return process.region().listNodes().stream()
                .filter(SimulatedNode::isAlive)
                .flatMap(node -> node.findGroupState(groupId).stream())
                .max(Comparator.comparingLong(GroupState::getLogIndex))
                .filter(state ->
                        state.getExternalClients().awaitsConfirmation(new ExternalClient(0, null, null, false, null)))
                .isPresent();
    }

    private boolean isUncleared() {
        return process.region().getUnclearedGroupNames().contains(attachedGroupName);
    }

    private void continueUnlessFailed(DiskError error, Runnable next) {
        assertThat(error)
                .as("failovers must be hidden from clients")
                .isIn(null, DiskError.NOT_ACTIVE, DiskError.WRITER_FENCED);
        continueIf(error == null, next);
    }

    private void continueIf(boolean succeeded, Runnable next) {
        if (closed) {
            return;
        }
        if (succeeded) {
            next.run();
        } else {
            close();
            onFailure.run();
        }
    }
}
