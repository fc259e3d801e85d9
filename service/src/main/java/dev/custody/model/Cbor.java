package dev.custody.model;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes stored values as CBOR, under their {@link Stored} names. Only fields are written, never derived getters. A
 * sealed interface with {@code @JsonTypeInfo(use = NAME)} is tagged with the name of its record.
 */
public final class Cbor {
    private final ObjectMapper mapper = CBORMapper.builder()
            .propertyNamingStrategy(new StoredNames.PropertyNames())
            .annotationIntrospector(new StoredNames.TypeAndConstantNames())
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            // JSON input can hold an unpaired surrogate, and an exception on a shard's loop would halt the node.
            .enable(CBORGenerator.Feature.LENIENT_UTF_ENCODING)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .build();
    private final List<Class<?>> recordTypes = new ArrayList<>();

    /** Creates a codec that can decode every record permitted, directly or not, by {@code sealedTypes}. */
    public Cbor(List<Class<?>> sealedTypes) {
        sealedTypes.forEach(this::registerSubtypes);
    }

    /** Also stores equal values of {@code sharedTypes} once in each document. */
    public Cbor(List<Class<?>> sealedTypes, List<Class<?>> sharedTypes) {
        this(sealedTypes);
        mapper.registerModule(SharedValues.createModule(sharedTypes));
    }

    public byte[] encode(Object value) {
        try {
            return mapper.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot encode " + value.getClass().getName(), exception);
        }
    }

    /** Throws {@link UncheckedIOException} if {@code bytes} do not hold a valid {@code type}. */
    public <T> T decode(byte[] bytes, Class<T> type) {
        try {
            return mapper.readValue(bytes, type);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot decode " + type.getName(), exception);
        }
    }

    /** Builds the serializers and deserializers of all the sealed types' records, which a first use would wait for. */
    public void prepareRecordTypes() {
        for (Class<?> type : recordTypes) {
            var _ = mapper.writerFor(type);
            var _ = mapper.readerFor(type);
        }
    }

    private void registerSubtypes(Class<?> type) {
        if (!type.isSealed()) {
            recordTypes.add(type);
            mapper.registerSubtypes(type);
            return;
        }
        for (Class<?> subtype : type.getPermittedSubclasses()) {
            registerSubtypes(subtype);
        }
    }
}
