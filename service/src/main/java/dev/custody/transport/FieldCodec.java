package dev.custody.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import io.netty.handler.codec.DecoderException;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of the values of one Java type.
 *
 * @param schema describes the encoding, and differs between any two that are incompatible
 */
record FieldCodec(
        String schema,
        BiConsumer<FieldWriter, @Nullable Object> writer,
        Function<FieldReader, @Nullable Object> reader) {
    private static final FieldCodec BOOLEAN =
            create(Boolean.class, FieldWriter::writeBoolean, FieldReader::readBoolean);
    private static final FieldCodec INT = create(Integer.class, FieldWriter::writeInt, FieldReader::readInt);
    private static final FieldCodec LONG = create(Long.class, FieldWriter::writeLong, FieldReader::readLong);
    private static final FieldCodec DOUBLE = create(
            Double.class,
            (output, value) -> output.writeLong(Double.doubleToLongBits(value)),
            input -> Double.longBitsToDouble(input.readLong()));
    private static final FieldCodec BYTES = create(byte[].class, FieldWriter::writeArray, FieldReader::readArray);
    private static final FieldCodec STRING = create(
            String.class,
            (output, text) -> output.writeArray(text.getBytes(UTF_8)),
            input -> new String(input.readArray(), UTF_8));
    private static final FieldCodec ID = create(
            UUID.class,
            (output, id) -> {
                output.writeLong(id.getMostSignificantBits());
                output.writeLong(id.getLeastSignificantBits());
            },
            input -> new UUID(input.readLong(), input.readLong()));
    private static final FieldCodec BLOCKS = create(
            BlockBatch.class,
            (output, blocks) -> output.writeArray(blocks.getBytes()),
            input -> BlockBatch.wrap(input.readArray()));

    /** The types that have no parts of other types. */
    static final Map<Class<?>, FieldCodec> SCALARS = Map.ofEntries(
            Map.entry(boolean.class, BOOLEAN),
            Map.entry(Boolean.class, BOOLEAN),
            Map.entry(int.class, INT),
            Map.entry(Integer.class, INT),
            Map.entry(long.class, LONG),
            Map.entry(Long.class, LONG),
            Map.entry(double.class, DOUBLE),
            Map.entry(Double.class, DOUBLE),
            Map.entry(byte[].class, BYTES),
            Map.entry(String.class, STRING),
            Map.entry(UUID.class, ID),
            Map.entry(BlockBatch.class, BLOCKS));

    static <T> FieldCodec create(Class<T> type, BiConsumer<FieldWriter, T> writer, Function<FieldReader, T> reader) {
        return create(type.getSimpleName(), type, writer, reader);
    }

    static <T> FieldCodec create(
            String schema, Class<T> type, BiConsumer<FieldWriter, T> writer, Function<FieldReader, ?> reader) {
        return new FieldCodec(
                schema, (output, value) -> writer.accept(output, type.cast(requireNonNull(value))), reader::apply);
    }

    static FieldCodec createForEnum(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        return create(
                Arrays.toString(constants),
                Enum.class,
                (output, constant) -> output.writeInt(Arrays.asList(constants).indexOf(constant)),
                input -> constants[input.readInt()]);
    }

    static FieldCodec createForCollection(FieldCodec element, Supplier<Collection<@Nullable Object>> factory) {
        return create("[" + element.schema + "]", Collection.class, element::writeValues, input -> {
            Collection<@Nullable Object> values = factory.get();
            for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
                values.add(element.readValue(input));
            }
            return values;
        });
    }

    static FieldCodec createForMap(FieldCodec key, FieldCodec value) {
        BiConsumer<FieldWriter, Map<?, ?>> writeEntries = (output, map) -> {
            output.writeInt(map.size());
            map.forEach((entryKey, entryValue) -> {
                key.writeValue(output, entryKey);
                value.writeValue(output, entryValue);
            });
        };
        return create("{" + key.schema + ":" + value.schema + "}", Map.class, writeEntries::accept, input -> {
            Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
            for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
                map.put(key.readValue(input), value.readValue(input));
            }
            return map;
        });
    }

    /** Prefixes a value with whether it is present. The reader refuses an absent one unless it is {@code nullable}. */
    FieldCodec addPresenceFlag(boolean nullable, String fieldName) {
        return new FieldCodec(
                schema + "?",
                (output, value) -> {
                    output.writeBoolean(value != null);
                    if (value != null) {
                        writeValue(output, value);
                    }
                },
                input -> {
                    boolean present = input.readBoolean();
                    if (!present && !nullable) {
                        throw new DecoderException("field=%s is missing".formatted(fieldName));
                    }
                    return present ? readValue(input) : null;
                });
    }

    void writeValue(FieldWriter output, @Nullable Object value) {
        writer.accept(output, value);
    }

    @Nullable
    Object readValue(FieldReader input) {
        return reader.apply(input);
    }

    private void writeValues(FieldWriter output, Collection<?> values) {
        output.writeInt(values.size());
        for (Object value : values) {
            writeValue(output, value);
        }
    }
}
