package dev.custody.transport;

import io.netty.handler.codec.DecoderException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes one record type as its components in order, without names. */
final class RecordCodec {
    private final Class<?> type;
    private final FieldCodec[] fields;
    private final MethodHandle[] accessors;
    private final MethodHandle constructor;

    static FieldCodec createFieldCodec(Class<?> type, Function<RecordComponent, FieldCodec> createComponentCodec) {
        RecordComponent[] components = type.getRecordComponents();
        FieldCodec[] fields =
                Arrays.stream(components).map(createComponentCodec).toArray(FieldCodec[]::new);
        var schema = new StringJoiner(",", type.getSimpleName() + "(", ")");
        for (int index = 0; index < components.length; index++) {
            schema.add(components[index].getName() + ":" + fields[index].schema());
        }
        try {
            var codec = new RecordCodec(type, components, fields);
            return new FieldCodec(schema.toString(), codec::writeRecord, codec::readRecord);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access record=" + type.getName(), exception);
        }
    }

    private RecordCodec(Class<?> type, RecordComponent[] components, FieldCodec[] fields)
            throws ReflectiveOperationException {
        this.type = type;
        this.fields = fields;
        accessors = new MethodHandle[components.length];
        for (int index = 0; index < components.length; index++) {
            Method accessor = components[index].getAccessor();
            accessor.setAccessible(true);
            accessors[index] = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
        }
        Constructor<?> canonical = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        constructor = MethodHandles.lookup()
                .unreflectConstructor(canonical)
                .asType(MethodType.genericMethodType(components.length))
                .asSpreader(Object[].class, components.length);
    }

    private void writeRecord(FieldWriter output, @Nullable Object record) {
        for (int index = 0; index < fields.length; index++) {
            fields[index].writeValue(output, getComponent(record, index));
        }
    }

    private @Nullable Object getComponent(@Nullable Object record, int index) {
        try {
            return (Object) accessors[index].invokeExact(record);
        } catch (Throwable failure) {
            throw new IllegalStateException("an accessor of record=%s failed".formatted(type.getName()), failure);
        }
    }

    private Object readRecord(FieldReader input) {
        input.enterRecord();
        @Nullable Object[] values = new Object[fields.length];
        for (int index = 0; index < fields.length; index++) {
            values[index] = fields[index].readValue(input);
        }
        input.leaveRecord();
        try {
            return (Object) constructor.invokeExact(values);
        } catch (Error failure) {
            throw failure;
        } catch (Throwable failure) {
            throw new DecoderException("record=%s refused its fields".formatted(type.getSimpleName()), failure);
        }
    }
}
