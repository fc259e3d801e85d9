package dev.custody.transport;

import dev.custody.model.BlockBatch;
import dev.custody.runtime.flow.Flow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between nodes. Each protocol declares one sealed subinterface of immutable records. {@link
 * MessageCodec} derives their encoding, and refuses a null in any field that is not declared nullable.
 */
public interface Message {
    /** A message with block data must not be in a control flow, which has a connection of its own. */
    default Flow getFlow() {
        return Flow.CONTROL;
    }

    /** Whether a {@link RelayingNetwork} may send the message through a third node. */
    default boolean isRelayable() {
        return false;
    }

    /** Checked as the message is decoded, while its bytes are in the processor's cache. A mismatch counts as a loss. */
    default boolean hasValidChecksums() {
        return true;
    }

    /**
     * Returns the message's only batch, if its data should follow the frame and stay in a pooled buffer on the receiver.
     * That data is valid until the receiver applies the log entry that holds the batch.
     */
    default @Nullable BlockBatch getDetachedBlocks() {
        return null;
    }

    /** Like {@link #getDetachedBlocks}, for all the batches of a message, in the order of their fields. */
    default List<BlockBatch> listDetachedBlocks() {
        BlockBatch blocks = getDetachedBlocks();
        return blocks == null ? List.of() : List.of(blocks);
    }

    /** Selects the connection of a bulk message, among those that {@link Network#openStripes} has reported. */
    default int getStripeIndex() {
        return 0;
    }
}
