package dev.custody.control;

import dev.custody.model.Outcome;
import dev.custody.model.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator's changes to a region's nodes, and the ways out of a stall. Methods block, are safe to repeat, and throw
 * {@link RegionException}. With {@code dryRun} they refuse and report as they otherwise would, and change nothing.
 */
public interface Maintenance {
    /** {@code replicaCount} counts the groups that the node holds or is assigned. */
    record NodeChange(String node, boolean draining, int replicaCount, String message) {}

    /** {@code outcome} is done, refused, or running until the group accepts writes, and {@code message} says what could be lost. */
    record GroupRecoveryResult(String group, Outcome outcome, boolean risksDataLoss, String message) {}

    /** {@code lostMembers} are the ZooKeeper members that do not answer, and {@code message} says what could be lost. */
    record RegionRecoveryResult(List<String> lostMembers, String message) {}

    /**
     * What waits for an operator after the catalog went back.
     *
     * @param unlistedCopies by node, the groups that it stores although they have no placement
     * @param awaitsNodeList whether the groups wait until a {@code region recover} confirms the list of nodes
     */
    record RecoveryStatus(Map<String, List<String>> unlistedCopies, boolean awaitsNodeList) {}

    /** It reads only the caches. */
    RecoveryStatus getRecoveryStatus();

    /** Returns whether the group has no placement, although a node stores a copy. */
    boolean isUnlistedGroup(String groupName);

    /** Returns a view whose writes are each conditional on the {@link ChangeRequestCounter} that {@code checkChange} returns, unless that is null. */
    Maintenance restrictToChange(Supplier<@Nullable Integer> checkChange);

    /** Starts or ends the moving of a node's replicas to other nodes. */
    NodeChange setDraining(String nodeName, boolean draining, boolean dryRun);

    /** Suspends the repair delay of a node for {@code duration} from now. Zero ends its maintenance. */
    NodeChange setMaintenance(String nodeName, Duration duration, boolean dryRun);

    /** Returns a number that every {@link #stopRegion} changes. */
    long readStopOrderVersion();

    /** Makes every running node exit, without a change of any in-sync set. */
    void stopRegion();

    /**
     * Forgets a stopped node, whose replicas are then replaced at once. Its data directory is not touched.
     *
     * @param force removes a ZooKeeper member even if one more failure would then end the quorum, and a node with kept copies
     */
    NodeChange removeNode(String nodeName, boolean force, boolean dryRun);

    /**
     * Returns the running nodes that stall the unavailable groups of {@code placements}: those that do not answer, as with a hung
     * disk, or else the members without a complete copy. It takes at most about a second.
     */
    List<String> listStallingNodes(List<Placement> placements);

    /** Returns the cause and the next step for each draining node whose remaining replicas have no running target with space. */
    Map<String, String> describeBlockedDrains();

    /**
     * Stops groups from waiting for {@code lostNodes}. The result omits the groups that wait for none of them.
     * An unlisted group gets a new placement, which continues from its newest copy.
     *
     * @param confirmedRisks unless null, restricts {@code acceptDataLoss} to these groups, each with this message
     */
    List<GroupRecoveryResult> recoverGroups(
            List<String> groupNames,
            Set<String> lostNodes,
            boolean acceptDataLoss,
            @Nullable Map<String, String> confirmedRisks,
            boolean dryRun);

    /**
     * Stops a recovered region without groups from waiting for {@code lostNodes} before it creates one. Returns false if it does not
     * wait, and refuses if another storage node is down too.
     */
    boolean allowGroupCreation(Set<String> lostNodes, boolean dryRun);

    /**
     * Lets ZooKeeper form a quorum from the members that answer. It needs no quorum, but this node must be a member.
     * With a quorum, it only confirms a list of nodes that the groups still wait for.
     *
     * @param requestId it is refused if this request has ordered an earlier recovery
     * @param statedNodes nodes of the region, which the recovered configuration may lack
     * @param lostMembers those of a dry run's result; it is refused if any other member has stopped answering since
     * @param confirmedRisk unless null, the message of that result; it is refused if the present one differs
     * @param recordAuditEvent runs once there is a quorum and before any group resumes, perhaps after this call and repeatedly
     */
    RegionRecoveryResult recoverRegion(
            String requestId,
            List<String> lostMembers,
            List<String> statedNodes,
            @Nullable String confirmedRisk,
            boolean dryRun,
            Runnable recordAuditEvent);
}
