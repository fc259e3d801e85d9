package dev.custody.replication;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.simulation.EqualChecksums;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/** Applies a sequence of values, each stamped into blocks, and checks all that it observes against the history. */
final class CheckedStateMachine implements StateMachine {
    private static final int ADDRESS_COUNT = 16;

    private final History history;
    private final Layers layers;
    private int valueCount;
    private ReplicatedLog log;

    CheckedStateMachine(History history, Layers layers, byte[] encodedState) {
        this.history = history;
        this.layers = layers;
        valueCount =
                encodedState.length == 0 ? 0 : ByteBuffer.wrap(encodedState).getInt();
    }

    @Override
    public void apply(LogEntry entry) {
        history.recordApplied(valueCount++, ByteBuffer.wrap(entry.command()).getLong(), entry.index());
        assertEquals(
                ByteBuffer.wrap(entry.command()).getLong(),
                ByteBuffer.wrap(entry.blocks().getBytes())
                        .getLong(entry.blocks().getDataOffset(0)),
                "the blocks belong to another entry");
        layers.writeBlocks(Layers.INITIAL_LAYER_ID, entry);
    }

    @Override
    public byte[] encodeState() {
        return ByteBuffer.allocate(Integer.BYTES).putInt(valueCount).array();
    }

    @Override
    public void startPrimary(ReplicatedLog newLog) {
        assertNull(log, "startPrimary was called twice");
        log = newLog;
    }

    @Override
    public void stopPrimary() {
        assertNotNull(log, "stopPrimary was called without startPrimary");
        log = null;
    }

    boolean isPrimary() {
        return log != null;
    }

    ReplicatedLog getLog() {
        return log;
    }

    int getValueCount() {
        return valueCount;
    }

    /** Stamps the positive {@code value} into one block, and pads the entry with {@code paddingBytes}. */
    void writeValue(long value, int paddingBytes) {
        appendValue(value, paddingBytes, log::append);
    }

    void writeBulkValue(long value, PayloadSharing sharing) {
        BlockBatch blocks = createBlocks(value);
        log.replicatePayload(
                new Payload(blocks, true, TrafficClass.RECOVERY, sharing, null),
                () -> appendValue(value, 0, (command, _) -> log.append(command, blocks)));
    }

    static BlockBatch createBlocks(long value) {
        long address = value % ADDRESS_COUNT;
        byte[] data = ByteBuffer.allocate(BLOCK_BYTES).putLong(value).array();
        return BlockBatch.create(
                List.of(new Extent(address, address + 1, false)), EqualChecksums.embedChecksums(data, 0));
    }

    private void appendValue(long value, int paddingBytes, BiConsumer<byte[], BlockBatch> appender) {
        appender.accept(
                ByteBuffer.allocate(Long.BYTES + paddingBytes).putLong(value).array(), createBlocks(value));
        log.runAfterCommit(() -> history.recordAcknowledged(valueCount, value));
    }

    void readUnderLease() {
        log.runUnderLease(createRead());
    }

    void readAfterConfirmation() {
        log.confirmTerm(createRead());
    }

    /** Returns false if the blocks are damaged, and fails if they are readable but wrong. */
    boolean verifyBlocks() {
        try {
            checkBlocks();
            return true;
        } catch (CorruptDataException exception) {
            if (log != null) {
                log.reportDamage(exception);
            }
            return false;
        }
    }

    byte[] readBlock(long address) {
        return layers.readChanges(Layers.EMPTY, Layers.INITIAL_LAYER_ID, address, address + 1, 1)
                .blocks()
                .getBytes();
    }

    private Runnable createRead() {
        int acknowledgedCount = history.getAcknowledgedCount();
        return () -> {
            assertNotNull(log, "a callback ran after stopPrimary");
            history.recordRead(acknowledgedCount, valueCount);
        };
    }

    private void checkBlocks() {
        long[] expectedStamps = new long[ADDRESS_COUNT];
        for (long value : history.listValues().subList(0, valueCount)) {
            expectedStamps[(int) (value % ADDRESS_COUNT)] = value;
        }
        var content = ByteBuffer.allocate(ADDRESS_COUNT * BLOCK_BYTES);
        for (long address = 0; address < END_ADDRESS; ) {
            Layers.BlockSlice slice =
                    layers.readChanges(Layers.EMPTY, Layers.INITIAL_LAYER_ID, address, END_ADDRESS, ADDRESS_COUNT);
            assertTrue(
                    slice.blocks().listExtents().stream().allMatch(extent -> extent.endAddress() <= ADDRESS_COUNT),
                    "an unwritten block has data");
            slice.blocks().copyTo(0, 0, content.array());
            address = slice.endAddress();
        }
        long[] actualStamps = new long[ADDRESS_COUNT];
        for (int address = 0; address < ADDRESS_COUNT; address++) {
            actualStamps[address] = content.getLong(address * BLOCK_BYTES);
        }
        assertArrayEquals(expectedStamps, actualStamps, "the blocks differ from the applied values");
    }
}
