package dev.custody.transport.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** A type that is encoded as a nested message. */
sealed interface MessageType extends ValueType permits RecordType, OneofType {
    int MAX_DEPTH = 32;

    void writeFields(FieldWriter output, Object value) throws IOException;

    /** Reads fields up to the input's current limit. */
    Object readFields(CodedInputStream input, int depth) throws IOException;

    @Override
    default int getWireType() {
        return WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }

    @Override
    default void writeValue(FieldWriter output, int fieldNumber, Object value) throws IOException {
        output.writeMessage(fieldNumber, this, value);
    }

    @Override
    default Object readValue(CodedInputStream input, int depth) throws IOException {
        if (depth == MAX_DEPTH) {
            throw new IOException("messages are nested deeper than " + MAX_DEPTH);
        }
        int outerLimit = input.pushLimit(input.readRawVarint32());
        Object value = readFields(input, depth + 1);
        input.popLimit(outerLimit);
        return value;
    }
}
