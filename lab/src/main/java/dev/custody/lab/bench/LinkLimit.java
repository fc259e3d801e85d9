package dev.custody.lab.bench;

import dev.custody.lab.link.LinkSettings;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * The time that the link alone needs: each direction sends its groups' blocks smallest first, at the full rate, with no
 * overhead, compression or delay.
 */
record LinkLimit(long payloadBytes, double meanSeconds, double lastSeconds) {
    /** {@code directions} holds, for each direction in use, the bytes of each of its groups. */
    static LinkLimit computeLimit(Collection<List<Long>> directions, LinkSettings link) {
        LongSummaryStatistics completionBytes = new LongSummaryStatistics();
        long payloadBytes = 0;
        for (List<Long> groupBytes : directions) {
            long sentBytes = 0;
            for (long byteCount : groupBytes.stream().sorted().toList()) {
                sentBytes += byteCount;
                completionBytes.accept(sentBytes);
            }
            payloadBytes += sentBytes;
        }
        return new LinkLimit(
                payloadBytes,
                link.computeTransferSeconds(completionBytes.getSum()) / completionBytes.getCount(),
                link.computeTransferSeconds(completionBytes.getMax()));
    }
}
