package dev.custody.control.ensemble;

import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog.PlayBackListener;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * Detects transactions that are missing from a replay. ZooKeeper takes a zeroed or truncated record for the end of its
 * file, continues with the next file, and would report the newest zxid for an incomplete database.
 */
final class ReplayVerifier implements PlayBackListener {
    private final DataTree tree;
    private long previousZxid;

    /** {@code tree} holds the snapshot on which the replay starts. */
    ReplayVerifier(DataTree tree) {
        this.tree = tree;
        previousZxid = tree.lastProcessedZxid;
    }

    /** An epoch's zxids are consecutive. Only the digest of the next epoch's first one shows that its end is missing. */
    @Override
    public void onTxnLoaded(TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
        long zxid = header.getZxid();
        boolean startsEpoch = ZxidUtils.getEpochFromZxid(zxid) > ZxidUtils.getEpochFromZxid(previousZxid);
        boolean hasGap = startsEpoch
                ? ZxidUtils.getCounterFromZxid(zxid) > 1 || !matchesDigest(zxid, digest)
                : zxid > previousZxid + 1;
        if (hasGap) {
            throw new IllegalStateException(
                    "transactions are missing between zxid=0x%x and zxid=0x%x".formatted(previousZxid, zxid));
        }
        previousZxid = Math.max(previousZxid, zxid);
    }

    /** A snapshot also holds some of the transactions that ran while it was written, so no digest matches up to their end. */
    private boolean matchesDigest(long zxid, @Nullable TxnDigest digest) {
        DataTree.ZxidDigest snapshotEnd = tree.getDigestFromLoadedSnapshot();
        return digest == null
                || (snapshotEnd != null && zxid <= snapshotEnd.getZxid())
                || digest.getTreeDigest() == tree.getTreeDigest();
    }
}
