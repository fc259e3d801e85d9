package dev.custody.group.primary;

import dev.custody.custody.Refusal;
import org.jspecify.annotations.Nullable;

/** What a job does to one group, with its parameters. An instance serves one attempt, which may be a dry run. */
public interface GroupAction {
    /**
     * Decides from the proposed state, and changes nothing. It cannot tell a dry run from the command. The attempt
     * evaluates it before {@link #execute}, and again in {@link AttemptRun#isAllowed} after each wait.
     */
    default @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return null;
    }

    /** Asks the peer or the gateways for whatever else the action depends on, and finishes {@code run}. */
    void execute(AttemptRun run);
}
