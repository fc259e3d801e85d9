package dev.custody.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Corrupts valid input for the fuzz tests. */
public final class ByteMutator {
    /** The number of cases of each fuzz test. */
    public static final int CASE_COUNT = Integer.getInteger("fuzz.cases", 1000);

    private static final int[] BOUNDARY_VALUES = {
        0, 1, -1, 4096, 65_536, 65_537, 32 << 20, (32 << 20) + 1, 40 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE
    };

    private ByteMutator() {}

    /** Returns a copy of {@code valid} with one to three mutations. */
    public static byte[] mutateBytes(byte[] valid, RandomGenerator random) {
        byte[] bytes = valid.clone();
        for (int remaining = random.nextInt(1, 4); remaining > 0 && bytes.length > Integer.BYTES; remaining--) {
            int index = random.nextInt(bytes.length);
            switch (random.nextInt(5)) {
                case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
                case 1 -> bytes[index] = (byte) random.nextInt();
                case 2 ->
                    ByteBuffer.wrap(bytes)
                            .putInt(
                                    Math.min(index, bytes.length - Integer.BYTES),
                                    BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
                case 3 -> System.arraycopy(bytes, index, bytes, random.nextInt(index + 1), bytes.length - index);
                default -> bytes = Arrays.copyOf(bytes, index);
            }
        }
        return bytes;
    }
}
