package dev.custody.transport;

/**
 * A message between nodes. Each protocol declares one sealed subinterface of immutable records. {@link
 * MessageCodec} derives their encoding, and refuses a null in any field that is not declared nullable.
 */
public interface Message {
    /** Bulk messages use their own connection, so that the others never wait behind them. */
    default boolean isBulk() {
        return false;
    }

    /** Checked as the message is decoded, while its bytes are in the processor's cache. A mismatch counts as a loss. */
    default boolean hasValidChecksums() {
        return true;
    }

    /** Selects the connection of a bulk message, among those that {@link Network#openStripes} has reported. */
    default int getStripeIndex() {
        return 0;
    }
}
