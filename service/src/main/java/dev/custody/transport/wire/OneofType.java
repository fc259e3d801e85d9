package dev.custody.transport.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A sealed interface: a message with exactly one field, whose number selects the record. */
final class OneofType implements MessageType {
    private record Variant(int number, Class<?> javaType, ValueType type) {}

    private final String name;
    private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
    private final Map<Integer, Variant> variantsByNumber = new HashMap<>();

    OneofType(String name) {
        this.name = name;
    }

    /** Variants are added after construction, because one may contain this type. */
    void addVariant(int number, Class<?> javaType, ValueType type) {
        var variant = new Variant(number, javaType, type);
        variantsByClass.put(javaType, variant);
        Variant other = variantsByNumber.put(number, variant);
        if (other != null && other.javaType() != javaType) {
            throw new IllegalArgumentException(
                    "%s and %s share number=%d".formatted(javaType, other.javaType(), number));
        }
    }

    @Override
    public void writeFields(FieldWriter output, Object value) throws IOException {
        Variant variant = variantsByClass.get(value.getClass());
        if (variant == null) {
            throw new IllegalArgumentException(
                    "type=%s is not registered".formatted(value.getClass().getName()));
        }
        variant.type().writeValue(output, variant.number(), value);
    }

    @Override
    public Object readFields(CodedInputStream input, int depth) throws IOException {
        int tag = input.readTag();
        if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            throw new IOException("%s has tag=%d, expected that of a message".formatted(name, tag));
        }
        Variant variant = variantsByNumber.get(WireFormat.getTagFieldNumber(tag));
        if (variant == null) {
            throw new UnknownVariantException(name, WireFormat.getTagFieldNumber(tag));
        }
        Object value = variant.type().readValue(input, depth);
        if (input.getBytesUntilLimit() > 0) {
            throw new IOException("%d bytes follow the message in %s".formatted(input.getBytesUntilLimit(), name));
        }
        return value;
    }
}
