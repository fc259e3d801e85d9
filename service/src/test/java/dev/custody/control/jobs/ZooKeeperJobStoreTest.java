package dev.custody.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.control.ChangeScope;
import dev.custody.control.ZooKeeperChangeRequestCounter;
import dev.custody.control.jobs.JobStore.AppendResult;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryOneTime;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperJobStoreTest {
    private ZooKeeperServer server;
    private ServerCnxnFactory connections;
    private CuratorFramework curator;
    private JobStore store;
    private JobPruner pruner;
    private final AtomicLong monotonicNanos = new AtomicLong();

    @BeforeEach
    void startZooKeeper(@TempDir Path directory) throws Exception {
        server = new ZooKeeperServer(directory.toFile(), directory.toFile(), 2_000);
        connections = ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
        connections.startup(server);
        curator = CuratorFrameworkFactory.newClient("127.0.0.1:" + connections.getLocalPort(), new RetryOneTime(10));
        curator.start();
        store = new ZooKeeperJobStore(curator);
        pruner = new JobPruner(curator, store, monotonicNanos::get, 1);
        pruner.startControlling();
    }

    @AfterEach
    void stopZooKeeper() throws IOException {
        curator.close();
        connections.shutdown();
        server.getTxnLogFactory().close();
    }

    @Test
    void storesDefinitionThatExceedsOneZnode() throws IOException {
        JobDefinition definition = createDefinition("large", 40_000);
        assertThat(JobCodec.encode(definition).length).isGreaterThan(1 << 20);

        store.createJob(definition);

        assertThat(new ZooKeeperJobStore(curator).findJob("large").definition()).isEqualTo(definition);
    }

    /** A deposed leader answers a sync, but cannot commit a transaction. */
    @Test
    void confirmsJobListWithQuorum() {
        store.createJob(createDefinition("first", 1));
        long startZxid = server.getZxid();

        assertThat(store.listNewestJobs(10)).containsExactly("first");

        assertThat(server.getZxid()).isGreaterThan(startZxid);
    }

    @Test
    void keepsFirstDefinitionAndListsNewestFirst() {
        List.of("b", "a:1", "c").forEach(requestId -> store.createJob(createDefinition(requestId, 1)));
        store.createJob(createDefinition("b", 2));
        store.createJob(createDefinition("d", 1));

        assertThat(store.findJob("b").groups()).hasSize(1);
        assertThat(store.findJob("e")).isNull();
        assertThat(store.listNewestJobs(10)).containsExactly("d", "c", "a:1", "b");
        assertThat(store.listNewestJobs(2)).containsExactly("d", "c");
    }

    @Test
    void appendsOnlyToCurrentLogInCurrentGeneration() {
        store.createJob(createDefinition("job", 1));
        Job initial = store.findJob("job");
        int oldGeneration = store.claimGeneration();
        int generation = store.claimGeneration();

        assertThat(store.appendEvent(initial, createInterruption(oldGeneration)))
                .isEqualTo(AppendResult.FENCED);
        assertThat(store.appendEvent(initial, createInterruption(generation))).isEqualTo(AppendResult.APPENDED);
        assertThat(store.appendEvent(initial, new JobEvent.Cancel(true))).isEqualTo(AppendResult.CONFLICT);
        assertThat(store.findJob("job"))
                .isEqualTo(initial.applyEvent(createInterruption(generation)))
                .isEqualTo(new ZooKeeperJobStore(curator).findJob("job"));
    }

    @Test
    void listsJobExactlyWhileItIsUnfinished() {
        store.createJob(createDefinition("job", 1));
        assertThat(store.listUnfinishedJobs()).containsExactly("job");
        store.appendEvent(store.findJob("job"), createInterruption(store.claimGeneration()));
        assertThat(store.listUnfinishedJobs()).isEmpty();
        store.appendEvent(store.findJob("job"), new JobEvent.Retry(2));
        assertThat(store.listUnfinishedJobs()).containsExactly("job");
        store.appendEvent(store.findJob("job"), new JobEvent.Cancel(true));
        assertThat(store.listUnfinishedJobs()).isEmpty();
        assertThat(store.findJob("job").groups().getFirst().getOutcome()).isEqualTo(Outcome.CANCELLED);
    }

    @Test
    void discardsCachedEventsAfterRollback() throws Exception {
        store.createJob(createDefinition("job", 1));
        Job initial = store.findJob("job");
        JobEvent interruption = createInterruption(store.claimGeneration());
        store.appendEvent(initial, interruption);
        assertThat(store.findJob("job")).isEqualTo(initial.applyEvent(interruption));

        curator.delete().forPath("/jobs/records/job/0");
        curator.create().forPath("/jobs/records/job/0", JobCodec.encode(new JobEvent.Cancel(true)));

        assertThat(store.findJob("job")).isEqualTo(initial.applyEvent(new JobEvent.Cancel(true)));
    }

    @Test
    void tellsListenerOfNewJob() throws InterruptedException {
        Semaphore changes = new Semaphore(0);
        store.setChangeListener(changes::release);
        assertThat(store.listUnfinishedJobs()).isEmpty();

        store.createJob(createDefinition("job", 1));

        assertThat(changes.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void prunesOnlyOldFinishedJobsBeyondTheRetainedCount() throws Exception {
        store.createJob(createDefinition("large", 40_000));
        List.of("unfinished", "c", "d").forEach(requestId -> store.createJob(createDefinition(requestId, 1)));
        List.of("large", "c", "d").forEach(this::cancelJob);

        pruneJobs(JobPruner.MIN_RETENTION);
        assertThat(store.listNewestJobs(10)).hasSize(4);
        pruneJobs(JobPruner.MIN_RETENTION.plusSeconds(1));
        assertThat(store.listNewestJobs(10)).containsExactly("d", "c", "unfinished");
        cancelJob("unfinished");
        store.createJob(createDefinition("e", 1));
        pruneJobs(JobPruner.MIN_RETENTION.plusSeconds(1));

        assertThat(store.listNewestJobs(10)).containsExactly("e");
        assertThat(curator.getChildren().forPath(JobZnodes.RECORDS_PATH)).containsExactly("e");
        assertThat(curator.getChildren().forPath(JobZnodes.PARTS_PATH)).isEmpty();
    }

    @Test
    void keepsRecentJobAcrossForwardClockStep() {
        // By the wall clock, every job of this class was submitted in 1970.
        List.of("old", "finished").forEach(requestId -> {
            pruner.runRound();
            monotonicNanos.addAndGet(JobPruner.MIN_RETENTION.toNanos());
            store.createJob(createDefinition(requestId, 1));
            cancelJob(requestId);
        });
        store.createJob(createDefinition("newest", 1));

        pruneJobs(Duration.ofSeconds(1));

        assertThat(store.listNewestJobs(10)).containsExactly("newest", "finished");
    }

    @Test
    void prunedRequestCannotActAgain() {
        JobDefinition definition = createDefinition("old", 1);
        store.createJob(definition);
        store.appendEvent(store.findJob("old"), createInterruption(store.claimGeneration()));
        Job staleJob = store.findJob("old");
        store.createJob(createDefinition("new", 1));

        pruneJobs(JobPruner.MIN_RETENTION.plusSeconds(1));

        assertThat(store.appendEvent(staleJob, new JobEvent.Retry(2))).isNotEqualTo(AppendResult.APPENDED);
        assertThatThrownBy(
                        () -> new JobSubmitter(store).submitJob("old", definition.parameters(), null, () -> definition))
                .isInstanceOf(RequestIdConflictException.class)
                .hasMessageContaining("deleted");
        assertThat(store.findJob("old")).isNull();
        assertThat(store.listUnfinishedJobs()).containsExactly("new");
    }

    private void cancelJob(String requestId) {
        store.appendEvent(store.findJob(requestId), new JobEvent.Cancel(true));
    }

    /** Runs a round before and after {@code elapsedTime}. */
    private void pruneJobs(Duration elapsedTime) {
        pruner.runRound();
        monotonicNanos.addAndGet(elapsedTime.toNanos());
        pruner.runRound();
    }

    private static JobEvent createInterruption(int generation) {
        CommandResult result = new CommandResult(Outcome.INTERRUPTED, null, "aborted", 3, new UUID(1, 2), null);
        return new JobEvent.Progress(
                generation, List.of(new JobEvent.Dispatch(0, 7)), List.of(new JobEvent.Completion(0, result, false)));
    }

    private static JobDefinition createDefinition(String requestId, int groupCount) {
        Random random = new Random(1);
        List<JobDefinition.Group> groups = Stream.generate(() -> {
                    byte[] name = new byte[31];
                    random.nextBytes(name);
                    return new JobDefinition.Group(HexFormat.of().formatHex(name), 3L, 0);
                })
                .limit(groupCount)
                .toList();
        return new JobDefinition(requestId, JobSimulation.PARAMETERS, "operator", 5, groups);
    }

    @Test
    void delayedCancelSparesLaterAttempt() {
        store.createJob(createDefinition("job", 1));
        Job firstAttempt = store.findJob("job");
        store.appendEvent(firstAttempt, createInterruption(store.claimGeneration()));
        store.appendEvent(store.findJob("job"), new JobEvent.Retry(2));

        new JobSubmitter(store).cancelJob(firstAttempt);

        assertThat(store.findJob("job").groups().getFirst().getOutcome()).isEqualTo(Outcome.QUEUED);
    }

    @Test
    void replaysRetryAfterCancelOfEarlierRelease() throws IOException {
        store.createJob(createDefinition("job", 1));
        store.appendEvent(store.findJob("job"), createInterruption(store.claimGeneration()));
        byte[] storedCancel = JobCodec.encode(List.of("Cancel", Map.of()));
        store.appendEvent(store.findJob("job"), JobCodec.decode(storedCancel, JobEvent.class));
        store.appendEvent(store.findJob("job"), new JobEvent.Retry(2));

        assertThat(store.findJob("job").groups().getFirst().getOutcome()).isEqualTo(Outcome.QUEUED);
    }

    @Test
    void delayedPriorityDoesNotReplaceLaterOne() {
        store.createJob(createDefinition("job", 1));
        Job initial = store.findJob("job");
        JobSubmitter submitter = new JobSubmitter(store);
        submitter.setPriority(initial, new JobEvent.SetPriority(2, null));

        assertThatThrownBy(() -> submitter.setPriority(initial, new JobEvent.SetPriority(1, null)))
                .hasMessageContaining("meanwhile");
        assertThat(store.findJob("job").priorities().jobPriority()).isEqualTo(2);
    }

    @Test
    void neitherCreatesNorRetriesJobAfterLaterChangeHasBegun() throws Exception {
        store.createJob(createDefinition("job", 1));
        store.appendEvent(store.findJob("job"), createInterruption(store.claimGeneration()));
        var counter = new ZooKeeperChangeRequestCounter(curator);
        int count = counter.readTable().getCount();
        counter.tryStoreTable(counter.readTable().recordChange(ChangeScope.REGION));

        for (String requestId : List.of("job", "large")) {
            // The second check of the request throws, as that of a superseded one does.
            Iterator<Integer> counts = List.of(count).iterator();
            assertThatThrownBy(() -> new JobSubmitter(store, _ -> counts.next())
                            .submitJob(
                                    requestId, JobSimulation.PARAMETERS, 2, () -> createDefinition(requestId, 40_000)))
                    .isInstanceOf(NoSuchElementException.class);
        }

        assertThat(store.listUnfinishedJobs()).isEmpty();
        assertThat(curator.getChildren().forPath(JobZnodes.PARTS_PATH)).isEmpty();
    }
}
