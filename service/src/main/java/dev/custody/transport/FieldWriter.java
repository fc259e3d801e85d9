package dev.custody.transport;

import io.netty.buffer.ByteBuf;

/** Receives a message's fields. A message is written twice: once to size its frame, and once to fill it. */
sealed interface FieldWriter {
    void writeBoolean(boolean value);

    void writeInt(int value);

    void writeLong(long value);

    /** Writes the length, then the bytes. */
    void writeArray(byte[] bytes);

    final class Counter implements FieldWriter {
        private long byteCount;

        long getByteCount() {
            return byteCount;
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
        }
    }

    record Filler(ByteBuf frame) implements FieldWriter {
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
            frame.writeInt(bytes.length).writeBytes(bytes);
        }
    }
}
