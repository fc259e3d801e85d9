package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates a block from a seed and its address, so that the model needs to store no data. */
public enum DataKind {
    RANDOM,
    /** A page of 64-byte order rows, which compresses 2.1:1 with zstd level 1 and 1.7:1 with deflate. */
    DATABASE;

    private static final int ROW_BYTES = 64;
    private static final List<byte[]> ORDER_STATES = Stream.of("accepted", "invoiced", "shipping", "returned")
            .map(text -> text.getBytes(US_ASCII))
            .toList();

    /** Appends one block to {@code target}. */
    public void generateBlock(long contentSeed, long address, ByteBuffer target) {
        // The address is mixed first: seeds that differ by a small number would otherwise share blocks.
        SplittableRandom random = new SplittableRandom(contentSeed ^ new SplittableRandom(address).nextLong());
        if (this == RANDOM) {
            for (int wordIndex = 0; wordIndex < BLOCK_BYTES / Long.BYTES; wordIndex++) {
                target.putLong(random.nextLong());
            }
            return;
        }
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
