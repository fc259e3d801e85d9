package dev.custody.model;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores equal values of some record types once in a document. A repetition is the number of the first occurrence, in
 * the order in which the distinct values end. Decoding yields one object for equal values, even if they are all in full.
 */
final class SharedValues {
    private final Map<Object, Integer> numbersByValue = new HashMap<>();
    private final List<Object> values = new ArrayList<>();

    private SharedValues() {}

    static SimpleModule createModule(List<Class<?>> sharedTypes) {
        return new SimpleModule()
                .setSerializerModifier(new BeanSerializerModifier() {
                    @Override
                    public JsonSerializer<?> modifySerializer(
                            SerializationConfig config, BeanDescription bean, JsonSerializer<?> serializer) {
                        return sharedTypes.contains(bean.getBeanClass()) ? new Serializer<>(serializer) : serializer;
                    }
                })
                .setDeserializerModifier(new BeanDeserializerModifier() {
                    @Override
                    public JsonDeserializer<?> modifyDeserializer(
                            DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> deserializer) {
                        return sharedTypes.contains(bean.getBeanClass())
                                ? new Deserializer(deserializer)
                                : deserializer;
                    }
                });
    }

    private static SharedValues getOfDocument(DatabindContext context) {
        if (context.getAttribute(SharedValues.class) == null) {
            context.setAttribute(SharedValues.class, new SharedValues());
        }
        return (SharedValues) context.getAttribute(SharedValues.class);
    }

    private Object internValue(Object value) {
        Integer number = numbersByValue.putIfAbsent(value, values.size());
        if (number != null) {
            return values.get(number);
        }
        values.add(value);
        return value;
    }

    private static final class Serializer<T> extends JsonSerializer<T> implements ResolvableSerializer {
        private final JsonSerializer<T> delegate;

        Serializer(JsonSerializer<T> delegate) {
            this.delegate = delegate;
        }

        @Override
        public void resolve(SerializerProvider provider) throws JsonMappingException {
            ((ResolvableSerializer) delegate).resolve(provider);
        }

        @Override
        public void serialize(T value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            SharedValues shared = getOfDocument(provider);
            Integer number = shared.numbersByValue.get(value);
            if (number != null) {
                generator.writeNumber(number);
            } else {
                delegate.serialize(value, generator, provider);
                shared.internValue(value);
            }
        }
    }

    private static final class Deserializer extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        Deserializer(JsonDeserializer<?> delegate) {
            super(delegate);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
            return new Deserializer(delegate);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            SharedValues shared = getOfDocument(context);
            return parser.isExpectedNumberIntToken()
                    ? shared.values.get(parser.getIntValue())
                    : shared.internValue(super.deserialize(parser, context));
        }
    }
}
