package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.transport.WireCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkCodecTest {
    private final BlockBatch blocks = BlockBatch.create(List.of(new Extent(7, 9, false)), new byte[2 * BLOCK_BYTES]);

    @Test
    void refusesEveryTruncatedFrame() {
        byte[] frame = encodePlain(blocks).encoding();

        assertThat(decompressFrame(frame).getBytes()).isEqualTo(blocks.getBytes());
        for (int length = 0; length < frame.length; length++) {
            assertThat(decompressFrame(Arrays.copyOf(frame, length))).isNull();
        }
    }

    @Test
    void refusesBlockThatFailsItsChecksum() {
        byte[] bytes = blocks.getBytes().clone();
        bytes[bytes.length - 1] = 1;

        assertThat(decompressFrame(encodePlain(BlockBatch.wrap(bytes)).encoding()))
                .isNull();
    }

    @Test
    void refusesUncompressedChunkWhoseBlockFailsItsChecksum() {
        var codec = new WireCodec(List.of(MirrorMessage.class));
        UUID id = new UUID(1, 2);
        var chunk = new MirrorMessage.DeltaChunk(
                id, new Delta(1, 1, id, id), 0, 0, 0, 0, 9, ChunkPayload.createUncompressed(blocks), true, null);
        assertThat(codec.decodeMessage(codec.encodeMessage(chunk))).isInstanceOf(MirrorMessage.DeltaChunk.class);

        blocks.getBytes()[blocks.getDataOffset(1)] = 1;

        assertThatThrownBy(() -> codec.decodeMessage(codec.encodeMessage(chunk)))
                .hasMessageContaining("checksum");
    }

    @Test
    void refusesFrameThatExpandsBeyondAnyChunk() {
        BlockBatch oversized = BlockBatch.create(List.of(new Extent(0, 2048, false)), new byte[2048 * BLOCK_BYTES]);

        assertThat(decompressFrame(encodePlain(oversized).encoding())).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15, 16, 63, 64, 255, 256})
    void findsEveryBlocksPreviousVersion(int blockCount) {
        byte[] data = generateData(blockCount);
        BlockBatch base = createBatch(data);
        for (int offset = 0; offset < data.length; offset += BLOCK_BYTES - 1) {
            data[offset]++;
        }
        BlockBatch changed = createBatch(data);

        ChunkPayload payload = ChunkCodec.encodeBlocks(changed, base, BlockBatch.EMPTY);

        assertThat(payload.getByteCount()).isLessThan(data.length / 20);
        assertThat(ChunkCodec.decodeBlocks(payload, base, BlockBatch.EMPTY).getBytes())
                .isEqualTo(changed.getBytes());
        assertThat(ChunkCodec.decodeBlocks(payload, BlockBatch.EMPTY, BlockBatch.EMPTY))
                .isNull();
    }

    @Test
    void refusesDifferentBaseWithEqualBlockChecksums() {
        byte[] data = generateData(1);
        BlockBatch base = createSelfChecksummedBlock(data);
        data[100]++;
        BlockBatch otherBase = createSelfChecksummedBlock(data);
        assertThat(otherBase.getChecksum(0)).isEqualTo(base.getChecksum(0));

        ChunkPayload payload = ChunkCodec.encodeBlocks(base, base, BlockBatch.EMPTY);

        assertThat(ChunkCodec.decodeBlocks(payload, otherBase, BlockBatch.EMPTY))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16, 256})
    void findsBytesThatMovedWithinTheirBlock(int blockCount) {
        byte[] data = generateData(blockCount);
        BlockBatch base = createBatch(data);
        for (int offset = 0; offset < data.length; offset += BLOCK_BYTES) {
            System.arraycopy(data, offset + 100, data, offset + 107, BLOCK_BYTES - 107);
        }

        ChunkPayload payload = ChunkCodec.encodeBlocks(createBatch(data), base, BlockBatch.EMPTY);

        assertThat(payload.getByteCount()).isLessThan(data.length / 20);
    }

    @Test
    void refersOnlyToCandidateWithEqualBytes() {
        byte[] data = generateData(1);
        BlockBatch block = createBatch(data);
        // Adding the generator polynomial of CRC32C keeps the checksum.
        ByteBuffer words = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
        words.putLong(0, words.getLong(0) ^ 0x105EC76F1L);
        BlockBatch colliding = createBatch(data);
        assertThat(ChunkCodec.computeFingerprints(colliding)).isEqualTo(ChunkCodec.computeFingerprints(block));

        ChunkPayload reference = ChunkCodec.encodeBlocks(block, BlockBatch.EMPTY, block);

        assertThat(ChunkCodec.decodeBlocks(reference, BlockBatch.EMPTY, block).getBytes())
                .isEqualTo(block.getBytes());
        assertThat(ChunkCodec.decodeBlocks(reference, BlockBatch.EMPTY, colliding))
                .isNull();
        assertThat(ChunkCodec.encodeBlocks(block, BlockBatch.EMPTY, colliding).referencedExtents())
                .isEmpty();
    }

    @Test
    void keepsLostBlockMarkersApartFromEqualData() {
        BlockBatch marker = createBatch(generateData(1)).withLostBlocks(List.of(0L));
        BlockBatch data =
                createBatch(Arrays.copyOfRange(marker.getBytes(), marker.getDataOffset(0), marker.getByteCount()));

        assertThat(ChunkCodec.decodeBlocks(ChunkCodec.encodeBlocks(marker, data, data), data, BlockBatch.EMPTY)
                        .listLostAddresses())
                .containsExactly(0L);
        assertThat(ChunkCodec.decodeBlocks(ChunkCodec.encodeBlocks(data, marker, marker), marker, BlockBatch.EMPTY)
                        .listLostAddresses())
                .isEmpty();
    }

    /** An altered encoding may still decode, but only to the original blocks. */
    @Test
    void decodesRandomChunksAndSurvivesTheirMutations() {
        var random = new Random(1);
        for (int chunkIndex = 0; chunkIndex < 150; chunkIndex++) {
            byte[] disk = generateData(64);
            BlockBatch base = readBlocks(disk, drawExtents(random, false));
            BlockBatch candidates = readBlocks(disk, drawExtents(random, false));
            BlockBatch changed = readBlocks(editBlocks(disk, random), drawExtents(random, true));

            ChunkPayload payload = ChunkCodec.encodeBlocks(changed, base, candidates);

            BlockBatch usedBase = readBlocks(disk, payload.baseExtents());
            BlockBatch referenced = readBlocks(disk, payload.referencedExtents());
            assertThat(ChunkCodec.decodeBlocks(payload, usedBase, referenced).getBytes())
                    .isEqualTo(changed.getBytes());
            for (int mutationIndex = 0; payload.isCompressed() && mutationIndex < 100; mutationIndex++) {
                byte[] encoding = random.nextBoolean()
                        ? mutateBytes(payload.encoding(), random)
                        : mutateHeader(payload.encoding(), random);
                BlockBatch decoded = ChunkCodec.decodeBlocks(wrapEncoding(encoding), usedBase, referenced);
                assertThat(decoded == null || Arrays.equals(decoded.getBytes(), changed.getBytes()))
                        .as("chunkIndex=%d, mutationIndex=%d", chunkIndex, mutationIndex)
                        .isTrue();
            }
        }
    }

    @Test
    void refusesUnsortedOrOversizedExtents() {
        List<Extent> unsorted = List.of(new Extent(4, 6, false), new Extent(5, 7, false));
        List<Extent> oversized = List.of(new Extent(0, 257, false));

        assertThatThrownBy(() -> new ChunkPayload(BlockBatch.EMPTY, new byte[1], unsorted, List.of()))
                .hasMessageContaining("previousEndAddress=6");
        assertThatThrownBy(() -> new ChunkPayload(BlockBatch.EMPTY, new byte[1], oversized, List.of()))
                .hasMessageContaining("limit");
        assertThatThrownBy(() -> new ChunkPayload(BlockBatch.EMPTY, new byte[1], List.of(), oversized))
                .hasMessageContaining("limit");
    }

    private static byte[] generateData(int blockCount) {
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        new Random(blockCount).nextBytes(data);
        return data;
    }

    private static BlockBatch createBatch(byte[] data) {
        return BlockBatch.create(List.of(new Extent(0, data.length / BLOCK_BYTES, false)), data);
    }

    /** Ends the block with the CRC32C of its other bytes. */
    private static BlockBatch createSelfChecksummedBlock(byte[] data) {
        int checksumOffset = BLOCK_BYTES - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(data, 0, checksumOffset);
        ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).putInt(checksumOffset, (int) checksum.getValue());
        return createBatch(data);
    }

    private static List<Extent> drawExtents(Random random, boolean includesZeroExtents) {
        List<Extent> extents = new ArrayList<>();
        for (int address = random.nextInt(3);
                address < 58;
                address = (int) extents.getLast().endAddress() + random.nextInt(3)) {
            extents.add(new Extent(
                    address, address + random.nextLong(1, 7), includesZeroExtents && random.nextInt(5) == 0));
        }
        return extents;
    }

    /** Keeps each block, replaces it by another, or overwrites a part or all of it. */
    private static byte[] editBlocks(byte[] disk, Random random) {
        byte[] edited = disk.clone();
        for (int offset = 0; offset < disk.length; offset += BLOCK_BYTES) {
            int length = random.nextInt(BLOCK_BYTES);
            switch (random.nextInt(4)) {
                case 0 -> System.arraycopy(disk, random.nextInt(64) * BLOCK_BYTES, edited, offset, BLOCK_BYTES);
                case 1 ->
                    System.arraycopy(disk, offset, edited, offset + random.nextInt(BLOCK_BYTES - length + 1), length);
                case 2 -> Arrays.fill(edited, offset, offset + BLOCK_BYTES, (byte) length);
                default -> {}
            }
        }
        return edited;
    }

    private static BlockBatch readBlocks(byte[] disk, List<Extent> extents) {
        ByteBuffer data = ByteBuffer.allocate(disk.length);
        extents.stream()
                .filter(extent -> !extent.zero())
                .forEach(extent -> data.put(
                        disk, (int) extent.startAddress() * BLOCK_BYTES, (int) extent.countBlocks() * BLOCK_BYTES));
        return BlockBatch.create(extents, Arrays.copyOf(data.array(), data.position()));
    }

    private static byte[] mutateBytes(byte[] bytes, Random random) {
        byte[] mutated =
                Arrays.copyOf(bytes, random.nextInt(8) == 0 ? random.nextInt(1, 2 * bytes.length) : bytes.length);
        // Lengths and counts are near the start.
        mutated[random.nextInt(random.nextBoolean() ? mutated.length : Math.min(16, mutated.length))] =
                (byte) random.nextInt();
        return mutated;
    }

    /** Keeps both zstd frames valid. */
    private static byte[] mutateHeader(byte[] encoding, Random random) {
        ByteBuffer input = ByteBuffer.wrap(encoding);
        byte[] frame = new byte[input.getInt()];
        input.get(frame);
        byte[] mutated = Zstd.compress(mutateBytes(Zstd.decompress(frame), random));
        return ByteBuffer.allocate(Integer.BYTES + mutated.length + input.remaining())
                .putInt(mutated.length)
                .put(mutated)
                .put(input)
                .array();
    }

    private static ChunkPayload encodePlain(BlockBatch batch) {
        return ChunkCodec.encodeBlocks(batch, BlockBatch.EMPTY, BlockBatch.EMPTY);
    }

    private static ChunkPayload wrapEncoding(byte[] encoding) {
        return new ChunkPayload(BlockBatch.EMPTY, encoding, List.of(), List.of());
    }

    private static BlockBatch decompressFrame(byte[] frame) {
        return ChunkCodec.decodeBlocks(wrapEncoding(frame), BlockBatch.EMPTY, BlockBatch.EMPTY);
    }
}
