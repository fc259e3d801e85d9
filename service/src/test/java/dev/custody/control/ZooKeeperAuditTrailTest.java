package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.AuditEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ZooKeeperAuditTrailTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long RETAINED_BYTES = 150 << 10;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Worker worker = new Worker("audit", failures::add);
    private TestRegion region;
    private CuratorFramework curator;
    private AuditTrail trail;

    @BeforeEach
    void startTrail(@TempDir Path directory) throws IOException, InterruptedException {
        region = new TestRegion(directory);
        curator = region.startNode("n1").getCurator();
        trail = ZooKeeperAuditTrail.start(curator, worker, RETAINED_BYTES);
    }

    @AfterEach
    void stopRegion() throws IOException {
        worker.close();
        region.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void storesALargeJobInFewWritesAndPagesThroughIt() {
        List<AuditEvent> events = createEvents(10_800);
        var durableCount = new AtomicInteger();
        // Holding the worker makes all submissions part of one flush.
        var submitted = new CompletableFuture<Void>();
        worker.execute(submitted::join);
        events.forEach(event -> trail.submitEvents(List.of(event), durableCount::incrementAndGet));
        submitted.complete(null);
        await().atMost(TIMEOUT).until(() -> durableCount.get() == events.size());

        assertThat(new AuditSegments(curator).listNewestFirst()).hasSizeBetween(11, 12);
        assertThat(listAllEvents(_ -> true, 777)).isEqualTo(events.reversed());
        assertThat(listAllEvents(events.getFirst()::equals, 1)).containsExactly(events.getFirst());
    }

    @Test
    void storesABatchWhoseDetailsExceedTheLimitOfAZnode() {
        var random = new Random(1);
        List<AuditEvent> events = createEvents(100).stream()
                .map(event -> new AuditEvent(
                        event.id(),
                        0,
                        "ann",
                        "change_spec",
                        "request",
                        "orders",
                        AuditEvent.DONE,
                        new String(random.ints(30_000, ' ', '~').toArray(), 0, 30_000)))
                .toList();
        var stored = new CompletableFuture<Void>();

        trail.submitEvents(events, () -> stored.complete(null));

        assertThat(stored).succeedsWithin(TIMEOUT);
    }

    /** A deposed leader answers a sync, but cannot commit a transaction. */
    @Test
    void confirmsEventListWithQuorum() throws Exception {
        int queryCount = 50;
        long startZxid = curator.setData().forPath("/").getMzxid();

        for (int index = 0; index < queryCount; index++) {
            assertThat(listAllEvents(_ -> true, 10)).isEmpty();
        }

        assertThat(curator.setData().forPath("/").getMzxid()).isGreaterThan(startZxid + queryCount);
    }

    @Test
    void recordsOutcomeAfterAnOutage() throws IOException {
        AuditEvent event = createEvents(1).getFirst();
        Consumer<String> recordOutcome = trail.recordEvent(event);
        region.stopStore();

        recordOutcome.accept("refused");
        region.startStore();

        await().atMost(TIMEOUT)
                .ignoreException(RegionException.class)
                .untilAsserted(
                        () -> assertThat(listAllEvents(_ -> true, 10)).containsExactly(event.withOutcome("refused")));
    }

    @Test
    void keepsSubmittedEventsThroughAnOutage() throws IOException {
        List<AuditEvent> events = createEvents(1);
        var durable = new CompletableFuture<Void>();
        region.stopStore();
        trail.submitEvents(events, () -> durable.complete(null));
        await().during(Duration.ofSeconds(1)).until(() -> !durable.isDone());

        region.startStore();

        await().atMost(TIMEOUT).until(durable::isDone);
        assertThat(listAllEvents(_ -> true, 10)).isEqualTo(events);
    }

    @Test
    void listsARepeatedEventOnceWithItsLatestOutcome() {
        AuditEvent event = createEvents(1).getFirst().withOutcome(AuditEvent.STARTED);
        trail.recordEvent(event);
        trail.recordEvent(event).accept("refused");

        assertThat(listAllEvents(_ -> true, 10)).containsExactly(event.withOutcome("refused"));
    }

    @Test
    void deletesOnlyTheOldestEventsBeyondItsSize() {
        List<AuditEvent> events = createEvents(193);
        events.forEach(trail::recordEvent);

        await().atMost(TIMEOUT)
                .until(() -> new AuditSegments(curator)
                                .listNewestFirst().stream()
                                        .mapToLong(AuditSegments.Segment::costBytes)
                                        .sum()
                        <= RETAINED_BYTES);
        List<AuditEvent> retained = listAllEvents(_ -> true, 1000);
        assertThat(retained).hasSizeGreaterThan(100).isEqualTo(events.reversed().subList(0, retained.size()));
    }

    @Test
    void deletesOnlyTheEventsOfTheActorThatFillsTheTrail() {
        long nowMillis = System.currentTimeMillis();
        var deletion = new AuditEvent("d", nowMillis, "alice", "delete_group", "r", "payroll", "done", "");
        List<AuditEvent> flood = IntStream.range(0, 256)
                .mapToObj(
                        index -> new AuditEvent("f" + index, nowMillis, "team", "change_spec", "r", "web", "done", ""))
                .toList();
        var stored = new CompletableFuture<Void>();
        trail.submitEvents(List.of(flood.getFirst(), deletion), () -> stored.complete(null));
        assertThat(stored).succeedsWithin(TIMEOUT);

        flood.stream().skip(1).forEach(trail::recordEvent);

        await().atMost(TIMEOUT).until(() -> !listAllEvents(_ -> true, 1000).contains(flood.get(1)));
        assertThat(listAllEvents(_ -> true, 1000)).contains(deletion, flood.getLast());
    }

    /** Alice's events take two thirds of the trail. */
    @Test
    @ExpectedToFail(value = "the largest actor yields space to the flood", withExceptions = AssertionError.class)
    void keepsTheEventsOfALargeActorThroughAFlood() {
        long nowMillis = System.currentTimeMillis();
        List<AuditEvent> events = IntStream.range(0, 257)
                .mapToObj(index -> new AuditEvent(
                        "e" + index, nowMillis, index < 100 ? "alice" : "team", "change_spec", "r", "web", "done", ""))
                .toList();

        events.forEach(trail::recordEvent);
        var pruned = new CompletableFuture<Void>();
        worker.execute(() -> pruned.complete(null));
        pruned.join();

        assertThat(listAllEvents(_ -> true, 1000)).containsAll(events.subList(0, 100));
    }

    @Test
    @ExpectedToFail(value = "only the failed node could store the outcome", withExceptions = AssertionError.class)
    void endsTheEventOfARequestWhoseNodeHasFailed() throws InterruptedException {
        ZooKeeperRegion failingNode = region.startNodeIn(region.getEnsemble(), "n2");
        try (failingNode;
                var failingWorker = new Worker("audit-n2", failures::add)) {
            var _ = ZooKeeperAuditTrail.start(failingNode.getCurator(), failingWorker)
                    .recordEvent(createEvents(1).getFirst().withOutcome(AuditEvent.STARTED));
        }

        region.startNode("n2");

        assertThat(listAllEvents(_ -> true, 10))
                .extracting(AuditEvent::outcome)
                .singleElement()
                .isNotEqualTo(AuditEvent.STARTED);
    }

    @Test
    void keepsTheOrderOfAGroupsEventsFromSeveralActors() {
        List<AuditEvent> events = Stream.of("bob", "alice", "bob")
                .map(actor ->
                        new AuditEvent(UUID.randomUUID().toString(), 1, actor, "takeover", "r", "orders", "done", ""))
                .toList();

        assertThat(AuditRetention.splitByActor(events))
                .containsExactlyElementsOf(events.stream().map(List::of).toList());
    }

    private List<AuditEvent> listAllEvents(Predicate<AuditEvent> filter, int pageSize) {
        List<AuditEvent> events = new ArrayList<>();
        for (Long cursor = Long.MAX_VALUE; cursor != null; ) {
            AuditTrail.Page page = trail.listEvents(filter, cursor, pageSize);
            assertThat(page.events()).hasSizeLessThanOrEqualTo(pageSize);
            events.addAll(page.events());
            cursor = page.nextCursor();
        }
        return events;
    }

    private static List<AuditEvent> createEvents(int eventCount) {
        return IntStream.range(0, eventCount)
                .mapToObj(index ->
                        new AuditEvent("e" + index, 1000, "alice", "stand_down", "r1", "g" + index, "done", ""))
                .toList();
    }
}
