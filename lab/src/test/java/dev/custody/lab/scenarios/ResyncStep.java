package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;

import com.sun.jdi.IntegerValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The steps of one group's resync on the losing side: before and after each durable record, in order. */
enum ResyncStep {
    BEFORE_JOB_RECORD(Role.CONTROLLER, "control.jobs.ZooKeeperJobStore.createJob", (_, _) -> true),
    AFTER_JOB_RECORD(
            Role.CONTROLLER,
            "control.jobs.JobRunner.requestSync",
            (stack, target) -> stack.readString("this.requestId").equals(target.requestId())),
    BEFORE_DISPATCH_RECORD(
            Role.CONTROLLER,
            "control.jobs.GroupProgress.applyDispatch",
            (stack, _) -> stack.isInside("ZooKeeperJobStore.appendEvent")),
    AFTER_DISPATCH_RECORD(Role.CONTROLLER, "control.jobs.Job.createCommand", (stack, _) -> isFirstGroup(stack)),
    BEFORE_CHECK(Role.PRIMARY, "group.CustodyCommands.standDown", ResyncStep::isTargetPrimary),
    BEFORE_POINT_OF_NO_RETURN(Role.PRIMARY, "group.CustodyCommands.decideStandDown", ResyncStep::isTargetPrimary),
    AFTER_POINT_OF_NO_RETURN(Role.PRIMARY, "custody.RegionCustody.beginDemotion", ResyncStep::isApplyingTarget),

    /** Held by a server that has received SIGTERM and does not exit, instead of by a breakpoint. */
    DURING_SERVER_STOP(Role.PRIMARY, null, null),
    BEFORE_SEAL(Role.PRIMARY, "group.CustodyCommands.seal", ResyncStep::isTargetPrimary),
    AFTER_SEAL(Role.PRIMARY, "group.GroupState.applySeal", ResyncStep::isApplyingTarget),
    BEFORE_RESULT_RECORD(
            Role.CONTROLLER,
            "control.jobs.GroupProgress.applyCompletion",
            (stack, target) -> stack.isInside("ZooKeeperJobStore.appendEvent") && isTargetResult(stack, target)),
    AFTER_RESULT_RECORD(
            Role.CONTROLLER,
            "control.jobs.GroupProgress.applyCompletion",
            (stack, target) -> stack.isInside("ZooKeeperJobStore.readJob") && isTargetResult(stack, target)),
    BEFORE_STAGING(Role.PRIMARY, "group.ChunkReceiver.offerChunk", ResyncStep::isTargetPrimary),
    AFTER_STAGING(
            Role.PRIMARY,
            "mirror.SnapshotChain.stageChunk",
            (stack, target) -> isApplyingTarget(stack, target) && stack.readValue("completed") == null),
    BEFORE_DELTA_COMMIT(
            Role.PRIMARY,
            "group.DeltaReceiver.createCommand",
            (stack, target) -> isTargetPrimary(stack, target) && stack.readValue("chunk.completed") != null),
    AFTER_DELTA_COMMIT(
            Role.PRIMARY,
            "mirror.SnapshotChain.stageChunk",
            (stack, target) -> isApplyingTarget(stack, target) && stack.readValue("completed") != null);

    /** The node that takes a step. */
    enum Role {
        CONTROLLER,
        PRIMARY
    }

    /** The group must be the first of its job. */
    record Target(String groupName, String requestId) {}

    private final Role role;
    private final @Nullable String method;

    @SuppressWarnings("ImmutableEnumChecker") // The conditions have no state.
    private final @Nullable BiPredicate<CallStack, Target> condition;

    ResyncStep(Role role, @Nullable String method, @Nullable BiPredicate<CallStack, Target> condition) {
        this.role = role;
        this.method = method;
        this.condition = condition;
    }

    Role getRole() {
        return role;
    }

    boolean isBefore(ResyncStep other) {
        return compareTo(other) < 0;
    }

    /**
     * Sets the step's breakpoint on {@code controller}, or on every node of north for a step of the primary. Followers
     * apply an entry only after the primary has. Returns null for the step that has no breakpoint.
     */
    @Nullable
    StepHold holdStep(Scenario scenario, String controller, Target target) throws IOException {
        if (method == null) {
            return null;
        }
        Predicate<CallStack> isTarget = stack -> condition.test(stack, target);
        if (role == Role.CONTROLLER) {
            return new StepHold(this, List.of(scenario.getDebugger(controller).setBreakpoint(method, isTarget)));
        }
        List<NodeDebugger.Breakpoint> breakpoints = new ArrayList<>();
        for (String nodeName : scenario.listNodeNames(NORTH)) {
            breakpoints.add(scenario.getDebugger(nodeName).setShardBreakpoint(target.groupName(), method, isTarget));
        }
        return new StepHold(this, breakpoints);
    }

    private static boolean isFirstGroup(CallStack stack) {
        return ((IntegerValue) stack.readValue("groupIndex")).value() == 0;
    }

    private static boolean isTargetPrimary(CallStack stack, Target target) {
        return stack.readString("this.context.placement.groupName").equals(target.groupName());
    }

    private static boolean isApplyingTarget(CallStack stack, Target target) {
        return stack.isApplyingEntry(target.groupName());
    }

    private static boolean isTargetResult(CallStack stack, Target target) {
        return stack.readString("answer.backupId").startsWith(target.groupName() + ".");
    }
}
