package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random operations on one shard, with process crashes and power losses at random points, recovery included. After
 * each restart, the logs of all groups together must equal their state after some operation since the last sync. Only a
 * group with an unsynced bulk entry may be at an earlier operation, and never before that entry or its own last sync.
 */
class StoreModelTest {
    private static final int STEP_COUNT = 400;
    private static final List<UUID> GROUP_IDS = List.of(new UUID(1, 0), new UUID(2, 0), new UUID(3, 0));

    /** Every entry that the group's history contains, discarded from its log or not. */
    private record ExpectedLog(List<LogEntry> entries, byte[] replicaState) {
        static final ExpectedLog EMPTY = new ExpectedLog(List.of(), new byte[0]);
    }

    private record Transfer(UUID targetId, List<LogEntry> entries, ReplicaExport source, ReplicaImport target) {}

    private final InMemoryVolume volume = new InMemoryVolume();

    /** The state after each logged operation, from the last one known to be durable. */
    private final List<Map<UUID, ExpectedLog>> states = new ArrayList<>(List.of(Map.of()));

    /** For each group with an unsynced bulk entry, the index in {@link #states} of the oldest state that it may recover. */
    private final Map<UUID, Integer> minStateIndexes = new TreeMap<>();

    private final Map<UUID, Integer> syncedStateIndexes = new TreeMap<>();
    private Scheduler scheduler;
    private RandomGenerator random;
    private RandomWorkload workload;
    private SimulatedEventLoop loop;
    private ShardStore store;
    private Transfer transfer;
    private long operationCount;
    private boolean hasFoldTargets;
    private boolean hasReadErrors;
    private long foldTargetId = Layers.EMPTY;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("custody.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("custody.seedCount", 60));
    }

    static LongStream listSomeSeeds() {
        return listSeeds().filter(seed -> seed % 5 == 0);
    }

    static LongStream listFewSeeds() {
        return listSeeds().filter(seed -> seed % 20 == 0);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesReferenceAcrossCrashes(long seed) {
        runOperations(seed, () -> runRandomOperation(workload.chooseFrom(GROUP_IDS)));
    }

    /** One group accumulates layers, and its fold target moves among all of them, so blocks are copied out both ways. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesReferenceWhileFoldingUnderBackups(long seed) {
        hasFoldTargets = true;
        UUID groupId = GROUP_IDS.getFirst();
        runOperations(seed, () -> {
            if (random.nextInt(3) == 0) {
                appendEntry(
                        groupId, workload.createEntry(getExpectedLog(groupId).entries()));
                commitEntries(openGroup(groupId));
                scheduler.runFor(Duration.ofMillis(random.nextInt(800)));
            } else {
                runRandomOperation(groupId);
            }
            if (random.nextInt(12) == 0) {
                List<LayerLink> links =
                        ((DiskGroupStore) openGroup(groupId)).getTree().listLinks();
                foldTargetId = (random.nextBoolean() ? links.getLast() : workload.chooseFrom(links)).layerId();
            }
        });
    }

    /** The log of scattered writes outgrows its target while the fold target lags, and reads miss the cache and run in batches. */
    @ParameterizedTest
    @MethodSource("listFewSeeds")
    void matchesReferenceWhileFoldingScatteredBlocksFromExtendedLog(long seed) {
        UUID groupId = GROUP_IDS.getFirst();
        volume.setCold(true);
        runOperations(seed, () -> {
            int choice = random.nextInt(40);
            if (choice == 0) {
                restartStore();
            } else if (choice == 1) {
                volume.failAfter(random.nextInt(200));
            } else if (choice == 2) {
                checkGroup(groupId);
            } else {
                appendEntry(
                        groupId,
                        workload.createMirroredEntry(getExpectedLog(groupId).entries()));
                commitEntries(openGroup(groupId));
                foldTargetId = ((DiskGroupStore) openGroup(groupId))
                        .getTree()
                        .listLinks()
                        .getFirst()
                        .layerId();
                scheduler.runFor(Duration.ofMillis(random.nextInt(100)));
            }
        });
    }

    /** Some files are unreadable while only rewrites and checkpoints run. */
    @ParameterizedTest
    @MethodSource("listSomeSeeds")
    void matchesReferenceAfterReadErrors(long seed) {
        hasReadErrors = true;
        hasFoldTargets = seed % 2 == 0;
        UUID groupId = GROUP_IDS.getFirst();
        runOperations(seed, () -> {
            if (random.nextInt(12) > 0) {
                runRandomOperation(groupId);
                return;
            }
            // The background reads of the last check end first.
            scheduler.runFor(Duration.ofSeconds(20));
            for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
                appendEntry(
                        groupId, workload.createEntry(getExpectedLog(groupId).entries()));
                commitEntries(openGroup(groupId));
            }
            List<LayerLink> links =
                    ((DiskGroupStore) openGroup(groupId)).getTree().listLinks();
            foldTargetId = workload.chooseFrom(links).layerId();
            long failingRemainder = random.nextInt(4);
            volume.setReadErrors(name -> FileKind.parseNumber(name) % 3 != failingRemainder
                    && (failingRemainder == 0 || !FileKind.INDEX.matchesName(name)));
            try {
                scheduler.runFor(Duration.ofMillis(random.nextInt(15_000)));
            } finally {
                volume.setReadErrors(_ -> false);
            }
        });
    }

    private void runOperations(long seed, Runnable operation) {
        scheduler = new Scheduler(seed);
        random = scheduler.getRandom().split();
        workload = hasFoldTargets ? RandomWorkload.createWithManyLayers(random) : new RandomWorkload(random);
        restartStore();
        for (int step = 0; step < STEP_COUNT; step++) {
            try {
                operation.run();
            } catch (InMemoryVolume.InjectedFailure _) {
                restartStore();
            }
        }
        volume.failAfter(Long.MAX_VALUE);
        GROUP_IDS.forEach(this::checkGroup);
        if (transfer != null) {
            abortTransfer();
        }
        GROUP_IDS.forEach(store::deleteGroup);
        scheduler.runFor(Duration.ofSeconds(20));
        assertThat(volume.listFiles())
                .containsExactly(Manifest.FILE_NAME, Manifest.COPY_FILE_NAME, ScrubPosition.FILE_NAME);
        assertThat(workload.getBackgroundCheckCount()).isPositive();
    }

    private void runRandomOperation(UUID groupId) {
        GroupStore group = openGroup(groupId);
        List<LogEntry> entries = getExpectedLog(groupId).entries();
        switch (random.nextInt(64)) {
            case 0 -> restartStore();
            case 1, 2 -> volume.failAfter(random.nextInt(60));
            case 3, 4 -> truncateLog(groupId, random.nextInt((int) group.getAppliedIndex(), entries.size() + 1));
            case 5 ->
                group.getLog()
                        .retainFrom(random.nextBoolean() ? GroupLog.NO_RETENTION : random.nextInt(entries.size() + 1));
            case 6, 7, 8, 9 -> checkGroup(groupId);
            case 10, 11, 12 -> scheduler.runFor(Duration.ofMillis(random.nextInt(4000)));
            case 13, 14, 15, 16, 17, 18 -> scheduler.runFor(Duration.ofMillis(random.nextInt(6)));
            case 19, 20, 21, 22, 23, 24, 25, 26, 27, 28 -> commitEntries(group);
            case 29, 30, 31, 32 -> advanceTransfer(groupId);
            case 33 -> deleteRarely(groupId);
            default -> appendEntry(groupId, workload.createEntry(entries));
        }
    }

    private void appendEntry(UUID groupId, LogEntry entry) {
        ExpectedLog log = getExpectedLog(groupId);
        if (entry.isBulk()) {
            minStateIndexes.putIfAbsent(groupId, states.size() - 1);
        }
        store.openGroup(groupId).getLog().append(entry);
        recordState(
                groupId,
                new ExpectedLog(
                        Stream.concat(log.entries().stream(), Stream.of(entry)).toList(), log.replicaState()));
        if (random.nextInt(4) == 0) {
            byte[] replicaState = encodeNumber(++operationCount);
            store.openGroup(groupId).getLog().saveReplicaState(replicaState);
            recordState(groupId, new ExpectedLog(getExpectedLog(groupId).entries(), replicaState));
        }
        int stateIndex = states.size() - 1;
        store.sync(groupId, () -> syncedStateIndexes.put(groupId, stateIndex));
    }

    private void truncateLog(UUID groupId, int index) {
        ExpectedLog log = getExpectedLog(groupId);
        store.openGroup(groupId).getLog().truncateAfter(index);
        recordState(groupId, new ExpectedLog(log.entries().subList(0, index), log.replicaState()));
    }

    private void deleteRarely(UUID groupId) {
        if (random.nextInt(4) == 0) {
            if (transfer != null && transfer.targetId().equals(groupId)) {
                abortTransfer();
            }
            store.deleteGroup(groupId);
            recordState(groupId, ExpectedLog.EMPTY);
        }
    }

    private void commitEntries(GroupStore group) {
        waitForCallback(store::sync);
        keepOnlyState(states.getLast());
        long lastIndex = group.getLog().getLastIndex();
        LayerCommand.applyEntries(group, random.nextInt(4) == 0 ? random.nextLong(lastIndex + 1) : lastIndex);
    }

    /** Copies one group over another, a few chunks at a time, while both keep running. */
    private void advanceTransfer(UUID groupId) {
        if (transfer == null) {
            UUID targetId = workload.chooseFrom(GROUP_IDS);
            scheduler.runUntil(
                    "the previous import ends",
                    openGroup(targetId).getStaging()::prepareImport,
                    Duration.ofSeconds(10));
            ReplicaExport source = openGroup(groupId).startExport(List.of());
            List<LogEntry> entries = getExpectedLog(groupId).entries().subList(0, (int)
                    source.getHeader().appliedIndex());
            transfer = new Transfer(
                    targetId,
                    entries,
                    source,
                    store.openGroup(targetId).getStaging().startImport(source.getHeader()));
            return;
        }
        for (int count = random.nextInt(10); count > 0; count--) {
            ReplicaChunk chunk = StoreFixture.readChunk(scheduler, transfer.source(), random.nextInt(1, 20));
            if (random.nextInt(50) == 0) {
                transfer.target().writeChunk(chunk, () -> {});
                abortTransfer();
                return;
            }
            waitForCallback(callback -> transfer.target().writeChunk(chunk, callback));
            if (chunk.last()) {
                byte[] replicaState = encodeNumber(++operationCount);
                transfer.target().install(replicaState);
                recordState(transfer.targetId(), new ExpectedLog(transfer.entries(), replicaState));
                checkGroup(transfer.targetId());
                abortTransfer();
                return;
            }
        }
    }

    private void abortTransfer() {
        transfer.source().close();
        transfer.target().abort();
        transfer = null;
    }

    private void restartStore() {
        store = null;
        transfer = null;
        while (store == null) {
            if (loop != null) {
                loop.kill();
            }
            if (random.nextInt(3) > 0) {
                volume.crash(random);
            }
            volume.failAfter(random.nextInt(3) == 0 ? random.nextInt(8) : Long.MAX_VALUE);
            loop = new SimulatedEventLoop(scheduler);
            loop.setMaxBackgroundDelay(Duration.ofMillis(workload.chooseFrom(List.of(1, 5, 300))));
            try {
                store = DiskShardStore.open(loop, volume, StorageOptions.SMALL);
            } catch (InMemoryVolume.InjectedFailure _) {
                store = null;
            }
        }
        store.setDamageListener((_, damage) -> {
            if (!hasReadErrors) {
                throw new AssertionError("an intact volume was reported as damaged", damage);
            }
        });
        for (UUID groupId : store.listGroups()) {
            GroupStore group = store.openGroup(groupId);
            if (group.getAppliedIndex() > 0) {
                assertThat(group.getLoadedMachineState()).isEqualTo(encodeNumber(group.getAppliedIndex()));
            }
        }
        keepOnlyState(IntStream.iterate(states.size() - 1, index -> index >= 0, index -> index - 1)
                .mapToObj(this::findRecoveredLogs)
                .filter(logs -> logs.size() == GROUP_IDS.size())
                .findFirst()
                .orElseThrow(() -> new AssertionError("no state since the last sync matches the recovered logs")));
        GROUP_IDS.forEach(this::checkGroup);
    }

    /** Returns the recovered logs that are permitted if the shared log ends with the operation at {@code stateIndex}. */
    private Map<UUID, ExpectedLog> findRecoveredLogs(int stateIndex) {
        Map<UUID, ExpectedLog> logs = new TreeMap<>();
        for (UUID groupId : GROUP_IDS) {
            int firstIndex = Math.max(
                    syncedStateIndexes.getOrDefault(groupId, 0),
                    Math.min(stateIndex, minStateIndexes.getOrDefault(groupId, stateIndex)));
            IntStream.rangeClosed(firstIndex, stateIndex)
                    .mapToObj(index -> states.get(index).getOrDefault(groupId, ExpectedLog.EMPTY))
                    .filter(log -> matchesLog(groupId, log))
                    .forEach(log -> logs.put(groupId, log));
        }
        return logs;
    }

    private void keepOnlyState(Map<UUID, ExpectedLog> durableState) {
        states.clear();
        states.add(durableState);
        minStateIndexes.clear();
        syncedStateIndexes.clear();
    }

    private void checkGroup(UUID groupId) {
        GroupStore group = openGroup(groupId);
        assertThat(matchesLog(groupId, getExpectedLog(groupId)))
                .as("log matches")
                .isTrue();
        workload.checkLayers(
                group.getLayers(), getExpectedLog(groupId).entries().subList(0, (int) group.getAppliedIndex()));
    }

    private boolean matchesLog(UUID groupId, ExpectedLog expected) {
        GroupStore group = openGroup(groupId);
        GroupLog log = group.getLog();
        assertThat(log.getFirstIndex()).isLessThanOrEqualTo(group.getAppliedIndex() + 1);
        List<LogEntry> entries = expected.entries();
        return log.getLastIndex() == entries.size()
                && Arrays.equals(log.getReplicaState(), expected.replicaState())
                && entries.stream()
                        .skip(Math.max(0, log.getFirstIndex() - 2))
                        .allMatch(entry -> log.getTerm(entry.index()) == entry.term())
                && entries.stream()
                        .skip(log.getFirstIndex() - 1)
                        .allMatch(entry ->
                                matchesEntry(log.readEntries(entry.index(), 1).getFirst(), entry));
    }

    private static boolean matchesEntry(LogEntry actual, LogEntry expected) {
        return Arrays.equals(actual.command(), expected.command())
                && (actual.blocks() == null
                        ? expected.blocks() == null
                        : expected.blocks() != null
                                && Arrays.equals(
                                        actual.blocks().getBytes(),
                                        expected.blocks().getBytes()));
    }

    private GroupStore openGroup(UUID groupId) {
        GroupStore group = store.openGroup(groupId);
        group.setMachineStateSource(() -> encodeNumber(group.getAppliedIndex()));
        group.getLayers().setFoldTargetSource(() -> foldTargetId);
        return group;
    }

    private ExpectedLog getExpectedLog(UUID groupId) {
        return states.getLast().getOrDefault(groupId, ExpectedLog.EMPTY);
    }

    private void recordState(UUID groupId, ExpectedLog log) {
        Map<UUID, ExpectedLog> state = new TreeMap<>(states.getLast());
        state.put(groupId, log);
        states.add(state);
    }

    private void waitForCallback(Consumer<Runnable> operation) {
        AtomicBoolean called = new AtomicBoolean();
        operation.accept(() -> called.set(true));
        scheduler.runUntil("the callback", called::get, Duration.ofSeconds(10));
    }

    private static byte[] encodeNumber(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }
}
