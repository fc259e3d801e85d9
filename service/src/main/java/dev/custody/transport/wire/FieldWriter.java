package dev.custody.transport.wire;

import static dev.custody.transport.wire.ProtobufCodec.MIN_REFERENCED_BYTES;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Receives a message's fields. A message is written twice: once to measure it and each nested message, whose length
 * precedes it, and once to fill its buffer.
 */
sealed interface FieldWriter {
    void writeVarint(int fieldNumber, long value) throws IOException;

    void writeFixed64(int fieldNumber, long value) throws IOException;

    void writeBytes(int fieldNumber, byte[] bytes) throws IOException;

    void writeMessage(int fieldNumber, MessageType type, Object value) throws IOException;

    /** Returns whether a batch is written without its data blocks. */
    boolean omitsBlockData();

    final class Counter implements FieldWriter {
        private final boolean omitsBlockData;
        private long byteCount;
        private long referencedBytes;

        /** The lengths of the nested messages, in the order of their starts. */
        private int[] messageLengths = new int[8];

        private int messageCount;

        Counter(boolean omitsBlockData) {
            this.omitsBlockData = omitsBlockData;
        }

        @Override
        public boolean omitsBlockData() {
            return omitsBlockData;
        }

        long getByteCount() {
            return byteCount;
        }

        long getCopiedBytes() {
            return byteCount - referencedBytes;
        }

        @Override
        public void writeVarint(int fieldNumber, long value) {
            byteCount += CodedOutputStream.computeInt64Size(fieldNumber, value);
        }

        @Override
        public void writeFixed64(int fieldNumber, long value) {
            byteCount += CodedOutputStream.computeFixed64Size(fieldNumber, value);
        }

        @Override
        public void writeBytes(int fieldNumber, byte[] bytes) {
            byteCount += CodedOutputStream.computeByteArraySize(fieldNumber, bytes);
            referencedBytes += bytes.length >= MIN_REFERENCED_BYTES ? bytes.length : 0;
        }

        @Override
        public void writeMessage(int fieldNumber, MessageType type, Object value) throws IOException {
            if (messageCount == messageLengths.length) {
                messageLengths = Arrays.copyOf(messageLengths, 2 * messageCount);
            }
            int messageIndex = messageCount++;
            long startCount = byteCount;
            type.writeFields(this, value);
            int length = (int) (byteCount - startCount);
            messageLengths[messageIndex] = length;
            byteCount += CodedOutputStream.computeUInt32Size(fieldNumber, length);
        }
    }

    final class Filler implements FieldWriter {
        private final boolean omitsBlockData;
        private final ByteBuf buffer;
        private final int startIndex;
        private final CodedOutputStream output;
        private final int[] messageLengths;
        private int messageCount;

        /** The content up to its last referenced array. */
        private final List<ByteBuf> parts = new ArrayList<>();

        /** Takes ownership of {@code buffer}, which has room for {@link Counter#getCopiedBytes}. */
        Filler(ByteBuf buffer, Counter counter) {
            this.buffer = buffer;
            startIndex = buffer.writerIndex();
            output = CodedOutputStream.newInstance(buffer.nioBuffer(startIndex, (int) counter.getCopiedBytes()));
            messageLengths = counter.messageLengths;
            omitsBlockData = counter.omitsBlockData;
        }

        @Override
        public boolean omitsBlockData() {
            return omitsBlockData;
        }

        ByteBuf joinParts() {
            updateWriterIndex();
            if (parts.isEmpty()) {
                return buffer;
            }
            parts.add(buffer);
            return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
        }

        @Override
        public void writeVarint(int fieldNumber, long value) throws IOException {
            output.writeInt64(fieldNumber, value);
        }

        @Override
        public void writeFixed64(int fieldNumber, long value) throws IOException {
            output.writeFixed64(fieldNumber, value);
        }

        @Override
        public void writeBytes(int fieldNumber, byte[] bytes) throws IOException {
            if (bytes.length < MIN_REFERENCED_BYTES) {
                output.writeByteArray(fieldNumber, bytes);
                return;
            }
            writeLengthPrefix(fieldNumber, bytes.length);
            updateWriterIndex();
            parts.add(buffer.readRetainedSlice(buffer.readableBytes()));
            parts.add(Unpooled.wrappedBuffer(bytes));
        }

        @Override
        public void writeMessage(int fieldNumber, MessageType type, Object value) throws IOException {
            writeLengthPrefix(fieldNumber, messageLengths[messageCount++]);
            type.writeFields(this, value);
        }

        private void writeLengthPrefix(int fieldNumber, int length) throws IOException {
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(length);
        }

        private void updateWriterIndex() {
            buffer.writerIndex(startIndex + output.getTotalBytesWritten());
        }
    }
}
