package dev.custody.model;

import com.fasterxml.jackson.databind.PropertyNamingStrategy;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import java.lang.reflect.AnnotatedElement;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Makes Jackson take every name from {@link Stored}, and never from a Java identifier. */
final class StoredNames {
    private StoredNames() {}

    static final class PropertyNames extends PropertyNamingStrategy {
        private static final long serialVersionUID = 1;

        @Override
        public String nameForField(MapperConfig<?> config, AnnotatedField field, String identifier) {
            return getFieldName(field.getDeclaringClass(), identifier);
        }

        @Override
        public String nameForGetterMethod(MapperConfig<?> config, AnnotatedMethod method, String identifier) {
            return getFieldName(method.getDeclaringClass(), identifier);
        }

        @Override
        public String nameForConstructorParameter(
                MapperConfig<?> config, AnnotatedParameter parameter, String identifier) {
            return getFieldName(parameter.getDeclaringClass(), identifier);
        }
    }

    static final class TypeAndConstantNames extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable String findTypeName(AnnotatedClass type) {
            return type.getRawType().isInterface() ? null : getName(type.getRawType());
        }

        @Override
        public String[] findEnumValues(
                MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[] defaultNames) {
            return Arrays.stream(constants)
                    .map(constant -> getFieldName(constant.getDeclaringClass(), constant.name()))
                    .toArray(String[]::new);
        }
    }

    private static String getFieldName(Class<?> type, String identifier) {
        if (type.getClassLoader() == null) {
            // Jackson also inspects the JDK's types, such as UUID, which it then stores as single values.
            return identifier;
        }
        try {
            return getName(type.getDeclaredField(identifier));
        } catch (NoSuchFieldException exception) {
            throw new IllegalStateException("%s has no field=%s".formatted(type, identifier), exception);
        }
    }

    private static String getName(AnnotatedElement element) {
        Stored stored = element.getAnnotation(Stored.class);
        if (stored == null) {
            throw new IllegalStateException(element + " is stored, but has no @Stored name");
        }
        return stored.value();
    }
}
