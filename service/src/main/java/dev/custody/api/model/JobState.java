package dev.custody.api.model;

import dev.custody.model.Outcome;
import dev.custody.model.Reprotection;
import java.util.Collection;
import java.util.List;

/** Whether a job has achieved what was asked of it. */
public enum JobState {
    /** A group is queued or running, or has stood down and is not yet protected. */
    RUNNING,
    /** Every group is done and, in a resync, has been protected since. */
    DONE,
    /** The job has ended without achieving that for every group. */
    INCOMPLETE;

    public static JobState deriveState(List<Outcome> outcomes, Collection<Reprotection> unprotectedGroups) {
        if (outcomes.contains(Outcome.QUEUED)
                || outcomes.contains(Outcome.RUNNING)
                || !unprotectedGroups.stream().allMatch(Reprotection::isFinal)) {
            return RUNNING;
        }
        return unprotectedGroups.isEmpty() && outcomes.stream().allMatch(Outcome.DONE::equals) ? DONE : INCOMPLETE;
    }
}
