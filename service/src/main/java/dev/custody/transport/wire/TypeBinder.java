package dev.custody.transport.wire;

import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import dev.custody.transport.wire.RecordField.Cardinality;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Builds the {@link ValueType} of a Java type from its {@link Wire} numbers. No Java identifier reaches the wire. */
final class TypeBinder {
    private static final RecordType ID = new RecordType(
            "Uuid",
            List.of(
                    new RecordField(
                            "high",
                            1,
                            Cardinality.PRIMITIVE,
                            Scalar.FIXED64,
                            id -> ((UUID) id).getMostSignificantBits()),
                    new RecordField(
                            "low",
                            2,
                            Cardinality.PRIMITIVE,
                            Scalar.FIXED64,
                            id -> ((UUID) id).getLeastSignificantBits())),
            values -> new UUID((Long) requireNonNull(values[0]), (Long) requireNonNull(values[1])));

    private final Map<Class<?>, ValueType> typesByClass = new HashMap<>(Map.of(
            Boolean.class, Scalar.BOOL,
            Integer.class, Scalar.INT32,
            Long.class, Scalar.INT64,
            Double.class, Scalar.DOUBLE,
            String.class, Scalar.STRING,
            byte[].class, Scalar.BYTES,
            BlockBatch.class, Scalar.BLOCKS,
            UUID.class, ID));

    /** Throws {@link IllegalArgumentException} if a part of {@code type} has no encoding, or no number of its own. */
    ValueType bindType(Type type) throws ReflectiveOperationException {
        var rawType = (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
        Class<?> boxedType = MethodType.methodType(rawType).wrap().returnType();
        ValueType bound = typesByClass.get(boxedType);
        if (bound != null) {
            return bound;
        } else if (rawType.isEnum()) {
            bound = bindEnum(rawType);
        } else if (rawType.isRecord()) {
            bound = bindRecord(rawType);
        } else if (rawType.isSealed()) {
            bound = bindOneof(rawType, List.of(rawType));
        } else {
            throw new IllegalArgumentException("type=%s has no encoding in a message".formatted(type.getTypeName()));
        }
        typesByClass.put(rawType, bound);
        return bound;
    }

    /** Binds {@code baseType} to the records that are among {@code subtypes}, or that those permit. */
    OneofType bindOneof(Class<?> baseType, List<Class<?>> subtypes) throws ReflectiveOperationException {
        var oneof = new OneofType(baseType.getSimpleName());
        typesByClass.put(baseType, oneof);
        addVariants(oneof, subtypes);
        return oneof;
    }

    RecordType bindRecord(Class<?> type) throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        List<RecordField> fields = new ArrayList<>();
        List<Class<?>> parameterTypes = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            fields.add(bindField(lookup, type.getDeclaredField(component.getName())));
            parameterTypes.add(component.getType());
        }
        MethodHandle constructor = lookup.findConstructor(type, MethodType.methodType(void.class, parameterTypes))
                .asType(MethodType.genericMethodType(fields.size()))
                .asSpreader(Object[].class, fields.size())
                .asType(MethodType.genericMethodType(1));
        return new RecordType(type.getSimpleName(), fields, values -> invokeHandle(constructor, values));
    }

    private void addVariants(OneofType oneof, List<Class<?>> subtypes) throws ReflectiveOperationException {
        for (Class<?> subtype : subtypes) {
            if (subtype.isSealed()) {
                addVariants(oneof, List.of(subtype.getPermittedSubclasses()));
            } else {
                oneof.addVariant(getNumber(subtype), subtype, bindType(subtype));
            }
        }
    }

    private RecordField bindField(MethodHandles.Lookup lookup, Field field) throws ReflectiveOperationException {
        String name = field.getDeclaringClass().getSimpleName() + "." + field.getName();
        Cardinality cardinality = getCardinality(field);
        Type[] arguments = field.getGenericType() instanceof ParameterizedType generic
                ? generic.getActualTypeArguments()
                : new Type[0];
        ValueType type = switch (cardinality) {
            case PRIMITIVE, REQUIRED, NULLABLE -> bindType(field.getGenericType());
            case LIST, SET -> bindType(arguments[0]);
            case MAP -> createEntryType(name, bindType(arguments[0]), bindType(arguments[1]));
        };
        MethodHandle getter = lookup.unreflectGetter(field).asType(MethodType.genericMethodType(1));
        return new RecordField(name, getNumber(field), cardinality, type, record -> invokeHandle(getter, record));
    }

    /** A nullable collection has no encoding, because an absent field stands for an empty one. */
    static Cardinality getCardinality(Field field) {
        if (field.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
            return Cardinality.NULLABLE;
        }
        return Map.<Class<?>, Cardinality>of(
                        List.class, Cardinality.LIST, Set.class, Cardinality.SET, Map.class, Cardinality.MAP)
                .getOrDefault(
                        field.getType(), field.getType().isPrimitive() ? Cardinality.PRIMITIVE : Cardinality.REQUIRED);
    }

    private static RecordType createEntryType(String name, ValueType keyType, ValueType valueType) {
        return new RecordType(
                name,
                List.of(
                        new RecordField(
                                name + ".key",
                                1,
                                Cardinality.REQUIRED,
                                keyType,
                                entry -> ((Map.Entry<?, ?>) entry).getKey()),
                        new RecordField(
                                name + ".value",
                                2,
                                Cardinality.REQUIRED,
                                valueType,
                                entry -> ((Map.Entry<?, ?>) entry).getValue())),
                values -> Map.entry(requireNonNull(values[0]), requireNonNull(values[1])));
    }

    private static EnumType bindEnum(Class<?> type) throws NoSuchFieldException {
        Map<Integer, Object> constantsByNumber = new HashMap<>();
        for (Object constant : type.getEnumConstants()) {
            int number = getNumber(type.getDeclaredField(((Enum<?>) constant).name()));
            if (constantsByNumber.put(number, constant) != null) {
                throw new IllegalArgumentException("two constants of %s share number=%d".formatted(type, number));
            }
        }
        return new EnumType(type.getSimpleName(), constantsByNumber);
    }

    private static int getNumber(AnnotatedElement element) {
        Wire wire = element.getAnnotation(Wire.class);
        if (wire == null || wire.value() < 1) {
            throw new IllegalArgumentException(element + " is part of a message, but has no positive @Wire number");
        }
        return wire.value();
    }

    /** Only a constructor can throw, when it refuses the values that were received. */
    private static Object invokeHandle(MethodHandle handle, Object argument) {
        try {
            return (Object) handle.invokeExact(argument);
        } catch (Error failure) {
            throw failure;
        } catch (Throwable failure) {
            throw new IllegalArgumentException("a record refused its fields: " + failure, failure);
        }
    }
}
