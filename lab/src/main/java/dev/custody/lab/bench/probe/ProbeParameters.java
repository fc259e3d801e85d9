package dev.custody.lab.bench.probe;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The options that all the processes of one probe share.
 *
 * @param directory null to measure the network alone
 */
record ProbeParameters(
        List<InetSocketAddress> replicas,
        int streamCount,
        @Nullable Path directory) {
    private static final int MAX_STREAM_COUNT = 256;

    ProbeParameters {
        if (streamCount < 1 || streamCount > MAX_STREAM_COUNT) {
            throw new IllegalArgumentException(
                    "--connections=%d must be between 1 and %d".formatted(streamCount, MAX_STREAM_COUNT));
        }
    }

    List<Integer> listStreamIndexes() {
        return IntStream.range(0, streamCount).boxed().toList();
    }
}
