package dev.custody.transport.wire;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

final class EnumType implements ValueType {
    private final String name;
    private final Map<Integer, Object> constantsByNumber;
    private final Map<Object, Integer> numbersByConstant = new HashMap<>();

    EnumType(String name, Map<Integer, Object> constantsByNumber) {
        this.name = name;
        this.constantsByNumber = Map.copyOf(constantsByNumber);
        constantsByNumber.forEach((number, constant) -> numbersByConstant.put(constant, number));
    }

    @Override
    public int getWireType() {
        return WireFormat.WIRETYPE_VARINT;
    }

    @Override
    public void writeValue(FieldWriter output, int fieldNumber, Object value) throws IOException {
        output.writeVarint(fieldNumber, requireNonNull(numbersByConstant.get(value), name));
    }

    @Override
    public Object readValue(CodedInputStream input, int depth) throws IOException {
        int number = input.readEnum();
        Object constant = constantsByNumber.get(number);
        if (constant == null) {
            throw new UnknownVariantException(name, number);
        }
        return constant;
    }
}
