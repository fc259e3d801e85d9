package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

/**
 * The sizes that a simulation reduces, so that a delta of a few blocks takes several chunks and stripes.
 *
 * @param bytesPerStripe the bytes in flight to one node for which another connection is used
 */
public record TransferOptions(int maxChunkBlockCount, long bytesPerStripe) {
    /** Under Linux's default limit of 4 MiB on a send buffer, a connection keeps little more than 2 MiB in flight. */
    public static final TransferOptions DEFAULT = new TransferOptions(256, 2 << 20);

    public static final TransferOptions SMALL = new TransferOptions(2, 4 * BLOCK_BYTES);
}
