package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates the blocks of a write from seeds and addresses, so that the model needs to store no data. */
public sealed interface BlockContent {
    /** Appends one block to {@code target}. */
    void generateBlock(long address, ByteBuffer target);

    private static SplittableRandom createRandom(long seed, long blockIndex) {
        // The index is mixed first: seeds that differ by a small number would otherwise share blocks.
        return new SplittableRandom(seed ^ new SplittableRandom(blockIndex).nextLong());
    }

    record RandomBytes(long seed) implements BlockContent {
        @Override
        public void generateBlock(long address, ByteBuffer target) {
            SplittableRandom random = createRandom(seed, address);
            for (int wordIndex = 0; wordIndex < BLOCK_BYTES / Long.BYTES; wordIndex++) {
                target.putLong(random.nextLong());
            }
        }
    }

    /** 64-byte binary rows, which compress 2.1:1 with zstd level 1. */
    record OrderRows(long seed) implements BlockContent {
        private static final int ROW_BYTES = 64;
        private static final List<byte[]> ORDER_STATES = Stream.of("accepted", "invoiced", "shipping", "returned")
                .map(text -> text.getBytes(US_ASCII))
                .toList();

        @Override
        public void generateBlock(long address, ByteBuffer target) {
            SplittableRandom random = createRandom(seed, address);
            long firstOrderId = random.nextLong(1L << 40);
            long timeMillis = random.nextLong(1L << 41);
            for (int rowIndex = 0; rowIndex < BLOCK_BYTES / ROW_BYTES; rowIndex++) {
                timeMillis += random.nextInt(200);
                int customerId = random.nextInt(1_000_000);
                int productId = random.nextInt(5_000);
                long amountCents = random.nextInt(50_000);
                target.putLong(firstOrderId + rowIndex)
                        .putLong(timeMillis)
                        .putLong(customerId)
                        .putLong(productId)
                        .putLong(amountCents)
                        .put(ORDER_STATES.get(random.nextInt(ORDER_STATES.size())))
                        // A UUID.
                        .putLong(random.nextLong())
                        .putLong(random.nextLong());
            }
        }
    }

    /**
     * 128-byte rows of a key, {@code hexWordCount} words of random hexadecimal digits, and constant text. A block depends
     * on its distance from {@code originAddress}, so another disk can hold the same blocks at other addresses.
     *
     * @param editedRowCount the rows of each block in which {@code editSeed} replaces a field
     */
    record TextRows(long seed, long originAddress, int hexWordCount, long editSeed, int editedRowCount)
            implements BlockContent {
        private static final int ROW_BYTES = 128;
        private static final int ROW_COUNT = BLOCK_BYTES / ROW_BYTES;
        private static final byte[] ROW_TEMPLATE =
                "{\"state\":\"placed\",\"payment\":\"card\",\"address\":\"Station Street\"}"
                        .repeat(3)
                        .getBytes(US_ASCII);

        TextRows(long seed, long originAddress, int hexWordCount) {
            this(seed, originAddress, hexWordCount, 0, 0);
        }

        TextRows editRows(long newEditSeed, int rowCount) {
            return new TextRows(seed, originAddress, hexWordCount, newEditSeed, rowCount);
        }

        @Override
        public void generateBlock(long address, ByteBuffer target) {
            int blockPosition = target.position();
            SplittableRandom random = createRandom(seed, address - originAddress);
            long firstKey = random.nextLong(1L << 24);
            for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
                target.putLong(firstKey + rowIndex);
                for (int wordIndex = 0; wordIndex < hexWordCount; wordIndex++) {
                    target.putLong(drawHexWord(random));
                }
                target.put(ROW_TEMPLATE, 0, ROW_BYTES - (1 + hexWordCount) * Long.BYTES);
            }
            if (editedRowCount == 0) {
                return;
            }
            SplittableRandom editRandom = createRandom(editSeed, address - originAddress);
            // Like a log sequence number in a page header, this distinguishes every version of the block.
            target.putLong(blockPosition, editRandom.nextLong());
            for (int editIndex = 0; editIndex < editedRowCount; editIndex++) {
                int wordIndex = 1 + editRandom.nextInt(hexWordCount);
                target.putLong(
                        blockPosition + editRandom.nextInt(ROW_COUNT) * ROW_BYTES + wordIndex * Long.BYTES,
                        drawHexWord(editRandom));
            }
        }

        /** Returns 8 ASCII hexadecimal digits. */
        private static long drawHexWord(SplittableRandom random) {
            long everyByte = 0x0101010101010101L;
            long digits = random.nextLong() & (0xf * everyByte);
            long letterFlags = ((digits + 6 * everyByte) >>> 4) & everyByte;
            return digits + '0' * everyByte + letterFlags * ('a' - '0' - 10);
        }
    }
}
