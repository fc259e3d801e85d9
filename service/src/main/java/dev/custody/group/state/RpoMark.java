package dev.custody.group.state;

import dev.custody.model.RpoHistory;
import dev.custody.model.Stored;
import org.jspecify.annotations.Nullable;

/**
 * The end of the logged {@link dev.custody.model.RpoHistory}. Its primary logs any change of {@code cause} at once.
 *
 * @param cause null while the group is within its RPO
 * @param resumedTerm the term of the latest restart of all replicas
 */
public record RpoMark(
        @Stored("timeMillis") long timeMillis,
        @Stored("cause") RpoHistory.@Nullable Cause cause,
        @Stored("epoch") long epoch,
        @Stored("resumedTerm") long resumedTerm) {}
