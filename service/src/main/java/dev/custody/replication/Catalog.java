package dev.custody.replication;

import dev.custody.model.Placement;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's view of the placements in the region's configuration store. The view may lag, but a placement's version
 * never goes back. All calls and callbacks run on the shard's event loop.
 */
public interface Catalog {
    @Nullable
    Placement findPlacement(UUID groupId);

    Collection<Placement> listPlacements();

    /** {@code callback} receives true once the view holds every placement that was stored before this call, or false if the store is unreachable. */
    void synchronizeView(Consumer<Boolean> callback);

    /** Returns whether this node has a connection to the store, without which it neither changes nor sees a placement. */
    boolean isConnected();

    /** Returns whether the group has a placement, in this shard or another. */
    boolean isPlaced(String groupName);

    /** The nodes that a new group would get now, and the placements of its shard. */
    record Prediction(List<String> replicas, List<Placement> shardPlacements) {}

    /** Plans a group of this shard or another, and stores nothing. {@code callback} receives empty lists if the plan fails. */
    void predictPlacement(String groupName, Consumer<Prediction> callback);

    /** Returns the highest feature level that all nodes of this region support. */
    int getFeatureLevel();

    /** Lists the region's registered storage nodes, running or not. */
    Collection<String> listStorageNodes();

    /** Returns whether {@link #listStorageNodes} is complete, which after a region recovery only the operator can tell. */
    boolean isNodeListConfirmed(long generation);

    /** Lists the running nodes that report a failing disk, in the order of their reports. Only the first is excluded. */
    List<String> listFailingNodes();

    /** Publishes this shard's finding. The node is listed while any of its shards reports true. */
    void reportFailingDisk(boolean isFailing);

    /** Calls {@code listener} with every placement of this shard, and then with each newer version seen. */
    void addListener(Consumer<Placement> listener);

    /**
     * Stores {@code proposal} if the stored version equals {@code proposal.version()}. It retries through connection
     * loss until that version is known to be superseded, by this proposal or by another. The listeners then receive the
     * newer placement, which is how the caller learns the outcome.
     */
    void proposePlacement(Placement proposal);

    /** Asks the controller to place a group that the peer region has announced. Idempotent, with no reply. */
    void requestPlacement(String groupName);
}
