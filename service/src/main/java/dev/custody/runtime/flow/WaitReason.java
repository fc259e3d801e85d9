package dev.custody.runtime.flow;

import java.util.List;

/** Why a client's write or a chunk is waiting. docs/internals/architecture.md lists the mechanism behind each reason. */
public enum WaitReason {
    RPO_PACING,
    GROUP_LIMITS,
    CLONE_GAP,
    PARTIAL_BLOCK_READ,
    STORE_BACKLOG,
    UNCOMMITTED_BYTES,
    SPACE,
    COMMIT,
    RPO_HOLD,
    LINK_CREDIT,
    SOURCE_READ,
    SEND_WINDOW,
    STAGING_BUDGET;

    public static final List<WaitReason> WRITE_REASONS = List.of(
            RPO_PACING,
            GROUP_LIMITS,
            CLONE_GAP,
            PARTIAL_BLOCK_READ,
            STORE_BACKLOG,
            UNCOMMITTED_BYTES,
            SPACE,
            COMMIT,
            RPO_HOLD);

    public static final List<WaitReason> CHUNK_REASONS =
            List.of(LINK_CREDIT, SOURCE_READ, SEND_WINDOW, STORE_BACKLOG, UNCOMMITTED_BYTES, STAGING_BUDGET);
}
