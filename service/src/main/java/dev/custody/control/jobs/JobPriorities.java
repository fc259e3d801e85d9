package dev.custody.control.jobs;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The link priorities that an operator has given a resync's transfers, in place of their groups' own.
 *
 * @param byGroupIndex takes precedence over {@code jobPriority}
 * @param version the index of the last event that changed them
 */
public record JobPriorities(@Nullable Integer jobPriority, Map<Integer, Integer> byGroupIndex, int version) {
    static final JobPriorities NEVER_SET = new JobPriorities(null, Map.of(), -1);

    public boolean wasEverSet() {
        return !equals(NEVER_SET);
    }

    @Nullable
    Integer findPriority(int groupIndex) {
        return byGroupIndex.getOrDefault(groupIndex, jobPriority);
    }

    boolean isChangedBy(JobEvent.SetPriority change) {
        return !equals(applyChange(change, version));
    }

    /** Resetting the whole job also resets its single groups. */
    JobPriorities applyChange(JobEvent.SetPriority change, int newVersion) {
        Integer priority = change.priority();
        if (change.groupIndexes() == null) {
            return new JobPriorities(priority, priority == null ? Map.of() : byGroupIndex, newVersion);
        }
        Map<Integer, Integer> updated = new HashMap<>(byGroupIndex);
        change.groupIndexes().forEach(groupIndex -> updated.compute(groupIndex, (_, _) -> priority));
        return new JobPriorities(jobPriority, Map.copyOf(updated), newVersion);
    }
}
