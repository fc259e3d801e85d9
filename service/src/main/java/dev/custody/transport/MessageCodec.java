package dev.custody.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The binary encoding of messages, derived from their record declarations. It is immutable once constructed.
 *
 * <p>Where a field's type is a sealed interface, a tag precedes the record. The tag is a checksum of the record's name
 * and layout, so a node refuses a message from a build that lays it out differently instead of misreading it.
 */
final class MessageCodec {
    private record TaggedRecord(int tag, Class<?> type, FieldCodec codec) {}

    private final Map<Class<?>, TaggedRecord> recordsByType = new HashMap<>();
    private final Map<Integer, TaggedRecord> recordsByTag = new HashMap<>();
    private final Queue<Class<?>> unregisteredTypes = new ArrayDeque<>();

    /** {@code messageTypes} are records or sealed interfaces. Throws if a field's type has no encoding. */
    MessageCodec(List<Class<?>> messageTypes) {
        unregisteredTypes.addAll(messageTypes);
        while (!unregisteredTypes.isEmpty()) {
            registerType(unregisteredTypes.remove());
        }
    }

    /** Returns a frame that the caller must send or release. It refers to the large arrays of {@code message}. */
    ByteBuf encodeFrame(Message message) {
        var counter = new FieldWriter.Counter();
        writeTagged(counter, message);
        if (counter.getByteCount() > Frames.MAX_BODY_BYTES) {
            throw new IllegalArgumentException("a message of %d bytes exceeds the limit of %d"
                    .formatted(counter.getByteCount(), Frames.MAX_BODY_BYTES));
        }
        var filler = new FieldWriter.Filler(Frames.allocateFrame((int) counter.getCopiedBytes()));
        writeTagged(filler, message);
        return Frames.finishFrame(filler.joinParts());
    }

    /** Throws {@link DecoderException} unless {@code body} is exactly one message with all its required fields. */
    Message decodeBody(ByteBuf body) {
        Message message;
        try {
            message = readTagged(new FieldReader(body), Message.class);
        } catch (IndexOutOfBoundsException | IllegalArgumentException exception) {
            throw new DecoderException("the message is truncated or has an invalid field", exception);
        }
        if (body.isReadable()) {
            throw new DecoderException("%d bytes follow the message".formatted(body.readableBytes()));
        }
        return message;
    }

    private void writeTagged(FieldWriter output, Object record) {
        TaggedRecord tagged = recordsByType.get(record.getClass());
        if (tagged == null) {
            throw new IllegalArgumentException(
                    "type=%s is not registered".formatted(record.getClass().getName()));
        }
        output.writeInt(tagged.tag());
        tagged.codec().writeValue(output, record);
    }

    private <T> T readTagged(FieldReader input, Class<T> expectedType) {
        int tag = input.readInt();
        TaggedRecord tagged = recordsByTag.get(tag);
        if (tagged == null || !expectedType.isAssignableFrom(tagged.type())) {
            throw new DecoderException(
                    "tag=0x%08x names no %s of this build".formatted(tag, expectedType.getSimpleName()));
        }
        return expectedType.cast(requireNonNull(tagged.codec().readValue(input)));
    }

    private void registerType(Class<?> type) {
        if (type.isSealed()) {
            unregisteredTypes.addAll(List.of(type.getPermittedSubclasses()));
        } else if (!recordsByType.containsKey(type)) {
            FieldCodec codec = createClassCodec(type);
            var checksum = new CRC32C();
            checksum.update(codec.schema().getBytes(UTF_8));
            var tagged = new TaggedRecord((int) checksum.getValue(), type, codec);
            recordsByType.put(type, tagged);
            TaggedRecord other = recordsByTag.put(tagged.tag(), tagged);
            if (other != null) {
                throw new IllegalArgumentException("%s and %s have the same tag".formatted(type, other.type()));
            }
        }
    }

    private FieldCodec createFieldCodec(AnnotatedType type, String fieldName) {
        FieldCodec codec = type instanceof AnnotatedParameterizedType parameterized
                ? createGenericCodec(parameterized, fieldName)
                : createClassCodec((Class<?>) type.getType());
        boolean isPrimitive = type.getType() instanceof Class<?> plainType && plainType.isPrimitive();
        return isPrimitive ? codec : codec.addPresenceFlag(type.isAnnotationPresent(Nullable.class), fieldName);
    }

    private FieldCodec createGenericCodec(AnnotatedParameterizedType type, String fieldName) {
        Class<?> rawType = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
        AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
        if (rawType == List.class || rawType == Set.class) {
            return FieldCodec.createForCollection(
                    createFieldCodec(arguments[0], fieldName),
                    rawType == List.class ? ArrayList::new : LinkedHashSet::new);
        }
        if (rawType == Map.class) {
            return FieldCodec.createForMap(
                    createFieldCodec(arguments[0], fieldName), createFieldCodec(arguments[1], fieldName));
        }
        return createClassCodec(rawType);
    }

    private FieldCodec createClassCodec(Class<?> type) {
        FieldCodec scalar = FieldCodec.SCALARS.get(type);
        if (scalar != null) {
            return scalar;
        }
        if (type.isEnum()) {
            return FieldCodec.createForEnum(type);
        }
        if (type.isRecord()) {
            return RecordCodec.createFieldCodec(
                    type,
                    component -> createFieldCodec(
                            component.getAnnotatedType(), type.getSimpleName() + "." + component.getName()));
        }
        if (type.isSealed()) {
            unregisteredTypes.add(type);
            return FieldCodec.create(
                    type.getSimpleName(), Object.class, this::writeTagged, input -> readTagged(input, type));
        }
        throw new IllegalArgumentException("type=%s has no encoding in a message".formatted(type.getName()));
    }
}
