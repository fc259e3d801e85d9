package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.EqualChecksums;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.BlockRepair;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.log.RecordHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** No part of the store takes a matching CRC32C for proof of a block's version. */
class EqualChecksumsTest {
    private static final long HEAD = 1;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @Test
    void refusesVersionFromBeforeLastWriteOrAfterAppliedIndex() {
        fixture.write(ROOT, createBlock(1));
        fixture.write(ROOT, createBlock(2));
        BlockRepair repair = fixture.getGroup().startRepair(damageBase(ROOT));

        assertThat(fixture.awaitRequest(repair).minAppliedIndex()).isEqualTo(2);
        assertThat(fixture.writeBlocks(repair, createBlock(1), 1, 1)).isFalse();
        assertThat(fixture.writeBlocks(repair, createBlock(3), 1, 3)).isFalse();
        assertThat(fixture.writeBlocks(repair, createBlock(2), 1, 2)).isTrue();
        assertThat(fixture.read(ROOT, 0, 1).getBytes()).isEqualTo(createBlock(2).getBytes());
    }

    @Test
    void keepsNewerVersionOutOfSnapshot() {
        fixture.write(ROOT, createBlock(1));
        fixture.createLayer(HEAD, ROOT);
        BlockRepair repair = fixture.getGroup().startRepair(damageBase(HEAD));
        fixture.awaitRequest(repair);

        fixture.write(HEAD, createBlock(2));

        assertThat(fixture.writeBlocks(
                        repair, createBlock(2), 1, fixture.getGroup().getAppliedIndex()))
                .isFalse();
        assertThrows(CorruptDataException.class, () -> fixture.read(ROOT, 0, 1));
    }

    @Test
    void keepsNewerVersionThatWasFoldedToDamagedLocation() {
        fixture.write(ROOT, createBlock(1));
        BlockRepair repair = fixture.getGroup().startRepair(damageBase(ROOT));
        fixture.awaitRequest(repair);
        fixture.write(ROOT, createBlock(2));
        fixture.finishBackgroundWork();

        fixture.writeBlocks(repair, createBlock(1), 1, 1);

        assertThat(fixture.read(ROOT, 0, 1).getBytes()).isEqualTo(createBlock(2).getBytes());
    }

    @Test
    void discardsTornRecordOverStaleBlockOfReusedSegment() {
        BlockBatch blocks = createBlock(2);
        fixture.appendWrite(blocks);
        int position = FileKind.HEADER_BYTES
                + RecordHeader.BYTES
                + LayerCommand.createWrite(ROOT).encode().length;
        volume.write(
                fixture.getOnlyFile(FileKind.SEGMENT),
                position,
                ByteBuffer.wrap(createBlock(1).getBytes()));

        fixture.restart();

        assertThat(fixture.getLog().getLastIndex()).isZero();
    }

    @Test
    void detectsAndRepairsLostWriteToBase() {
        fixture.write(ROOT, createBlock(2));
        fixture.finishBackgroundWork();
        BlockBatch stale = createBlock(1);

        volume.write(
                fixture.getOnlyFile(FileKind.BASE_DATA),
                0,
                ByteBuffer.wrap(stale.getBytes(), stale.getDataOffset(0), BLOCK_BYTES));

        CorruptDataException damage = assertThrows(CorruptDataException.class, () -> fixture.read(ROOT, 0, 1));
        assertThat(fixture.repairBlocks(damage, createBlock(2))).isTrue();
        assertThat(fixture.read(ROOT, 0, 1).getBytes()).isEqualTo(createBlock(2).getBytes());
    }

    @Test
    void detectsHoleUnderBlockWithChecksumOfZeroes() {
        byte[] data = new byte[BLOCK_BYTES];
        Arrays.fill(data, (byte) 1);
        int suffix = computePrefixChecksum(data) ^ computePrefixChecksum(new byte[BLOCK_BYTES]);
        ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).putInt(BLOCK_BYTES - Integer.BYTES, suffix);
        assertThat(BlockBatch.computeChecksum(data, 0)).isEqualTo(BlockBatch.computeChecksum(new byte[BLOCK_BYTES], 0));
        fixture.write(ROOT, BlockBatch.create(List.of(new Extent(0, 1, false)), data));
        fixture.finishBackgroundWork();

        volume.punchHole(fixture.getOnlyFile(FileKind.BASE_DATA), 0, BLOCK_BYTES);

        assertThrows(CorruptDataException.class, () -> fixture.read(ROOT, 0, 1));
    }

    private CorruptDataException damageBase(long readLayerId) {
        fixture.finishBackgroundWork();
        volume.flipBit(fixture.getOnlyFile(FileKind.BASE_DATA), 0);
        return assertThrows(CorruptDataException.class, () -> fixture.read(readLayerId, 0, 1));
    }

    private static BlockBatch createBlock(int version) {
        byte[] data = new byte[BLOCK_BYTES];
        Arrays.fill(data, (byte) version);
        return BlockBatch.create(List.of(new Extent(0, 1, false)), EqualChecksums.embedChecksums(data, 0));
    }

    private static int computePrefixChecksum(byte[] block) {
        CRC32C crc = new CRC32C();
        crc.update(block, 0, BLOCK_BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }
}
