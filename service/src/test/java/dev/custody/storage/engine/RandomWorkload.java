package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.layer.Base;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws valid log entries, and compares a group's layers with {@link ReferenceLayers} through random queries. */
public final class RandomWorkload {
    /** Writes cluster around these: a checksum page boundary, a partition boundary and both ends of the space. */
    private static final List<Long> ANCHOR_ADDRESSES =
            List.of(0L, 500L, Base.PARTITION_BLOCK_COUNT - 12, END_ADDRESS - 64);

    private final RandomGenerator random;
    private boolean keepsMostLayers;
    private long lastSerialNumber;
    private int backgroundCheckCount;

    public RandomWorkload(RandomGenerator random) {
        this.random = random;
    }

    /** Returns a workload that drops a layer or two at a time, and not half of them. */
    static RandomWorkload createWithManyLayers(RandomGenerator random) {
        RandomWorkload workload = new RandomWorkload(random);
        workload.keepsMostLayers = true;
        return workload;
    }

    <T> T chooseFrom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    public LogEntry createEntry(List<LogEntry> precedingEntries) {
        ReferenceLayers reference = new ReferenceLayers(precedingEntries);
        List<Long> layerIds = reference.listLayerIds();
        long serialNumber = ++lastSerialNumber;
        LayerCommand command = switch (random.nextInt(12)) {
            case 0 -> LayerCommand.createChild(serialNumber, chooseFrom(layerIds));
            case 1 -> LayerCommand.createChild(serialNumber, chooseFrom(reference.listLeafIds()));
            case 2 -> {
                long keptId = chooseFrom(layerIds);
                yield LayerCommand.createRetention(layerIds.stream()
                        .filter(id -> id == keptId || (keepsMostLayers ? random.nextInt(4) > 0 : random.nextBoolean()))
                        .toList());
            }
            default -> LayerCommand.createWrite(chooseFrom(reference.listLeafIds()));
        };
        BlockBatch blocks =
                command.kind() == LayerCommand.Kind.WRITE ? TestBlocks.createBatch(drawExtents(), serialNumber) : null;
        // Long series make runs that refer to bulk files only, and their ends make mixed ones.
        boolean isBulk = blocks != null && serialNumber / 40 % 2 == 1;
        return new LogEntry(1 + serialNumber / 16, precedingEntries.size() + 1, command.encode(), blocks, isBulk);
    }

    /** Like a mirrored group: scattered writes to the head, snapshots, and acknowledgements that drop the oldest layers. */
    LogEntry createMirroredEntry(List<LogEntry> precedingEntries) {
        List<LogEntry> layerEntries = precedingEntries.stream()
                .filter(entry -> entry.blocks() == null)
                .toList();
        List<Long> layerIds = new ReferenceLayers(layerEntries)
                .listLayerIds().stream().sorted().toList();
        long serialNumber = ++lastSerialNumber + Layers.INITIAL_LAYER_ID;
        int choice = random.nextInt(16);
        LayerCommand command = LayerCommand.createWrite(layerIds.getLast());
        if (choice == 0) {
            command = LayerCommand.createChild(serialNumber, layerIds.getLast());
        } else if (choice == 1 && layerIds.size() > 2) {
            command = LayerCommand.createRetention(layerIds.subList(1, layerIds.size()));
        }
        List<Extent> extents = random.longs(0, 100)
                .distinct()
                .limit(8)
                .sorted()
                .mapToObj(index -> new Extent(3 * index, 3 * index + 1, random.nextInt(8) == 0))
                .toList();
        BlockBatch blocks =
                command.kind() == LayerCommand.Kind.WRITE ? TestBlocks.createBatch(extents, serialNumber) : null;
        return new LogEntry(1, precedingEntries.size() + 1, command.encode(), blocks);
    }

    public void checkLayers(Layers layers, List<LogEntry> appliedEntries) {
        ReferenceLayers reference = new ReferenceLayers(appliedEntries);
        for (long layerId : reference.listLayerIds()) {
            assertThat(TestBlocks.readVersions(layers, layerId))
                    .isEqualTo(reference.getVersions(Layers.EMPTY, layerId));
            long baseLayerId = chooseFrom(reference.listBaseIds());
            long first = random.nextBoolean() ? 0 : drawAddress();
            long second = random.nextBoolean() ? END_ADDRESS : drawAddress();
            Query query = new Query(
                    baseLayerId, layerId, Math.min(first, second), Math.max(first, second), random.nextInt(1, 9));
            query.checkList(layers, reference);
            query.checkRead(layers, reference);
            query.checkEstimate(layers, reference);
            query.checkInBackground(layers, reference, () -> backgroundCheckCount++);
            checkContentInBackground(layers, reference, layerId);
        }
    }

    /** Returns how many background reads have completed and matched the state at the time of their call. */
    int getBackgroundCheckCount() {
        return backgroundCheckCount;
    }

    private void checkContentInBackground(Layers layers, ReferenceLayers reference, long layerId) {
        long startAddress = drawAddress();
        int blockCount = random.nextInt(40);
        byte[] expected = new byte[blockCount * BLOCK_BYTES];
        reference
                .getVersions(Layers.EMPTY, layerId)
                .subMap(startAddress, startAddress + blockCount)
                .forEach((address, version) ->
                        TestBlocks.createData(address, 1, version).copyTo(startAddress, 0, expected));
        layers.readBlocks(
                layerId,
                startAddress,
                blockCount,
                content -> assertThat(Arrays.mismatch(content, expected)).isEqualTo(-1),
                RandomWorkload::rejectDamage);
        checkExtentsInBackground(layers, reference, layerId, startAddress);
    }

    private static void checkExtentsInBackground(
            Layers layers, ReferenceLayers reference, long layerId, long startAddress) {
        List<Extent> extents = List.of(
                new Extent(startAddress, startAddress + 1, false),
                new Extent(startAddress + 2, startAddress + 5, false),
                new Extent(startAddress + 9, startAddress + 24, false));
        List<Extent> expectedExtents = new ArrayList<>();
        var expectedData = new ByteArrayOutputStream();
        var versions = reference.getVersions(Layers.EMPTY, layerId);
        for (Extent extent : extents) {
            versions.subMap(extent.startAddress(), extent.endAddress()).forEach((address, version) -> {
                BlockBatch block = TestBlocks.createData(address, 1, version);
                ReferenceLayers.appendJoined(expectedExtents, block.getExtent(0));
                expectedData.write(block.getBytes(), block.getDataOffset(0), BLOCK_BYTES);
            });
        }
        byte[] expected =
                BlockBatch.create(expectedExtents, expectedData.toByteArray()).getBytes();
        layers.readExtents(
                layerId,
                extents,
                blocks ->
                        assertThat(Arrays.mismatch(blocks.getBytes(), expected)).isEqualTo(-1),
                RandomWorkload::rejectDamage);
    }

    private static void rejectDamage(CorruptDataException damage) {
        throw new AssertionError("a background read of an intact volume failed", damage);
    }

    List<AddressRange> drawRanges() {
        return AddressRange.mergeRanges(
                drawExtents().stream()
                        .map(extent -> new AddressRange(extent.startAddress(), extent.endAddress()))
                        .toList(),
                List.of());
    }

    private long drawAddress() {
        return chooseFrom(ANCHOR_ADDRESSES) + random.nextInt(24);
    }

    private List<Extent> drawExtents() {
        long address = drawAddress();
        if (random.nextInt(16) == 0) {
            return List.of(new Extent(address, Math.max(address + 1, drawAddress()), true));
        }
        List<Extent> extents = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            extents.add(new Extent(address, address + random.nextInt(1, 7), random.nextInt(4) == 0));
            address = extents.getLast().endAddress() + random.nextInt(3);
        }
        return extents;
    }

    private record Query(long baseLayerId, long layerId, long startAddress, long endAddress, int maxCount) {
        void checkList(Layers layers, ReferenceLayers reference) {
            List<Extent> extents = new ArrayList<>();
            for (long address = startAddress; address < endAddress; ) {
                Layers.ExtentSlice slice = layers.listChanges(baseLayerId, layerId, address, endAddress, maxCount);
                assertThat(slice.extents()).hasSizeLessThanOrEqualTo(maxCount);
                assertThat(slice.endAddress()).isBetween(address + 1, endAddress);
                slice.extents().forEach(extent -> ReferenceLayers.appendJoined(extents, extent));
                address = slice.endAddress();
            }
            assertThat(extents)
                    .as("%s", this)
                    .isEqualTo(reference.listChanges(baseLayerId, layerId, startAddress, endAddress));
        }

        void checkRead(Layers layers, ReferenceLayers reference) {
            for (long address = startAddress; address < endAddress; ) {
                Layers.BlockSlice slice = layers.readChanges(baseLayerId, layerId, address, endAddress, maxCount);
                checkSlice(slice, address, reference);
                address = slice.endAddress();
            }
        }

        void checkInBackground(Layers layers, ReferenceLayers reference, Runnable onChecked) {
            if (startAddress == endAddress) {
                return;
            }
            var query = new Layers.Query(baseLayerId, layerId, startAddress, endAddress, maxCount, 2 * maxCount);
            layers.listChangesInBackground(
                    query,
                    slice -> assertThat(slice.extents())
                            .isEqualTo(reference.listChanges(baseLayerId, layerId, startAddress, slice.endAddress())),
                    RandomWorkload::rejectDamage);
            layers.readChangesInBackground(
                    query,
                    _ -> {},
                    slice -> {
                        checkSlice(slice, startAddress, reference);
                        onChecked.run();
                    },
                    RandomWorkload::rejectDamage);
        }

        void checkSlice(Layers.BlockSlice slice, long address, ReferenceLayers reference) {
            assertThat(slice.blocks().getDataBlockCount()).isLessThanOrEqualTo(maxCount);
            assertThat(slice.endAddress()).isBetween(address + 1, endAddress);
            assertThat(slice.blocks().listExtents())
                    .as("%s", this)
                    .isEqualTo(reference.listChanges(baseLayerId, layerId, address, slice.endAddress()));
            assertThat(TestBlocks.decodeVersions(slice.blocks()))
                    .as("%s", this)
                    .isEqualTo(reference.getVersions(baseLayerId, layerId).subMap(address, slice.endAddress()));
        }

        void checkEstimate(Layers layers, ReferenceLayers reference) {
            List<Extent> extents = reference.listChanges(baseLayerId, layerId, 0, END_ADDRESS);
            Layers.ChangeEstimate estimate = layers.estimateChanges(baseLayerId, layerId);
            assertThat(estimate.extentCount()).isGreaterThanOrEqualTo(extents.size());
            assertThat(estimate.blockCount())
                    .isGreaterThanOrEqualTo(
                            extents.stream().mapToLong(Extent::countBlocks).sum());
            assertThat(estimate.dataBlockCount())
                    .isGreaterThanOrEqualTo(
                            reference.getVersions(baseLayerId, layerId).size());
        }
    }
}
