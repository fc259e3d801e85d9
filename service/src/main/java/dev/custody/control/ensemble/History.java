package dev.custody.control.ensemble;

import dev.custody.model.Wire;
import java.util.Comparator;
import java.util.List;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The end of a member's transaction log, ordered as in ZooKeeper's leader election.
 *
 * @param epoch ZooKeeper's {@code currentEpoch}, which is unrelated to custody epochs
 * @param zxid the last transaction logged; 0 for a newly initialized database, and -1 without a database
 * @param recoveryIds the database's {@link RecoveryIds}, which do not affect the order
 * @param nodeNames the nodes that the database has registered; empty from releases up to 0.4.0
 * @param recoveryRequests the {@link RecoveryIds#digestRequestId digests} of the requests that ordered its recoveries
 * @param truncated the member has lost transactions that it had synced, and so may have acknowledged
 */
public record History(
        @Wire(1) long epoch,
        @Wire(2) long zxid,
        @Wire(3) List<String> recoveryIds,
        @Wire(4) boolean truncated,
        @Wire(5) List<String> nodeNames,
        @Wire(6) List<String> recoveryRequests)
        implements Comparable<History> {
    public static final String NODES_PATH = "/nodes";

    static final History NONE = new History(-1, -1);
    static final History UNREACHABLE = new History(Long.MAX_VALUE, Long.MAX_VALUE);

    /**
     * A member that has lost its log keeps its epoch. A forced recovery may hear no second member of that epoch, so it
     * goes by the last transaction.
     */
    static final Comparator<History> RECOVERY_ORDER =
            Comparator.comparingLong(History::zxid).thenComparingLong(History::epoch);

    /** A forced recovery starts a new generation of epochs, so that it never reuses a zxid of an excluded member. */
    private static final int GENERATION_SHIFT = 16;

    private static final Comparator<History> ORDER =
            Comparator.comparingLong(History::epoch).thenComparingLong(History::zxid);

    public History(long epoch, long zxid) {
        this(epoch, zxid, List.of());
    }

    public History(long epoch, long zxid, List<String> recoveryIds) {
        this(epoch, zxid, recoveryIds, false, List.of(), List.of());
    }

    static History readHistory(long epoch, long zxid, DataTree tree) {
        return new History(
                epoch,
                zxid,
                RecoveryIds.readIds(tree),
                false,
                readChildNames(tree, NODES_PATH),
                readChildNames(tree, RecoveryIds.REQUESTS_PATH));
    }

    History withState(long newEpoch, boolean isTruncated) {
        return new History(newEpoch, zxid, recoveryIds, isTruncated, nodeNames, recoveryRequests);
    }

    private static List<String> readChildNames(DataTree tree, String path) {
        DataNode parent = tree.getNode(path);
        if (parent == null) {
            return List.of();
        }
        // ZooKeeper changes the children under this lock.
        synchronized (parent) {
            return parent.getChildren().stream().sorted().toList();
        }
    }

    /** Returns whether the member has data, and is not known to have lost any. */
    boolean isComplete() {
        return !isEmpty() && !truncated;
    }

    /** Returns whether this history has passed through every recovery that {@code other} has. */
    boolean includesRecoveriesOf(History other) {
        return recoveryIds.containsAll(other.recoveryIds);
    }

    public boolean isEmpty() {
        return zxid <= 0;
    }

    /** Returns the generation in which the transaction {@code zxid} was committed. */
    public static long extractGeneration(long zxid) {
        return ZxidUtils.getEpochFromZxid(zxid) >> GENERATION_SHIFT;
    }

    long getGeneration() {
        return Math.max(epoch, 0) >> GENERATION_SHIFT;
    }

    long getNextGenerationEpoch() {
        return (getGeneration() + 1) << GENERATION_SHIFT;
    }

    @Override
    public int compareTo(History other) {
        return ORDER.compare(this, other);
    }
}
