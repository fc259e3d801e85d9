package dev.custody.control.jobs;

import dev.custody.model.Digests;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * The request IDs of deleted jobs, as 8-byte digests in 256 znodes, which hold over 30 million. A collision can only
 * refuse a new ID.
 */
record ExpiredRequestIds(CuratorFramework curator) {
    boolean containsId(String requestId) throws Exception {
        long expectedDigest = computeDigest(requestId);
        try {
            LongBuffer digests = ByteBuffer.wrap(curator.getData().forPath(getBucketPath(expectedDigest)))
                    .asLongBuffer();
            while (digests.hasRemaining()) {
                if (digests.get() == expectedDigest) {
                    return true;
                }
            }
            return false;
        } catch (KeeperException.NoNodeException _) {
            return false;
        }
    }

    /** Returns an operation that adds {@code requestId}, and fails if its bucket has changed since this call. */
    CuratorOp prepareAddition(String requestId) throws Exception {
        long digest = computeDigest(requestId);
        String path = getBucketPath(digest);
        if (curator.checkExists().forPath(path) == null) {
            return curator.transactionOp().create().forPath(path, appendDigest(JobZnodes.NO_DATA, digest));
        }
        Stat stat = new Stat();
        byte[] digests = curator.getData().storingStatIn(stat).forPath(path);
        return curator.transactionOp()
                .setData()
                .withVersion(stat.getVersion())
                .forPath(path, appendDigest(digests, digest));
    }

    private static byte[] appendDigest(byte[] digests, long digest) {
        return ByteBuffer.allocate(digests.length + Long.BYTES)
                .put(digests)
                .putLong(digest)
                .array();
    }

    private static long computeDigest(String requestId) {
        return ByteBuffer.wrap(Digests.computeSha256(requestId)).getLong();
    }

    private static String getBucketPath(long digest) {
        return JobZnodes.EXPIRED_PATH + "/" + (digest & 0xff);
    }
}
