package dev.custody.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** Receives a message's fields. A message is written twice: once to size its frame, and once to fill it. */
sealed interface FieldWriter {
    /** A frame refers to an array of this length or more instead of copying it. */
    int MIN_REFERENCED_BYTES = 64 << 10;

    void writeBoolean(boolean value);

    void writeInt(int value);

    void writeLong(long value);

    /** Writes the length, then the bytes. */
    void writeArray(byte[] bytes);

    final class Counter implements FieldWriter {
        private long byteCount;
        private long referencedBytes;

        long getByteCount() {
            return byteCount;
        }

        long getCopiedBytes() {
            return byteCount - referencedBytes;
        }

        @Override
        public void writeBoolean(boolean value) {
            byteCount++;
        }

        @Override
        public void writeInt(int value) {
            byteCount += Integer.BYTES;
        }

        @Override
        public void writeLong(long value) {
            byteCount += Long.BYTES;
        }

        @Override
        public void writeArray(byte[] bytes) {
            byteCount += Integer.BYTES + (long) bytes.length;
            referencedBytes += bytes.length >= MIN_REFERENCED_BYTES ? bytes.length : 0;
        }
    }

    final class Filler implements FieldWriter {
        private final ByteBuf frame;

        /** The frame up to its last referenced array. */
        private final List<ByteBuf> parts = new ArrayList<>();

        /** Takes ownership of {@code frame}, which has room for {@link Counter#getCopiedBytes}. */
        Filler(ByteBuf frame) {
            this.frame = frame;
        }

        ByteBuf joinParts() {
            if (parts.isEmpty()) {
                return frame;
            }
            parts.add(frame);
            return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
        }

        @Override
        public void writeBoolean(boolean value) {
            frame.writeBoolean(value);
        }

        @Override
        public void writeInt(int value) {
            frame.writeInt(value);
        }

        @Override
        public void writeLong(long value) {
            frame.writeLong(value);
        }

        @Override
        public void writeArray(byte[] bytes) {
            frame.writeInt(bytes.length);
            if (bytes.length < MIN_REFERENCED_BYTES) {
                frame.writeBytes(bytes);
            } else {
                parts.add(frame.readRetainedSlice(frame.readableBytes()));
                parts.add(Unpooled.wrappedBuffer(bytes));
            }
        }
    }
}
