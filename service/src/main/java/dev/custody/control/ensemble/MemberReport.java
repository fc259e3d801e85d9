package dev.custody.control.ensemble;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member answers on its recovery port.
 *
 * @param history null unless the phase is {@code ELECTING}: a follower's database lags behind what it has acknowledged
 * @param excludedMembers the members that an operator has declared lost; null if no recovery has been ordered
 */
public record MemberReport(
        Ensemble ensemble,
        String name,
        Phase phase,
        @Nullable History history,
        @Nullable List<String> excludedMembers) {
    /** A member's part in the quorum. */
    public enum Phase {
        /** It has no leader. */
        ELECTING,
        /** It has chosen a leader, and the histories are being synchronized. */
        SYNCHRONIZING,
        /** It leads or follows an established quorum. */
        SERVING
    }
}
