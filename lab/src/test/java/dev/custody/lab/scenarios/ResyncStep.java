package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;

import dev.custody.model.Names;
import dev.custody.runtime.Failpoint;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of one group's resync on the losing side: before and after each durable record, in order. */
enum ResyncStep {
    BEFORE_JOB_RECORD(Role.CONTROLLER, Failpoint.BEFORE_JOB_RECORD),
    AFTER_JOB_RECORD(Role.CONTROLLER, Failpoint.AFTER_JOB_RECORD),
    BEFORE_DISPATCH_RECORD(Role.CONTROLLER, Failpoint.BEFORE_DISPATCH_RECORD),
    AFTER_DISPATCH_RECORD(Role.CONTROLLER, Failpoint.AFTER_DISPATCH_RECORD),
    BEFORE_CHECK(Role.PRIMARY, Failpoint.BEFORE_CHECK),
    BEFORE_POINT_OF_NO_RETURN(Role.PRIMARY, Failpoint.BEFORE_POINT_OF_NO_RETURN),
    AFTER_POINT_OF_NO_RETURN(Role.PRIMARY, Failpoint.AFTER_POINT_OF_NO_RETURN),

    /** Held by a server that has received SIGTERM and does not exit, instead of by a failpoint. */
    DURING_SERVER_STOP(Role.PRIMARY, null),
    BEFORE_SEAL(Role.PRIMARY, Failpoint.BEFORE_SEAL),
    AFTER_SEAL(Role.PRIMARY, Failpoint.AFTER_SEAL),
    BEFORE_RESULT_RECORD(Role.CONTROLLER, Failpoint.BEFORE_RESULT_RECORD),
    AFTER_RESULT_RECORD(Role.CONTROLLER, Failpoint.AFTER_RESULT_RECORD),
    BEFORE_STAGING(Role.PRIMARY, Failpoint.BEFORE_STAGING),
    AFTER_STAGING(Role.PRIMARY, Failpoint.AFTER_STAGING),
    BEFORE_DELTA_COMMIT(Role.PRIMARY, Failpoint.BEFORE_DELTA_COMMIT),
    AFTER_DELTA_COMMIT(Role.PRIMARY, Failpoint.AFTER_DELTA_COMMIT);

    /** The node that takes a step. */
    enum Role {
        CONTROLLER,
        PRIMARY
    }

    /** The group must be the first of its job. */
    record Target(String groupName, String requestId) {}

    private final Role role;
    private final @Nullable Failpoint failpoint;

    ResyncStep(Role role, @Nullable Failpoint failpoint) {
        this.role = role;
        this.failpoint = failpoint;
    }

    Role getRole() {
        return role;
    }

    boolean isBefore(ResyncStep other) {
        return compareTo(other) < 0;
    }

    /**
     * Holds the step on {@code controller} or, because the primary can move, on whichever node of north takes it as
     * primary. Returns null for the step that has no failpoint.
     */
    @Nullable
    FailpointHold holdStep(Scenario scenario, String controller, Target target) throws IOException {
        if (failpoint == null) {
            return null;
        }
        List<String> nodeNames = role == Role.CONTROLLER ? List.of(controller) : scenario.listNodeNames(NORTH);
        return new FailpointHold(scenario.getLocalCluster(), nodeNames, failpoint, getSubject(target), 0);
    }

    private String getSubject(Target target) {
        if (role == Role.PRIMARY) {
            return Names.deriveGroupId(target.groupName()).toString();
        }
        return isBefore(BEFORE_DISPATCH_RECORD) ? target.requestId() : target.groupName();
    }
}
