package dev.custody.storage.engine;

import dev.custody.storage.log.LogGap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A group that was created since the last checkpoint can have all its records in a gap of the log, and is then unknown to the
 * store. So each group that this process opens for the first time gets that gap, which a later start reads again.
 */
final class HiddenGroups {
    private final LogGap gap;
    private final Set<UUID> knownGroupIds;

    /** {@code gap} follows an empty log. */
    HiddenGroups(LogGap gap, Set<UUID> knownGroupIds) {
        this.gap = gap;
        this.knownGroupIds = new HashSet<>(knownGroupIds);
    }

    List<String> listFiles() {
        return gap.fileNames();
    }

    /** Returns null for a group that has been known since the gap. */
    @Nullable
    LogGap claimGap(UUID groupId) {
        return knownGroupIds.add(groupId) ? gap : null;
    }
}
