package dev.custody.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which {@link Cbor} stores a field, an enum constant, or a record of a sealed interface. A released name
 * is never changed or removed (docs/internals/formats.md).
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Stored {
    String value();
}
