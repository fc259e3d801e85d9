package dev.custody.lab.bench.storm;

import dev.custody.lab.link.LinkSettings;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * The time that the link alone needs: each direction sends its groups' blocks smallest first, with no overhead,
 * compression or delay.
 */
record LinkLimit(long payloadBytes, double meanSeconds, double lastSeconds) {
    /**
     * What one group sends.
     *
     * @param payloadBytes the distinct blocks that it must send to be protected
     * @param steadyBytesPerSecond the writes that it also mirrors once it is protected
     */
    record Transfer(long payloadBytes, double steadyBytesPerSecond) {}

    /**
     * One direction of the link.
     *
     * @param precedingBytes other data that goes before the transfers
     * @param steadyBytesPerSecond other data that takes a constant part of the rate
     */
    record Direction(List<Transfer> transfers, double precedingBytes, double steadyBytesPerSecond) {
        /** Returns the same payloads with the whole link to themselves. */
        Direction removeOtherTraffic() {
            return new Direction(
                    transfers.stream()
                            .map(transfer -> new Transfer(transfer.payloadBytes(), 0))
                            .toList(),
                    0,
                    0);
        }
    }

    /**
     * A transfer ends at the time T at which the link has carried the preceding bytes, the payloads up to its own, and
     * all that the groups before it wrote until T. The times are infinite if those writes alone exceed the rate.
     */
    static LinkLimit computeLimit(Collection<Direction> directions, LinkSettings link) {
        DoubleSummaryStatistics completionSeconds = new DoubleSummaryStatistics();
        long payloadBytes = 0;
        for (Direction direction : directions) {
            double sentBytes = direction.precedingBytes();
            double freeBytesPerSecond =
                    link.rateBitsPerSecond() / (double) Byte.SIZE - direction.steadyBytesPerSecond();
            for (Transfer transfer : direction.transfers().stream()
                    .sorted(Comparator.comparingLong(Transfer::payloadBytes))
                    .toList()) {
                payloadBytes += transfer.payloadBytes();
                sentBytes += transfer.payloadBytes();
                completionSeconds.accept(
                        freeBytesPerSecond > 0 ? sentBytes / freeBytesPerSecond : Double.POSITIVE_INFINITY);
                freeBytesPerSecond -= transfer.steadyBytesPerSecond();
            }
        }
        return new LinkLimit(payloadBytes, completionSeconds.getAverage(), completionSeconds.getMax());
    }
}
