package dev.custody.cli.nbd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Assembles the reply chunks of one request. */
final class PendingRequest {
    private static final int CHUNK_NONE = 0;
    private static final int CHUNK_DATA = 1;
    private static final int CHUNK_HOLE = 2;
    private static final int CHUNK_BLOCK_STATUS = 5;
    private static final int CHUNK_ERROR_BIT = 1 << 15;
    private static final int STATE_ZERO = 2;

    /** {@code data} is empty except for a read, and {@code extents} except for a block status request. */
    record Reply(byte[] data, List<NbdClient.Extent> extents) {}

    final CompletableFuture<Reply> future = new CompletableFuture<>();

    private final String exportName;
    private final long offset;
    private final long length;
    private final Reply reply;
    private long receivedBytes;
    private @Nullable NbdException error;

    PendingRequest(String exportName, long offset, long length, int expectedDataBytes) {
        this.exportName = exportName;
        this.offset = offset;
        this.length = length;
        this.reply = new Reply(new byte[expectedDataBytes], new ArrayList<>());
    }

    void readChunk(DataInputStream input, int chunkType, int payloadBytes) throws IOException {
        switch (chunkType) {
            case CHUNK_NONE -> {}
            case CHUNK_DATA -> {
                input.readFully(reply.data(), Math.toIntExact(input.readLong() - offset), payloadBytes - 8);
                receivedBytes += payloadBytes - 8;
            }
            case CHUNK_HOLE -> {
                input.readLong();
                receivedBytes += input.readInt();
            }
            case CHUNK_BLOCK_STATUS -> readExtents(input, payloadBytes);
            default -> readError(input, chunkType, payloadBytes);
        }
    }

    void recordError(int errorCode, String serverMessage) {
        error = new NbdException(
                errorCode,
                "export=%s, offset=%d, length=%d %s"
                        .formatted(exportName, offset, length, serverMessage)
                        .strip());
    }

    void completeFuture() {
        if (error != null) {
            future.completeExceptionally(error);
        } else if (receivedBytes != reply.data().length) {
            future.completeExceptionally(
                    new ProtocolException("read of length=%d got receivedBytes=%d".formatted(length, receivedBytes)));
        } else {
            future.complete(reply);
        }
    }

    private void readExtents(DataInputStream input, int payloadBytes) throws IOException {
        input.readInt(); // The context ID: only base:allocation was negotiated.
        long extentOffset = offset;
        for (int remainingCount = payloadBytes / 8; remainingCount > 0; remainingCount--) {
            long extentLength = Integer.toUnsignedLong(input.readInt());
            boolean zero = (input.readInt() & STATE_ZERO) != 0;
            reply.extents().add(new NbdClient.Extent(extentOffset, extentLength, zero));
            extentOffset += extentLength;
        }
    }

    private void readError(DataInputStream input, int chunkType, int payloadBytes) throws IOException {
        if ((chunkType & CHUNK_ERROR_BIT) == 0) {
            throw new ProtocolException("unknown chunkType=" + chunkType);
        }
        ByteBuffer payload = ByteBuffer.wrap(input.readNBytes(payloadBytes));
        int errorCode = payload.getInt();
        int messageBytes = Short.toUnsignedInt(payload.getShort());
        recordError(errorCode, new String(payload.array(), payload.position(), messageBytes, UTF_8));
    }
}
