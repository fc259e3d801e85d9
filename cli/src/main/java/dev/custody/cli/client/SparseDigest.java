package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Computes {@link ExportManifest.Disk#sparseSha256}. */
final class SparseDigest {
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    /** Consecutive blocks that are not zero, at {@code diskOffset}. */
    record Range(long diskOffset, byte[] data, int startIndex, int endIndex) {}

    private final MessageDigest digest = Digests.createSha256();

    /** Lists the parts of {@code data} that the digest covers. {@code diskOffset} is a multiple of the block size. */
    static List<Range> listRanges(long diskOffset, byte[] data) {
        List<Range> ranges = new ArrayList<>();
        for (int blockStart = 0; blockStart < data.length; blockStart += BLOCK_BYTES) {
            int blockEnd = Math.min(blockStart + BLOCK_BYTES, data.length);
            if (!Arrays.equals(data, blockStart, blockEnd, ZERO_BLOCK, 0, blockEnd - blockStart)) {
                boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().endIndex() == blockStart;
                int startIndex = isAdjacent ? ranges.removeLast().startIndex() : blockStart;
                ranges.add(new Range(diskOffset + startIndex, data, startIndex, blockEnd));
            }
        }
        return ranges;
    }

    void addRange(Range range) {
        for (int index = range.startIndex(); index < range.endIndex(); index += BLOCK_BYTES) {
            digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, range.diskOffset() + index - range.startIndex()));
            digest.update(range.data(), index, Math.min(BLOCK_BYTES, range.endIndex() - index));
        }
    }

    String finishDigest() {
        return HexFormat.of().formatHex(digest.digest());
    }
}
