package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** The state that a group's log determines, on one replica. */
public interface StateMachine {
    /** Applies a committed entry with a nonempty command. Entries arrive in order. */
    void apply(LogEntry entry);

    /** {@code entry} has just been appended to this replica's log, and was not committed when its primary sent it. */
    default void recordUncommittedEntry(LogEntry entry) {}

    /** Decodes against this replica's layers. {@code callback} gets no blocks if those lack a source, or it is damaged. */
    default void decodePayload(PayloadEncoding encoding, boolean isBulk, Consumer<Optional<BlockBatch>> callback) {
        callback.accept(Optional.empty());
    }

    /** Encodes the state as of the last entry applied, for a checkpoint. */
    byte[] encodeState();

    /** This replica is now the primary, and every entry in its log has been committed and applied. */
    void startPrimary(ReplicatedLog log);

    /** This primary has proposed a new in-sync member, which receives the entries from now on before their commit. */
    default void handleAdmission() {}

    /** The log given to {@link #startPrimary} must no longer be used. */
    void stopPrimary();

    /** Returns whether the preferred replica, on {@code nodeName}, could do a primary's work as well as this one. */
    default boolean mayYieldTo(String nodeName) {
        return true;
    }

    /** Returns the class of the entries that a commit waits for. */
    default TrafficClass getTrafficClass() {
        return TrafficClass.FOREGROUND;
    }

    /** Creates the state machine of a replica; again whenever the replica is replaced by a copy of another. */
    interface Factory {
        /** {@code encodedState} is empty for a new replica. */
        StateMachine create(UUID groupId, Layers layers, byte[] encodedState);
    }
}
