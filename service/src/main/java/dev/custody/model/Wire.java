package dev.custody.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The Protocol Buffers number, in messages between nodes, of a record component, an enum constant, or a record among
 * those of its sealed interface. A released number is never changed or reused (docs/internals/formats.md).
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Wire {
    int value();
}
