package dev.custody.custody;

import dev.custody.model.RefusalReason;
import org.jspecify.annotations.Nullable;

/** A refused command. {@code message} gives the cause and the next command to run. */
public record Refusal(RefusalReason reason, String message) {
    /** Reads state, and changes none. It returns null if its condition holds. */
    public interface Check {
        @Nullable
        Refusal findRefusal();
    }

    /** Evaluates {@code checks} in order, up to the first that refuses. */
    public static @Nullable Refusal findFirst(Check... checks) {
        for (Check check : checks) {
            Refusal refusal = check.findRefusal();
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }
}
