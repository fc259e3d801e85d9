package dev.custody.control.ensemble;

import dev.custody.model.Wire;
import java.util.Comparator;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The end of a member's transaction log, ordered as in ZooKeeper's leader election.
 *
 * @param epoch ZooKeeper's {@code currentEpoch}, which is unrelated to custody epochs
 * @param zxid the last transaction logged; 0 for a newly initialized database, and -1 without a database
 */
public record History(@Wire(1) long epoch, @Wire(2) long zxid) implements Comparable<History> {
    static final History NONE = new History(-1, -1);
    static final History UNREACHABLE = new History(Long.MAX_VALUE, Long.MAX_VALUE);

    /** A forced recovery starts a new generation of epochs, so that it never reuses a zxid of an excluded member. */
    private static final int GENERATION_SHIFT = 16;

    private static final Comparator<History> ORDER =
            Comparator.comparingLong(History::epoch).thenComparingLong(History::zxid);

    public boolean isEmpty() {
        return zxid <= 0;
    }

    /** Returns the generation in which the transaction {@code zxid} was committed. */
    public static long extractGeneration(long zxid) {
        return ZxidUtils.getEpochFromZxid(zxid) >> GENERATION_SHIFT;
    }

    long getGeneration() {
        return Math.max(epoch, 0) >> GENERATION_SHIFT;
    }

    long getNextGenerationEpoch() {
        return (getGeneration() + 1) << GENERATION_SHIFT;
    }

    @Override
    public int compareTo(History other) {
        return ORDER.compare(this, other);
    }
}
