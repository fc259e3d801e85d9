package dev.custody.storage.engine;

import static dev.custody.model.Blocks.END_ADDRESS;
import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.HoleCheck;
import dev.custody.storage.Layers;
import dev.custody.storage.file.BackgroundReads;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Advances through all layers together, so that each checksum page is read from the device once. A damaged checksum page lists
 * blocks that do not exist, so a mismatch is confirmed by a query for that block alone, which the other replicas read and
 * verify. A restart repeats an incomplete check.
 */
final class DiskHoleCheck implements HoleCheck {
    /** Also limits a scan to about 12 MiB of checksums, which cover 6 GiB. */
    private static final int MAX_EXTENT_COUNT = 1024;

    private final BackgroundReads reads;
    private final DiskGroupStore group;

    /** For each unverified layer ID, the address below which it has been compared. */
    private final NavigableMap<Long, Long> nextAddresses = new TreeMap<>();

    /** The start and end addresses of the query's ranges that had no data, and that no entry has written since. */
    private final NavigableMap<Long, Long> holes = new TreeMap<>();

    private long queriedLayerId = Layers.EMPTY;
    private @Nullable Query query;
    private boolean isScanning;

    DiskHoleCheck(BackgroundReads reads, DiskGroupStore group, boolean isPending) {
        this.reads = reads;
        this.group = group;
        if (isPending) {
            group.getTree().listLinks().forEach(link -> nextAddresses.put(link.layerId(), 0L));
        }
    }

    @Override
    public boolean isPending() {
        return !nextAddresses.isEmpty();
    }

    @Override
    public @Nullable Query prepareQuery(Runnable onPrepared) {
        if (query != null && !group.containsLayer(query.layerId())) {
            query = null;
        }
        if (query == null && isPending() && !isScanning) {
            isScanning = true;
            reads.startLongScan(endScan -> scanNextRange(() -> {
                endScan.run();
                isScanning = false;
                if (query != null || !isPending()) {
                    onPrepared.run();
                }
            }));
        }
        return query;
    }

    @Override
    public void compareExtents(List<Layers.ExtentSlice> answers) {
        Query answered = requireNonNull(query);
        long mismatchAddress = answers.stream()
                .flatMap(answer -> answer.extents().stream())
                .mapToLong(this::findHoleAddress)
                .reduce(END_ADDRESS, Math::min);
        if (mismatchAddress == END_ADDRESS) {
            nextAddresses.put(answered.layerId(), findCommonEndAddress(answers));
            query = null;
        } else if (isConfirmation(answered)) {
            throw new CorruptDataException("layerId=%d has a hole at address=%d, where another replica has data"
                    .formatted(answered.layerId(), mismatchAddress));
        } else {
            long address = Math.min(mismatchAddress, findCommonEndAddress(answers));
            query = new Query(answered.layerId(), new Extent(address, address + 1, false), answered.minAppliedIndex());
        }
    }

    @Override
    public void answerQuery(Query remote, Consumer<Layers.@Nullable ExtentSlice> onAnswer) {
        reads.startLongScan(endScan -> readAnswer(remote, answer -> {
            endScan.run();
            onAnswer.accept(group.isRetired() ? null : answer);
        }));
    }

    /** A new layer inherits its parent's unverified content, and may outlast the parent. */
    void recordLayer(long layerId, long parentLayerId) {
        Long nextAddress = nextAddresses.get(parentLayerId);
        if (nextAddress != null) {
            nextAddresses.put(layerId, nextAddress);
        }
    }

    void recordWrite(long layerId, BlockBatch blocks) {
        if (layerId == queriedLayerId) {
            blocks.listExtents().forEach(this::removeHoles);
        }
    }

    private static boolean isConfirmation(Query query) {
        return query.range().countBlocks() == 1;
    }

    private static long findCommonEndAddress(List<Layers.ExtentSlice> answers) {
        return answers.stream().mapToLong(Layers.ExtentSlice::endAddress).min().orElseThrow();
    }

    /** The store reports damage to its listener, here and in {@link #scanNextRange}. */
    private void readAnswer(Query remote, Consumer<Layers.@Nullable ExtentSlice> onAnswer) {
        Layers.Query scan = createScan(
                remote.layerId(), remote.range().startAddress(), remote.range().endAddress());
        Consumer<CorruptDataException> onDamage = _ -> onAnswer.accept(remote.createEmptyAnswer());
        if (group.isRetired() || !group.containsLayer(remote.layerId())) {
            onAnswer.accept(null);
        } else if (isConfirmation(remote)) {
            group.getLayers()
                    .readChangesInBackground(
                            scan,
                            _ -> {},
                            slice -> onAnswer.accept(
                                    new Layers.ExtentSlice(slice.blocks().listExtents(), slice.endAddress())),
                            onDamage);
        } else {
            group.getLayers().listChangesInBackground(scan, slice -> onAnswer.accept(slice), onDamage);
        }
    }

    private void scanNextRange(Runnable onScanned) {
        if (group.isRetired()) {
            onScanned.run();
            return;
        }
        nextAddresses
                .entrySet()
                .removeIf(next -> next.getValue() == END_ADDRESS || !group.containsLayer(next.getKey()));
        holes.clear();
        if (!isPending()) {
            queriedLayerId = Layers.EMPTY;
            group.markDirty();
            onScanned.run();
            return;
        }
        Map.Entry<Long, Long> next =
                Collections.min(nextAddresses.descendingMap().entrySet(), Map.Entry.comparingByValue());
        long layerId = next.getKey();
        long startAddress = next.getValue();
        long minAppliedIndex = group.getLastWriteIndex(layerId);
        queriedLayerId = layerId;
        holes.put(startAddress, END_ADDRESS);
        group.getLayers()
                .listChangesInBackground(
                        createScan(layerId, startAddress, END_ADDRESS),
                        local -> {
                            local.extents().forEach(this::removeHoles);
                            query = new Query(
                                    layerId, new Extent(startAddress, local.endAddress(), false), minAppliedIndex);
                            onScanned.run();
                        },
                        _ -> onScanned.run());
    }

    private static Layers.Query createScan(long layerId, long startAddress, long endAddress) {
        return new Layers.Query(Layers.EMPTY, layerId, startAddress, endAddress, 1, MAX_EXTENT_COUNT);
    }

    /** Returns the lowest address of {@code extent} that is in a hole, or {@code END_ADDRESS}. */
    private long findHoleAddress(Extent extent) {
        splitHole(extent.startAddress());
        Long address = holes.ceilingKey(extent.startAddress());
        return address != null && address < extent.endAddress() ? address : END_ADDRESS;
    }

    private void removeHoles(Extent extent) {
        splitHole(extent.startAddress());
        splitHole(extent.endAddress());
        holes.subMap(extent.startAddress(), extent.endAddress()).clear();
    }

    private void splitHole(long address) {
        Map.Entry<Long, Long> hole = holes.lowerEntry(address);
        if (hole != null && hole.getValue() > address) {
            holes.put(address, hole.getValue());
            holes.put(hole.getKey(), address);
        }
    }
}
