package dev.custody.transport;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A message between nodes. Each protocol declares one sealed subinterface whose records are immutable and have simple
 * names that are unique among all messages.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public interface Message {
    /** Bulk messages use their own connection, so that the others never wait behind them. */
    default boolean isBulk() {
        return false;
    }

    /** Selects the connection of a bulk message, among those that {@link Network#openStripes} has reported. */
    default int getStripeIndex() {
        return 0;
    }
}
