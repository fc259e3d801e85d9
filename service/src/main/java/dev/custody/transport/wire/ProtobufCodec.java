package dev.custody.transport.wire;

import com.google.protobuf.CodedInputStream;
import dev.custody.model.BlockBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Encodes records as Protocol Buffers messages, with the numbers of their {@link dev.custody.model.Wire} annotations.
 * It is thread-safe. Generated classes would need a second declaration of every record, and would copy each block array
 * once more (journal/wire-format.md).
 */
public final class ProtobufCodec<T> {
    /** A buffer refers to an array of this length or more instead of copying it. */
    public static final int MIN_REFERENCED_BYTES = 64 << 10;

    /** Longer arrays bypass the reader's buffer. */
    private static final int MAX_READ_BUFFER_BYTES = 256;

    /** The reader needs room for the longest number. */
    private static final int MIN_READ_BUFFER_BYTES = 16;

    private final Class<T> javaType;
    private final MessageType type;

    /** {@code javaType} is a record, or an interface whose {@code subtypes} are records or sealed interfaces. */
    public ProtobufCodec(Class<T> javaType, List<Class<?>> subtypes) {
        this.javaType = javaType;
        try {
            var binder = new TypeBinder();
            type = javaType.isRecord() ? binder.bindRecord(javaType) : binder.bindOneof(javaType, subtypes);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access a part of " + javaType, exception);
        }
    }

    public byte[] encodeValue(T value) {
        return ByteBufUtil.getBytes(encodeValue(value, Integer.MAX_VALUE, Unpooled::buffer));
    }

    /**
     * Appends {@code value} to a buffer from {@code allocateBuffer}, which is given the writable bytes needed. The result
     * replaces that buffer, and refers to the large arrays of {@code value}.
     */
    public ByteBuf encodeValue(T value, int maxBytes, IntFunction<ByteBuf> allocateBuffer) {
        return encodeFields(value, new FieldWriter.Counter(false), maxBytes, allocateBuffer);
    }

    /** Omits the data blocks of the batches in {@code value}, which the caller passes to {@link #decodeWithBlockData}. */
    public ByteBuf encodeWithoutBlockData(T value, int maxBytes, IntFunction<ByteBuf> allocateBuffer) {
        return encodeFields(value, new FieldWriter.Counter(true), maxBytes, allocateBuffer);
    }

    /** Verifies {@code data} against its checksums in {@code body}. The result has its own references to it. */
    public T decodeWithBlockData(ByteBuf body, BlockBuffer data) throws IOException {
        var detachedData = new DetachedData(data);
        T value = ScopedValue.where(DetachedData.CURRENT, detachedData).call(() -> decodeValue(body));
        detachedData.checkConsumed();
        return value;
    }

    private ByteBuf encodeFields(
            T value, FieldWriter.Counter counter, int maxBytes, IntFunction<ByteBuf> allocateBuffer) {
        try {
            type.writeFields(counter, value);
            if (counter.getByteCount() > maxBytes) {
                throw new IllegalArgumentException(
                        "a message of %d bytes exceeds the limit of %d".formatted(counter.getByteCount(), maxBytes));
            }
            var filler = new FieldWriter.Filler(allocateBuffer.apply((int) counter.getCopiedBytes()), counter);
            type.writeFields(filler, value);
            return filler.joinParts();
        } catch (IOException exception) {
            throw new UncheckedIOException("%s changed while it was encoded".formatted(value.getClass()), exception);
        }
    }

    public T decodeValue(byte[] bytes) throws IOException {
        return decodeValue(Unpooled.wrappedBuffer(bytes));
    }

    /** Throws unless {@code body}, which is untrusted, is exactly one message with all its required fields. */
    public T decodeValue(ByteBuf body) throws IOException {
        int length = body.readableBytes();
        CodedInputStream input = CodedInputStream.newInstance(
                new ByteBufInputStream(body), Math.clamp(length, MIN_READ_BUFFER_BYTES, MAX_READ_BUFFER_BYTES));
        var _ = input.pushLimit(length);
        try {
            return javaType.cast(type.readFields(input, 0));
        } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
            throw new IOException("the message has an invalid field: " + exception.getMessage(), exception);
        }
    }
}
