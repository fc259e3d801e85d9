package dev.custody.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;

/** Reads what a {@link FieldWriter} wrote. The input is untrusted, so it checks every length and the depth. */
final class FieldReader {
    private static final int MAX_RECORD_DEPTH = 32;

    private final ByteBuf body;
    private int recordDepth;

    FieldReader(ByteBuf body) {
        this.body = body;
    }

    boolean readBoolean() {
        return body.readBoolean();
    }

    int readInt() {
        return body.readInt();
    }

    long readLong() {
        return body.readLong();
    }

    /** Reads the length of a sequence whose elements take at least one byte each. */
    int readLength() {
        int length = body.readInt();
        if (length < 0 || length > body.readableBytes()) {
            throw new DecoderException(
                    "length=%d, but %d bytes of the message remain".formatted(length, body.readableBytes()));
        }
        return length;
    }

    byte[] readArray() {
        byte[] bytes = new byte[readLength()];
        body.readBytes(bytes);
        return bytes;
    }

    void enterRecord() {
        if (++recordDepth > MAX_RECORD_DEPTH) {
            throw new DecoderException("records are nested deeper than " + MAX_RECORD_DEPTH);
        }
    }

    void leaveRecord() {
        recordDepth--;
    }
}
