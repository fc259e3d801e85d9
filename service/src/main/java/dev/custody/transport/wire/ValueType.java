package dev.custody.transport.wire;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Binds one Java type to a Protocol Buffers type. */
sealed interface ValueType permits Scalar, EnumType, MessageType {
    /** Returns one of the constants of {@link com.google.protobuf.WireFormat}. */
    int getWireType();

    void writeValue(FieldWriter output, int fieldNumber, Object value) throws IOException;

    /** Reads the value after its tag. {@code depth} counts the enclosing messages. */
    Object readValue(CodedInputStream input, int depth) throws IOException;
}
