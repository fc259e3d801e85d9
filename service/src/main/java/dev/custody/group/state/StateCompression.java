package dev.custody.group.state;

import com.github.luben.zstd.Zstd;

/** Compresses a large encoded {@link GroupState}. Its labels are nearly equal, and the store keeps it on the heap and writes it at every checkpoint. */
public final class StateCompression {
    private static final int MIN_COMPRESSED_BYTES = 16 << 10;
    private static final int LEVEL = 1;

    /** The first byte of a zstd frame. That of a CBOR map differs. */
    private static final byte FRAME_MARKER = 0x28;

    private StateCompression() {}

    public static byte[] compressState(byte[] encodedState) {
        return encodedState.length < MIN_COMPRESSED_BYTES ? encodedState : Zstd.compress(encodedState, LEVEL);
    }

    static byte[] decompressState(byte[] storedState) {
        return storedState[0] == FRAME_MARKER
                ? Zstd.decompress(storedState, Math.toIntExact(Zstd.getFrameContentSize(storedState)))
                : storedState;
    }
}
