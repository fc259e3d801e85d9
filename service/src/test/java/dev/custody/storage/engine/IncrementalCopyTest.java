package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two sources apply one random history of writes, trims, branches and merges, and fold it independently. They take turns to
 * repair a third store, which is interrupted, restarted, wiped, rolled back and made to diverge. Every installed copy must equal
 * {@link ReferenceLayers}, in its content and in the changes between its layers.
 */
class IncrementalCopyTest {
    private static final int STEP_COUNT = 120;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Above every term of {@link RandomWorkload}. */
    private static final long DIVERGED_TERM = 1 << 20;

    private final class Node {
        final InMemoryVolume volume;
        final List<LogEntry> entries;
        StoreFixture store;

        Node(InMemoryVolume volume, List<LogEntry> entries) {
            this.volume = volume;
            this.entries = new ArrayList<>(entries);
            store = new StoreFixture(volume, StorageOptions.SMALL);
        }

        void commitEntry(LogEntry entry) {
            entries.add(entry);
            store.getLog().append(entry);
            store.sync();
            store.applyAll();
        }

        void restartStore() {
            store.getLoop().kill();
            if (random.nextBoolean()) {
                volume.crash(random);
            }
            // A new fixture, because restart() keeps activity times from the clock of the previous boot.
            store = new StoreFixture(volume, StorageOptions.SMALL);
            store.getLoop().setMaxBackgroundDelay(Duration.ofMillis(workload.chooseFrom(List.of(1, 5, 300))));
        }

        void runBackgroundWork() {
            List<LayerLink> links =
                    ((DiskGroupStore) store.getGroup()).getTree().listLinks();
            store.setFoldTarget((random.nextBoolean() ? links.getLast() : workload.chooseFrom(links)).layerId());
            store.scheduler.runFor(Duration.ofMillis(random.nextInt(workload.chooseFrom(List.of(3000, 20_000)))));
        }

        void checkLayers() {
            workload.checkLayers(
                    store.getLayers(), entries.subList(0, (int) store.getGroup().getAppliedIndex()));
            assertThat(store.reportedDamage).isEmpty();
        }
    }

    private RandomGenerator random;
    private RandomWorkload workload;
    private List<Node> sources;
    private Node target;
    private Node backup;

    /** Whether the sources have tracked every change, and the target has never diverged. */
    private boolean mustReuseTarget = true;

    private boolean replacesRanges;

    /** Each copy also discards random ranges of the target, and must restore them in every layer. */
    @ParameterizedTest
    @MethodSource("dev.custody.storage.engine.StoreModelTest#listSeeds")
    void matchesReferenceAfterRepairsOfRanges(long seed) {
        replacesRanges = true;
        matchesReferenceAfterInterruptedRepairs(seed);
    }

    @ParameterizedTest
    @MethodSource("dev.custody.storage.engine.StoreModelTest#listSeeds")
    void matchesReferenceAfterInterruptedRepairs(long seed) {
        random = new SplittableRandom(seed);
        workload = seed % 2 == 0 ? RandomWorkload.createWithManyLayers(random) : new RandomWorkload(random);
        sources = List.of(createEmptyNode(), createEmptyNode());
        sources.forEach(source -> source.store.getLog().retainFrom(1));
        target = createEmptyNode();
        backup = createEmptyNode();
        commitEntries(30);

        for (int step = 0; step < STEP_COUNT; step++) {
            runRandomOperation(seed % 3 == 0);
        }

        copyChunks(Integer.MAX_VALUE);
        target.store.finishBackgroundWork();
        target.checkLayers();
        target.store.getStore().deleteGroup(StoreFixture.GROUP_ID);
        target.store.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(target.volume.listFiles()).noneMatch(FileKind::isNumberedFile);
    }

    private Node createEmptyNode() {
        return new Node(new InMemoryVolume(), List.of());
    }

    private void runRandomOperation(boolean losesHistory) {
        Node source = workload.chooseFrom(sources);
        switch (random.nextInt(losesHistory ? 26 : 24)) {
            case 0 -> target = createEmptyNode();
            case 1 -> backup = new Node(target.volume.copy(), target.entries);
            case 2 -> target = new Node(backup.volume.copy(), backup.entries);
            case 3, 4 -> {
                target.restartStore();
                target.checkLayers();
            }
            case 5 -> {
                source.restartStore();
                source.store.applyAll();
            }
            case 6, 7 -> source.runBackgroundWork();
            case 8, 9, 10 -> target.runBackgroundWork();
            case 11, 12, 13, 14, 15 -> commitEntries(random.nextInt(1, 12));
            case 16 -> replayEntries(source);
            case 24 -> divergeTarget();
            case 25 -> forgetChanges(source);
            default -> copyChunks(random.nextInt(workload.chooseFrom(List.of(5, 30))));
        }
    }

    private void commitEntries(int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            LogEntry entry = workload.createEntry(sources.getFirst().entries);
            sources.forEach(source -> source.commitEntry(entry));
        }
    }

    private void replayEntries(Node source) {
        if (target.entries.isEmpty() || target.entries.getLast().term() != DIVERGED_TERM) {
            source.entries.stream().skip(target.entries.size()).limit(8).forEach(target::commitEntry);
        }
    }

    private void divergeTarget() {
        mustReuseTarget = false;
        LogEntry entry = workload.createEntry(target.entries);
        target.commitEntry(new LogEntry(DIVERGED_TERM, entry.index(), entry.command(), entry.blocks()));
    }

    private void forgetChanges(Node source) {
        mustReuseTarget = false;
        source.store.getLog().retainFrom(GroupLog.NO_RETENTION);
        source.runBackgroundWork();
        source.store.getLog().retainFrom(1);
    }

    private void copyChunks(int maxChunkCount) {
        Node source = workload.chooseFrom(sources);
        CopyStaging staging = target.store.getGroup().getStaging();
        target.store.scheduler.runUntil("the target is ready", staging::prepareImport, TIMEOUT);
        List<CopyBasis> bases = staging.listBases(replacesRanges ? workload.drawRanges() : List.of());
        ReplicaExport export = source.store.getGroup().startExport(bases);
        if (mustReuseTarget && (target.store.getGroup().getAppliedIndex() > 0 || staging.getStagedBytes() > 0)) {
            assertThat(export.getHeader().basis()).isEqualTo(bases.getFirst());
        }
        ReplicaImport copy = staging.startImport(export.getHeader());
        for (int count = 0; count < maxChunkCount; count++) {
            ReplicaChunk chunk = source.store.readChunk(export, random.nextInt(1, 12));
            var isWritten = new AtomicBoolean();
            copy.writeChunk(chunk, () -> isWritten.set(true));
            if (count == maxChunkCount - 1) {
                break;
            }
            target.store.scheduler.runUntil("the chunk is written", isWritten::get, TIMEOUT);
            if (chunk.last()) {
                installCopy(
                        copy, source.entries.subList(0, (int) export.getHeader().appliedIndex()));
                break;
            }
            switch (random.nextInt(12)) {
                case 0 -> commitEntries(2);
                case 1 -> source.runBackgroundWork();
                case 2 -> target.runBackgroundWork();
                default -> {}
            }
        }
        export.close();
        copy.abort();
    }

    /** A crash just after the installation must leave either replica whole. */
    private void installCopy(ReplicaImport copy, List<LogEntry> entries) {
        byte[] marker = Long.toString(random.nextLong()).getBytes(StandardCharsets.UTF_8);
        copy.install(marker);
        if (random.nextInt(4) == 0) {
            target.store.scheduler.runFor(Duration.ofMillis(random.nextInt(300)));
            target.restartStore();
        }
        target.store.sync();
        if (Arrays.equals(target.store.getLog().getReplicaState(), marker)) {
            target.entries.clear();
            target.entries.addAll(entries);
        }
        target.checkLayers();
    }
}
