package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

/**
 * The parameters of a transfer that a simulation changes, so that a delta of a few blocks takes several chunks and stripes.
 *
 * @param bytesPerStripe the bytes in flight to one node for which another connection is used
 * @param minBypassBytes the size from which a delta is worth files and syncs of its own on the standby
 * @param maxUnloggedBytes the {@link StagingBudget}
 * @param assumesSaturatedLink encodes chunks as if the link were the limit, which a few blocks never make it
 */
public record TransferOptions(
        int maxChunkBlockCount,
        long bytesPerStripe,
        long minBypassBytes,
        long maxUnloggedBytes,
        boolean assumesSaturatedLink) {
    /** Under Linux's default limit of 4 MiB on a send buffer, a connection keeps little more than 2 MiB in flight. */
    public static final TransferOptions DEFAULT = new TransferOptions(256, 2 << 20, 4 << 20, 48 << 20, false);

    public static final TransferOptions SMALL =
            new TransferOptions(2, 4 * BLOCK_BYTES, 3 * BLOCK_BYTES, 4 * BLOCK_BYTES, false);

    public TransferOptions withSaturatedLinkAssumed(boolean isEnabled) {
        return new TransferOptions(maxChunkBlockCount, bytesPerStripe, minBypassBytes, maxUnloggedBytes, isEnabled);
    }
}
