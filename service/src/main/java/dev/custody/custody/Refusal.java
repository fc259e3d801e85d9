package dev.custody.custody;

import dev.custody.model.RefusalReason;

/** A refused command. {@code message} gives the cause and the next command to run. */
public record Refusal(RefusalReason reason, String message) {}
