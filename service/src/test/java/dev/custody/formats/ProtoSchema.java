package dev.custody.formats;

import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** Describes messages as a {@code .proto} file, with which {@code protoc --decode} reads them. */
final class ProtoSchema {
    private static final Map<Class<?>, String> SCALAR_NAMES = Map.of(
            Boolean.class, "bool",
            Integer.class, "int32",
            Long.class, "int64",
            Double.class, "double",
            String.class, "string",
            byte[].class, "bytes",
            BlockBatch.class, "bytes",
            UUID.class, "Uuid");

    private final Map<String, List<String>> linesByTypeName = new TreeMap<>();

    List<String> listLines() {
        List<String> lines = new ArrayList<>(List.of(
                "syntax = \"proto2\";",
                "message Uuid {",
                "  optional fixed64 high = 1;",
                "  optional fixed64 low = 2;",
                "}"));
        linesByTypeName.values().forEach(lines::addAll);
        return lines;
    }

    void addOneof(String name, List<Class<?>> sealedTypes) {
        List<String> lines = new ArrayList<>(List.of("message %s {".formatted(name), "  oneof variant {"));
        linesByTypeName.put(name, lines);
        sealedTypes.stream()
                .flatMap(GoldenFiles::listRecords)
                .forEach(type -> lines.add("    %s as%1$s = %d;"
                        .formatted(addType(type), type.getAnnotation(Wire.class).value())));
        lines.addAll(List.of("  }", "}"));
    }

    /** Returns the type's name in the schema. */
    String addType(Type type) {
        var rawType = (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
        String scalarName =
                SCALAR_NAMES.get(MethodType.methodType(rawType).wrap().returnType());
        if (scalarName != null) {
            return scalarName;
        }
        String name = rawType.getName()
                .substring(rawType.getPackageName().length() + 1)
                .replace('$', '_');
        if (linesByTypeName.containsKey(name)) {
            return name;
        }
        if (rawType.isInterface()) {
            addOneof(name, List.of(rawType));
            return name;
        }
        List<String> lines = new ArrayList<>(List.of("%s %s {".formatted(rawType.isEnum() ? "enum" : "message", name)));
        linesByTypeName.put(name, lines);
        Stream.of(rawType.getDeclaredFields())
                .filter(field -> field.isAnnotationPresent(Wire.class))
                .forEach(field -> lines.add("  %s%s = %d;"
                        .formatted(
                                field.isEnumConstant() ? name + "_" : describeType(field) + " ",
                                field.getName(),
                                field.getAnnotation(Wire.class).value())));
        lines.add("}");
        return name;
    }

    private String describeType(Field field) {
        if (field.getGenericType() instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            if (field.getType() == Map.class) {
                return "map<%s, %s>".formatted(addType(arguments[0]), addType(arguments[1]));
            } else if (Collection.class.isAssignableFrom(field.getType())) {
                return "repeated " + addType(arguments[0]);
            }
        }
        return "optional " + addType(field.getGenericType());
    }
}
