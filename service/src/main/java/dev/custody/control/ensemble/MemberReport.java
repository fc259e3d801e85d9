package dev.custody.control.ensemble;

import dev.custody.model.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a member answers on its recovery port.
 *
 * @param history null unless the phase is {@code ELECTING}: a follower's database lags behind what it has acknowledged
 * @param recovery null unless an operator has ordered one
 * @param regionId that of the member's data directory; null before its node's first contact with the region
 * @param protocolVersion 0 in the reports of release 0.2.0 and earlier
 * @param recoveryIds the database's {@link RecoveryIds}, in every phase
 */
public record MemberReport(
        @Wire(1) Ensemble ensemble,
        @Wire(2) String name,
        @Wire(3) Phase phase,
        @Wire(4) @Nullable History history,
        @Wire(5) @Nullable Recovery recovery,
        @Wire(6) @Nullable UUID regionId,
        @Wire(7) int protocolVersion,
        @Wire(8) List<String> recoveryIds) {
    /** Members of earlier versions do not report their region, and their nodes cannot read the present placements. */
    static final int PROTOCOL_VERSION = 4;

    boolean isCompatible() {
        return protocolVersion >= PROTOCOL_VERSION;
    }

    /** The operator has declared {@code excludedMembers} lost. */
    public record Recovery(@Wire(1) List<String> excludedMembers) {}

    /** A member's part in the quorum. */
    public enum Phase {
        /** It has no leader. */
        @Wire(1)
        ELECTING,
        /** It has chosen a leader, and the histories are being synchronized. */
        @Wire(2)
        SYNCHRONIZING,
        /** It leads or follows an established quorum. */
        @Wire(3)
        SERVING
    }
}
