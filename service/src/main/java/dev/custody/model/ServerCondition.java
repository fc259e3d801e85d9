package dev.custody.model;

import java.util.Locale;

/** Why a managed server of an active group is not known to be running on its {@code host}. */
public record ServerCondition(
        @Wire(1) String name,
        @Wire(2) String host,
        @Wire(3) State state,
        @Wire(4) String message) {
    /** Every state but {@code PENDING} and {@code WAITING} needs an operator's attention. */
    public enum State {
        /** It waits for its turn, has only just started, or its host has not reported yet. */
        @Wire(1)
        PENDING,
        /** It could not be started. */
        @Wire(2)
        FAILED,
        @Wire(3)
        CRASHED,
        @Wire(4)
        PAUSED,
        /** It is not started, because the peer region holds newer custody. */
        @Wire(5)
        STOPPED,
        /** Its host does not answer. */
        @Wire(6)
        UNKNOWN,
        /** It waits for its readiness probe or for the groups in {@code start_after}. Both waits have their own timeouts. */
        @Wire(7)
        WAITING,
        /** A group in {@code start_after} has failed or timed out. It still starts once that group is ready. */
        @Wire(8)
        BLOCKED
    }

    public static ServerCondition createUnreported(String name, String host) {
        return new ServerCondition(name, host, State.PENDING, "the host has not reported yet");
    }

    public boolean mayStillStart() {
        return state == State.PENDING || state == State.WAITING;
    }

    public String formatText() {
        return "%s on %s: %s (%s)".formatted(name, host, state.name().toLowerCase(Locale.ROOT), message);
    }
}
