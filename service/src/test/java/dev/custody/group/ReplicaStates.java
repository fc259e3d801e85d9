package dev.custody.group;

import dev.custody.group.state.GroupState;
import dev.custody.replication.ReplicaManager;
import java.util.Optional;
import java.util.UUID;

/** Gives the simulator's checks the committed state of a replica, without a request that would change the schedule. */
public final class ReplicaStates {
    private ReplicaStates() {}

    public static Optional<GroupState> findState(ReplicaManager manager, UUID groupId) {
        return manager.findStateMachine(groupId) instanceof GroupReplica replica
                ? Optional.of(replica.getState())
                : Optional.empty();
    }
}
