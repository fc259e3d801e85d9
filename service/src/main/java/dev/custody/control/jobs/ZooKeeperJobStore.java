package dev.custody.control.jobs;

import static dev.custody.control.jobs.JobZnodes.GENERATION_PATH;
import static dev.custody.control.jobs.JobZnodes.INDEX_ENTRY_PREFIX;
import static dev.custody.control.jobs.JobZnodes.INDEX_PATH;
import static dev.custody.control.jobs.JobZnodes.NO_DATA;
import static dev.custody.control.jobs.JobZnodes.PARTS_PATH;
import static dev.custody.control.jobs.JobZnodes.UNFINISHED_PATH;
import static dev.custody.control.jobs.JobZnodes.getNextEventPath;
import static dev.custody.control.jobs.JobZnodes.getRecordPath;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.custody.control.QuorumBarrier;
import dev.custody.control.RegionException;
import dev.custody.control.ZooKeeperChangeRequestCounter;
import dev.custody.control.jobs.JobZnodes.DefinitionHeader;
import dev.custody.control.jobs.JobZnodes.IndexRange;
import dev.custody.runtime.Failpoint;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.curator.CuratorZookeeperClient;
import org.apache.curator.RetryLoop;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.curator.framework.api.transaction.TransactionOp;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Stores jobs in ZooKeeper, as {@link JobZnodes} describes. {@link JobPruner} deletes old ones. */
public final class ZooKeeperJobStore implements JobStore {
    private static final int MAX_PART_BYTES = 256 * 1024;
    private static final int MAX_CACHED_GROUP_COUNT = 200_000;

    /** {@code lastZxid} is the transaction that created {@code lastPath}, the last znode that {@code job} reflects. */
    private record CachedJob(Job job, String lastPath, long lastZxid) {}

    private final CuratorFramework curator;

    /** A cached job is a prefix of its log, so only the later events need reading. */
    private final Cache<String, CachedJob> cache = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_GROUP_COUNT)
            .weigher((String _, CachedJob cached) -> cached.job().groups().size())
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    private volatile Runnable changeListener = () -> {};

    /** One instance, because ZooKeeper keeps every distinct watcher until it fires. */
    private final Watcher unfinishedJobsWatcher = _ -> changeListener.run();

    private volatile boolean rootsCreated;

    public ZooKeeperJobStore(CuratorFramework curator) {
        this.curator = curator;
    }

    @Override
    public @Nullable Job findJob(String requestId) {
        return callZooKeeper(() -> {
                    syncWithLeader();
                    return readLiveJob(requestId);
                })
                .or(() -> callZooKeeper(() -> {
                    // A client concludes from a missing job that its request has not acted.
                    QuorumBarrier.awaitCommittedWrites(curator);
                    return readLiveJob(requestId);
                }))
                .orElse(null);
    }

    @Override
    public boolean hasExpired(String requestId) {
        return callZooKeeper(() -> new ExpiredRequestIds(curator).containsId(requestId));
    }

    @Override
    public void createJob(JobDefinition definition, @Nullable Integer changeCount) {
        Failpoint.BEFORE_JOB_RECORD.notifyHandler(definition.requestId());
        callZooKeeper(() -> {
            String requestId = definition.getKey();
            TransactionOp operation = curator.transactionOp();
            List<CuratorOp> operations = new ArrayList<>();
            DefinitionHeader header = writeDefinitionParts(definition);
            operations.add(operation.create().forPath(getRecordPath(requestId), JobCodec.encode(header)));
            operations.add(operation
                    .create()
                    .withMode(CreateMode.PERSISTENT_SEQUENTIAL)
                    .forPath(INDEX_ENTRY_PREFIX, requestId.getBytes(StandardCharsets.UTF_8)));
            if (!Job.createInitial(definition).isFinished()) {
                operations.add(operation.create().forPath(UNFINISHED_PATH + "/" + requestId, NO_DATA));
            }
            AppendResult result = commitTransaction(operations, changeCount);
            if (result == AppendResult.FENCED) {
                for (String partPath : header.partPaths()) {
                    curator.delete().quietly().forPath(partPath);
                }
            }
            return result;
        });
    }

    @Override
    public AppendResult appendEvent(Job job, JobEvent event, @Nullable Integer changeCount) {
        boolean settledAfterEvent = job.applyEvent(event).isIdle();
        JobFailpoints.notifyBeforeWrite(job, event);
        return callZooKeeper(() -> {
            TransactionOp operation = curator.transactionOp();
            List<CuratorOp> operations = new ArrayList<>();
            if (event instanceof JobEvent.Progress progress) {
                operations.add(
                        operation.check().withVersion(progress.generation()).forPath(GENERATION_PATH));
            }
            operations.add(
                    operation.check().withVersion(JobZnodes.LIVE_RECORD_VERSION).forPath(getRecordPath(job.getKey())));
            operations.add(operation.create().forPath(getNextEventPath(job), JobCodec.encode(event)));
            if (settledAfterEvent != job.isIdle()) {
                String markerPath = UNFINISHED_PATH + "/" + job.getKey();
                operations.add(
                        settledAfterEvent
                                ? operation.delete().forPath(markerPath)
                                : operation.create().forPath(markerPath, NO_DATA));
            }
            return commitTransaction(operations, changeCount);
        });
    }

    @Override
    public int claimGeneration() {
        return callZooKeeper(
                () -> curator.setData().forPath(GENERATION_PATH, NO_DATA).getVersion());
    }

    @Override
    public List<String> listUnfinishedJobs() {
        return callZooKeeper(
                () -> curator.getChildren().usingWatcher(unfinishedJobsWatcher).forPath(UNFINISHED_PATH));
    }

    @Override
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    @Override
    public List<String> listNewestJobs(int limit) {
        return callZooKeeper(() -> {
            QuorumBarrier.awaitCommittedWrites(curator);
            IndexRange range = IndexRange.deriveRange(curator.checkExists().forPath(INDEX_PATH));
            List<String> requestIds = new ArrayList<>();
            for (int offset = range.entryCount() - 1; offset >= 0 && requestIds.size() < limit; offset--) {
                byte[] requestId = findData(JobZnodes.getIndexEntryPath(range.firstNumber() + offset), new Stat());
                if (requestId != null) {
                    requestIds.add(new String(requestId, StandardCharsets.UTF_8));
                }
            }
            return requestIds;
        });
    }

    /** The check follows the read: once a deletion has begun, what was read may be a prefix of the log. */
    private Optional<Job> readLiveJob(String requestId) throws Exception {
        Optional<Job> job = readJob(requestId);
        Stat stat = job.isEmpty() ? null : curator.checkExists().forPath(getRecordPath(requestId));
        return stat != null && stat.getVersion() == JobZnodes.LIVE_RECORD_VERSION ? job : Optional.empty();
    }

    private Optional<Job> readJob(String requestId) throws Exception {
        CachedJob current = findValidCacheEntry(requestId);
        Stat stat = new Stat();
        if (current == null) {
            String path = getRecordPath(requestId);
            byte[] header = findData(path, stat);
            if (header == null) {
                return Optional.empty();
            }
            JobDefinition definition = readDefinition(JobCodec.decode(header, DefinitionHeader.class));
            current = new CachedJob(Job.createInitial(definition), path, stat.getCzxid());
        }
        while (true) {
            String path = getNextEventPath(current.job());
            byte[] event = findData(path, stat);
            if (event == null) {
                cache.put(requestId, current);
                return Optional.of(current.job());
            }
            JobEvent decoded = JobCodec.decode(event, JobEvent.class);
            JobFailpoints.notifyAfterRead(current.job(), decoded);
            current = new CachedJob(current.job().applyEvent(decoded), path, stat.getCzxid());
        }
    }

    /** Recovering a region without some of its ZooKeeper members can roll a log back. */
    private @Nullable CachedJob findValidCacheEntry(String requestId) throws Exception {
        CachedJob cached = cache.getIfPresent(requestId);
        if (cached == null) {
            return null;
        }
        Stat stat = curator.checkExists().forPath(cached.lastPath());
        return stat != null && stat.getCzxid() == cached.lastZxid() ? cached : null;
    }

    /** Writes the parts that do not fit into the header, and returns the header, whose creation commits the job. */
    private DefinitionHeader writeDefinitionParts(JobDefinition definition) throws Exception {
        byte[] bytes = JobCodec.encode(definition);
        List<String> partPaths = new ArrayList<>();
        for (int offset = MAX_PART_BYTES; offset < bytes.length; offset += MAX_PART_BYTES) {
            partPaths.add(curator.create()
                    .idempotent()
                    .forPath(PARTS_PATH + "/" + UUID.randomUUID(), copyPart(bytes, offset)));
        }
        return new DefinitionHeader(copyPart(bytes, 0), partPaths);
    }

    private JobDefinition readDefinition(DefinitionHeader header) throws Exception {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.writeBytes(header.firstPart());
        for (String partPath : header.partPaths()) {
            bytes.writeBytes(curator.getData().forPath(partPath));
        }
        return JobCodec.decode(bytes.toByteArray(), JobDefinition.class);
    }

    /** The count is checked last, so a transaction that is resent after it has committed is a conflict, and is not fenced. */
    private AppendResult commitTransaction(List<CuratorOp> operations, @Nullable Integer changeCount) throws Exception {
        if (changeCount != null) {
            operations.add(new ZooKeeperChangeRequestCounter(curator).createCheck(changeCount));
        }
        try {
            curator.transaction().forOperations(operations);
            return AppendResult.APPENDED;
        } catch (KeeperException.NodeExistsException | KeeperException.NoNodeException exception) {
            return AppendResult.CONFLICT;
        } catch (KeeperException.BadVersionException exception) {
            return AppendResult.FENCED;
        }
    }

    /** Makes the next read see what other nodes have written. Curator's own sync does not wait. */
    private void syncWithLeader() throws Exception {
        CuratorZookeeperClient client = curator.getZookeeperClient();
        RetryLoop.callWithRetry(client, () -> {
            client.getZooKeeper().sync("/");
            return true;
        });
    }

    private byte @Nullable [] findData(String path, Stat stat) throws Exception {
        try {
            return curator.getData().storingStatIn(stat).forPath(path);
        } catch (KeeperException.NoNodeException exception) {
            return null;
        }
    }

    private <T> T callZooKeeper(Callable<T> operation) {
        return translateFailure(() -> {
            createRoots();
            return operation.call();
        });
    }

    static <T> T translateFailure(Callable<T> operation) {
        try {
            return operation.call();
        } catch (Exception exception) {
            if (exception instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            throw new RegionException(
                    RegionException.Kind.UNAVAILABLE,
                    "the region's job store is unavailable (%s); check that a majority of its ZooKeeper members is running"
                            .formatted(exception.getMessage()),
                    exception);
        }
    }

    private void createRoots() throws Exception {
        if (rootsCreated) {
            return;
        }
        for (String path : JobZnodes.ROOT_PATHS) {
            try {
                curator.create().creatingParentsIfNeeded().forPath(path, NO_DATA);
            } catch (KeeperException.NodeExistsException _) {
                // Another node, or an earlier run, has created it.
            }
        }
        rootsCreated = true;
    }

    private static byte[] copyPart(byte[] bytes, int offset) {
        return Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + MAX_PART_BYTES));
    }
}
