package dev.custody.cli;

import java.util.List;

/** Supplies top-level commands. {@link Main} finds providers with {@link java.util.ServiceLoader}. */
public interface CommandProvider {
    /** Returns classes annotated with picocli's {@code @Command}. Only the one that runs is instantiated. */
    List<Class<?>> listCommandClasses();
}
