package dev.custody.control;

import dev.custody.model.Placement;
import dev.custody.model.RegionHosts;
import dev.custody.model.RegionPair;
import dev.custody.witness.RegionWitness;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.jspecify.annotations.Nullable;

/**
 * This node's access to its region's configuration store. All methods are thread-safe. Queries read a local cache, which
 * may lag; they never block and keep answering while ZooKeeper has no quorum.
 *
 * <p>Changes report a {@link RegionException} if they are refused or the store does not answer.
 */
public interface Region {
    String getName();

    /** Returns the random ID that the region received when its configuration store was first started. */
    UUID getId();

    /** Returns the registered nodes, sorted by name. */
    List<NodeStatus> listNodes();

    /** Lists the registered nodes with their drivers. Its cost is independent of the number of groups. */
    List<RegionHosts.Host> listHosts();

    Collection<NodeRegistration> listRegistrations();

    /** Blocks on the configuration store. */
    UsageHistory readUsageHistory();

    /** Returns the name of the node that is the controller, or null during an election. */
    @Nullable
    String findControllerName();

    /** Returns the placements of all groups, sorted by group name. */
    List<Placement> listPlacements();

    @Nullable
    Placement findPlacement(String groupName);

    /**
     * Blocks, and refuses if the region cannot start a new group: it is unpaired, has fewer than 3 storage nodes, or was recovered
     * and waits for a storage node. It places no group.
     */
    void checkGroupCreation();

    /**
     * Places those of the groups that have no placement yet, and completes once all are in the local cache. It is refused
     * until the region is paired and has 3 storage nodes.
     */
    CompletableFuture<Void> createGroups(Collection<String> groupNames);

    /** Returns what the peer region needs for {@link #pairWith}. */
    RegionIdentity getIdentity();

    /** Returns null until the region is paired. */
    @Nullable
    RegionPair findRegionPair();

    /** Returns the peer region with its last known nodes, or null until the region is paired. */
    @Nullable
    RegionIdentity findPeerIdentity();

    /**
     * Pairs this region with {@code peer}, and blocks until that is durable. Repeating it only refreshes the peer's link
     * addresses. It is refused for a peer with this region's name, and for another peer or parity than the stored one.
     * The write is conditional on the {@link ChangeRequestCounter} that {@code checkChange} returns, unless that is null.
     */
    RegionPair pairWith(RegionIdentity peer, boolean issuesOddEpochs, Supplier<@Nullable Integer> checkChange);

    /** Like {@link #pairWith}, but accepts another region that has the stored peer's name. The old one is then refused. */
    RegionPair replacePeer(RegionIdentity peer, boolean issuesOddEpochs, Supplier<@Nullable Integer> checkChange);

    /** Returns the region that the peer has adopted in place of this one, or null if none is known. */
    @Nullable
    UUID findReplacementId();

    /** Returns whether a node of the peer region answers on this node's link. */
    boolean isPeerReachable();

    RegionWitness getWitness();

    /** Applies {@code update} atomically, and blocks until that is durable. {@code checkChange} is as in {@link #pairWith}. */
    void updateWitness(UnaryOperator<RegionWitness> update, Supplier<@Nullable Integer> checkChange);

    /** Returns the started ZooKeeper client. Its operations fail after a few retries while there is no quorum. */
    CuratorFramework getCurator();

    /** Adds a listener, which is told at once if this node already is the controller. */
    void addControllerListener(ControllerListener listener);
}
