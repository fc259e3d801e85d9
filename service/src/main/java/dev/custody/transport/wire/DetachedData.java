package dev.custody.transport.wire;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The data blocks of all the batches in a message that is being read, if they were sent outside it. */
final class DetachedData {
    static final ScopedValue<DetachedData> CURRENT = ScopedValue.newInstance();

    private final BlockBuffer data;
    private final int byteCount;
    private int position;

    DetachedData(BlockBuffer data) {
        this.data = data;
        byteCount = data.getContent().remaining();
    }

    /** Joins {@code index} with the next data blocks, and verifies them. The result has its own reference to them. */
    BlockBatch takeBatch(byte[] index) throws IOException {
        int length = (int) Math.min(BlockBatch.readDataByteCount(ByteBuffer.wrap(index), 0), byteCount - position);
        BlockBatch blocks = BlockBatch.joinParts(index, data.createSlice(position, length));
        position += length;
        if (!blocks.hasValidChecksums()) {
            throw new IOException("a block does not match its checksum");
        }
        return blocks;
    }

    void checkConsumed() throws IOException {
        if (position < byteCount) {
            throw new IOException("detachedBytes=%d, but the message refers to %d".formatted(byteCount, position));
        }
    }
}
