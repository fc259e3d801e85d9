package dev.custody.transport.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.custody.model.BlockBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The types that have no fields. */
enum Scalar implements ValueType {
    BOOL,
    INT32,
    INT64,
    FIXED64,
    DOUBLE,
    STRING,
    BYTES,
    BLOCKS;

    /** Returns the value of a primitive field that is absent. */
    @Nullable
    Object getZero() {
        return switch (this) {
            case BOOL -> false;
            case INT32 -> 0;
            case INT64, FIXED64 -> 0L;
            case DOUBLE -> 0.0;
            case STRING, BYTES, BLOCKS -> null;
        };
    }

    @Override
    public int getWireType() {
        return switch (this) {
            case BOOL, INT32, INT64 -> WireFormat.WIRETYPE_VARINT;
            case FIXED64, DOUBLE -> WireFormat.WIRETYPE_FIXED64;
            case STRING, BYTES, BLOCKS -> WireFormat.WIRETYPE_LENGTH_DELIMITED;
        };
    }

    @Override
    public void writeValue(FieldWriter output, int fieldNumber, Object value) throws IOException {
        switch (this) {
            case BOOL -> output.writeVarint(fieldNumber, (Boolean) value ? 1 : 0);
            case INT32 -> output.writeVarint(fieldNumber, (Integer) value);
            case INT64 -> output.writeVarint(fieldNumber, (Long) value);
            case FIXED64 -> output.writeFixed64(fieldNumber, (Long) value);
            case DOUBLE -> output.writeFixed64(fieldNumber, Double.doubleToLongBits((Double) value));
            case STRING -> output.writeBytes(fieldNumber, ((String) value).getBytes(UTF_8));
            case BYTES -> output.writeBytes(fieldNumber, (byte[]) value);
            case BLOCKS -> {
                var blocks = (BlockBatch) value;
                output.writeBytes(fieldNumber, output.omitsBlockData() ? blocks.copyIndex() : blocks.getBytes());
            }
        }
    }

    @Override
    public Object readValue(CodedInputStream input, int depth) throws IOException {
        return switch (this) {
            case BOOL -> input.readBool();
            case INT32 -> input.readInt32();
            case INT64 -> input.readInt64();
            case FIXED64 -> input.readFixed64();
            case DOUBLE -> input.readDouble();
            case STRING -> input.readString();
            case BYTES -> input.readByteArray();
            case BLOCKS -> createBatch(input.readByteArray());
        };
    }

    private static BlockBatch createBatch(byte[] bytes) throws IOException {
        return DetachedData.CURRENT.isBound() ? DetachedData.CURRENT.get().takeBatch(bytes) : BlockBatch.wrap(bytes);
    }
}
