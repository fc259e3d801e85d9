package dev.custody.group.rpc;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The data of an unanswered write, which its owner may move out of memory while it is not being sent. */
public interface WritePayload {
    int getLength();

    /** Returns the data, which stays in memory until {@link #releaseData}; or null, and runs {@code onLoaded} later. */
    byte @Nullable [] tryAcquireData(Runnable onLoaded);

    /**
     * Like {@link #tryAcquireData}, for a length that {@link GroupRequest.Write#allowsBlocks}. The caller owns the result.
     * It is null, without any effect, if the data is only available as an array.
     */
    @Nullable
    BlockBatch tryAcquireBlocks();

    void releaseData();

    /** Returns a payload that is always in memory. */
    static WritePayload wrapData(byte[] data) {
        return new WritePayload() {
            @Override
            public int getLength() {
                return data.length;
            }

            @Override
            public byte[] tryAcquireData(Runnable onLoaded) {
                return data;
            }

            @Override
            public BlockBatch tryAcquireBlocks() {
                return BlockBatch.indexBlocks(BlockBuffer.wrapUnpooled(ByteBuffer.wrap(data)));
            }

            @Override
            public void releaseData() {}
        };
    }
}
