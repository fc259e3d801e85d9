package dev.custody.control;

import org.apache.curator.framework.CuratorFramework;

/**
 * Makes a session's next reads linearizable. ZooKeeper's {@code sync} asks only the leader, which answers for up to
 * {@code syncLimit} after it has been deposed. A transaction needs a quorum, and costs a log write on each member.
 */
public final class QuorumBarrier {
    private QuorumBarrier() {}

    /** Blocks until the session's server has applied every write that was committed before this call. */
    public static void awaitCommittedWrites(CuratorFramework curator) {
        StoreClient.callStore(() -> curator.transaction()
                .forOperations(curator.transactionOp().check().forPath("/")));
    }
}
