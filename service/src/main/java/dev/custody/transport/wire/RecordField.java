package dev.custody.transport.wire;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One numbered field of a record. For a collection or a map, {@code type} is that of an element or an entry. */
record RecordField(
        String name, int number, Cardinality cardinality, ValueType type, Function<Object, @Nullable Object> getter) {
    enum Cardinality {
        /** Zero and false are not sent. */
        PRIMITIVE,
        REQUIRED,
        NULLABLE,
        LIST,
        SET,
        MAP
    }

    void writeField(FieldWriter output, Object record) throws IOException {
        Object value = getter.apply(record);
        if (value == null) {
            return;
        }
        switch (cardinality) {
            case PRIMITIVE -> {
                if (!value.equals(((Scalar) type).getZero())) {
                    type.writeValue(output, number, value);
                }
            }
            case REQUIRED, NULLABLE -> type.writeValue(output, number, value);
            case LIST, SET -> writeElements(output, (Collection<?>) value);
            case MAP -> writeElements(output, ((Map<?, ?>) value).entrySet());
        }
    }

    /** Reads one occurrence of the field. Returns its value, which for a collection includes {@code previous}. */
    @SuppressWarnings("unchecked") // createAbsentValue made the collection.
    @Nullable
    Object readOccurrence(CodedInputStream input, int depth, @Nullable Object previous) throws IOException {
        Object value = type.readValue(input, depth);
        return switch (cardinality) {
            case PRIMITIVE, REQUIRED, NULLABLE -> value;
            case LIST, SET, MAP -> {
                Object elements = previous == null ? createAbsentValue() : previous;
                if (elements instanceof Map<?, ?> map && value instanceof Map.Entry<?, ?> entry) {
                    ((Map<Object, Object>) map).put(entry.getKey(), entry.getValue());
                } else if (elements instanceof Collection<?> collection) {
                    ((Collection<Object>) collection).add(value);
                }
                yield elements;
            }
        };
    }

    @Nullable
    Object createAbsentValue() throws IOException {
        return switch (cardinality) {
            case PRIMITIVE -> ((Scalar) type).getZero();
            case REQUIRED -> throw new IOException("field=%s is missing".formatted(name));
            case NULLABLE -> null;
            case LIST -> new ArrayList<>();
            case SET -> new LinkedHashSet<>();
            case MAP -> new LinkedHashMap<>();
        };
    }

    private void writeElements(FieldWriter output, Collection<?> elements) throws IOException {
        for (Object element : elements) {
            if (element == null) {
                throw new IllegalArgumentException("field=%s has a null element".formatted(name));
            }
            type.writeValue(output, number, element);
        }
    }
}
