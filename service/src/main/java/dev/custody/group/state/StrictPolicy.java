package dev.custody.group.state;

import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.Stored;

/** The stored state of {@code rpo_policy: strict}, which a takeover or a pause suspends until the group is protected. */
final class StrictPolicy {
    @Stored("suspended")
    private boolean suspended;

    /** Also true after a release, which must not acknowledge the writes that were held. */
    boolean isInEffect(GroupState state) {
        return isConfigured(state) && !suspended;
    }

    /** Follows a command that has been applied to {@code state}, and returns whether it suspends the policy. */
    boolean updateSuspension(GroupCommand command, boolean hadSplitBrainRisk, GroupState state) {
        // A new flag shows a takeover. Beside a full standby it stays set, and enforcement must be able to start again.
        boolean isSuspendedByTakeover = command instanceof GroupCommand.TakeOver takeOver
                ? !takeOver.keepsEnforcement()
                : state.getCustody().splitBrainRisk() && !(hadSplitBrainRisk && state.isEnforcing());
        boolean suspends = isConfigured(state) && (isSuspendedByTakeover || state.isPaused());
        suspended = suspends || (suspended && !state.isEnforcing());
        return suspends;
    }

    private static boolean isConfigured(GroupState state) {
        Layout layout = state.getChain().getLayout();
        return layout != null && layout.spec().rpoPolicy() == RpoPolicy.STRICT;
    }
}
