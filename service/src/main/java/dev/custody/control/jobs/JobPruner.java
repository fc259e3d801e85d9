package dev.custody.control.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.control.ControllerListener;
import dev.custody.control.RegionException;
import dev.custody.control.jobs.JobZnodes.DefinitionHeader;
import dev.custody.control.jobs.JobZnodes.IndexRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.TransactionOp;
import org.apache.zookeeper.data.Stat;

/**
 * Deletes old finished jobs, oldest first, while this node is the controller. One transaction expires a job, and the
 * next round resumes a deletion that is interrupted after it. The request ID stays in use for good.
 */
public final class JobPruner implements ControllerListener {
    public static final Duration ROUND_INTERVAL = Duration.ofMinutes(1);
    static final Duration MIN_RETENTION = Duration.ofDays(1);
    private static final int DEFAULT_RETAINED_JOB_COUNT = 1_000;

    private final CuratorFramework curator;
    private final JobStore store;
    private final LongSupplier monotonicNanos;
    private final int retainedJobCount;
    private volatile boolean controlling;

    /** Jobs' ages come from these, because a wall clock can be wrong. A new controller starts over, which only delays a deletion. */
    private final Deque<Observation> observations = new ArrayDeque<>();

    /** The jobs up to this transaction are known to be older than {@link #MIN_RETENTION}. */
    private long expiredZxid;

    /** Every job up to {@code zxid} existed at {@code timeNanos}. */
    private record Observation(long timeNanos, long zxid) {}

    public JobPruner(CuratorFramework curator, JobStore store) {
        this(curator, store, System::nanoTime, DEFAULT_RETAINED_JOB_COUNT);
    }

    JobPruner(CuratorFramework curator, JobStore store, LongSupplier monotonicNanos, int retainedJobCount) {
        this.curator = curator;
        this.store = store;
        this.monotonicNanos = monotonicNanos;
        this.retainedJobCount = retainedJobCount;
    }

    @Override
    public void startControlling() {
        controlling = true;
    }

    @Override
    public void stopControlling() {
        controlling = false;
    }

    /** Blocks on ZooKeeper. Throws {@link RegionException} if that does not answer, or a concurrent change wins. */
    public void runRound() {
        if (controlling) {
            updateExpiredZxid();
        }
        boolean hasDeleted = true;
        while (controlling && hasDeleted) {
            hasDeleted = ZooKeeperJobStore.translateFailure(this::tryDeleteOldestJob);
        }
    }

    private void updateExpiredZxid() {
        Stat indexStat = ZooKeeperJobStore.translateFailure(
                        () -> Optional.ofNullable(curator.checkExists().forPath(JobZnodes.INDEX_PATH)))
                .orElseGet(Stat::new);
        long nowNanos = monotonicNanos.getAsLong();
        observations.addLast(new Observation(nowNanos, indexStat.getPzxid()));
        while (nowNanos - observations.getFirst().timeNanos() > MIN_RETENTION.toNanos()) {
            expiredZxid = observations.removeFirst().zxid();
        }
    }

    private boolean tryDeleteOldestJob() throws Exception {
        Stat indexStat = curator.checkExists().forPath(JobZnodes.INDEX_PATH);
        if (indexStat == null || indexStat.getNumChildren() <= retainedJobCount) {
            return false;
        }
        String indexEntryPath =
                JobZnodes.getIndexEntryPath(IndexRange.deriveRange(indexStat).firstNumber());
        String requestId = new String(curator.getData().forPath(indexEntryPath), UTF_8);
        String recordPath = JobZnodes.getRecordPath(requestId);
        Stat recordStat = new Stat();
        byte[] header = curator.getData().storingStatIn(recordStat).forPath(recordPath);
        Job job = store.findJob(requestId);
        if (job != null) {
            if (!job.isIdle() || recordStat.getCzxid() > expiredZxid) {
                return false;
            }
            expireJob(job, header);
        }
        for (String eventName : curator.getChildren().forPath(recordPath)) {
            curator.delete().quietly().forPath(recordPath + "/" + eventName);
        }
        for (String partPath : JobCodec.decode(header, DefinitionHeader.class).partPaths()) {
            curator.delete().quietly().forPath(partPath);
        }
        TransactionOp operation = curator.transactionOp();
        curator.transaction()
                .forOperations(
                        operation.delete().forPath(recordPath),
                        operation.delete().forPath(indexEntryPath));
        return true;
    }

    /** Creating the next event fails if a retry has been appended since {@code job} was read. */
    private void expireJob(Job job, byte[] header) throws Exception {
        TransactionOp operation = curator.transactionOp();
        String eventPath = JobZnodes.getNextEventPath(job);
        curator.transaction()
                .forOperations(
                        operation.create().forPath(eventPath, JobZnodes.NO_DATA),
                        operation.delete().forPath(eventPath),
                        operation
                                .setData()
                                .withVersion(JobZnodes.LIVE_RECORD_VERSION)
                                .forPath(JobZnodes.getRecordPath(job.getKey()), header),
                        new ExpiredRequestIds(curator).prepareAddition(job.getKey()));
    }
}
