package dev.custody.replication;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.AddressRange;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import java.util.List;

/**
 * Reads again what a replica has found damaged or lost, and ends the marks of what is intact. Read errors can end, and they
 * can mark all replicas at once, so that none is left to repair the others.
 */
final class DamageVerifier {
    private static final int MIN_DELAY_TICKS = 8;
    private static final int MAX_DELAY_TICKS = 240;

    /** The pause is at least this many times the duration of a verification. */
    private static final int PAUSE_RATIO = 4;

    /** Too many repairs at once would mark the copy as damaged. */
    private static final int MAX_RECHECKED_BLOCK_COUNT = 4;

    private static final int MAX_READ_BYTES = 1 << 20;
    private static final long NO_DAMAGE = -1;

    private final ReplicationContext context;
    private final Replica replica;
    private long firstDamageTick = NO_DAMAGE;
    private long nextTick;
    private long startTick;
    private boolean isRunning;

    DamageVerifier(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    void reconcileState() {
        LocalCopy copy = replica.getCopy();
        if (isRunning) {
            return;
        }
        if (!copy.isDamaged() && getLostBlocks().isEmpty()) {
            firstDamageTick = NO_DAMAGE;
        } else if (firstDamageTick == NO_DAMAGE) {
            firstDamageTick = context.getTickCount();
            nextTick = firstDamageTick + MIN_DELAY_TICKS;
        } else if (context.getTickCount() >= nextTick
                && !replica.isReceivingImage()
                && !replica.getHoleVerifier().isPending()) {
            // A copy that has failed its hole check reads without an error, and is wrong.
            isRunning = true;
            startTick = context.getTickCount();
            if (copy.needsFullVerification()) {
                verifyLog(copy, 0, copy.getLog().getLastIndex(), copy.getUnlimitedDamageCount());
            } else {
                verifyRanges(copy);
            }
        }
    }

    private void verifyRanges(LocalCopy copy) {
        List<AddressRange> ranges =
                AddressRange.mergeRanges(copy.listKnownRanges(), getLostBlocks().listRanges());
        copy.getStore().verifyRanges(ranges, damagedRanges -> {
            if (isCurrent(copy)) {
                List<AddressRange> intactRanges = AddressRange.subtractRanges(ranges, damagedRanges);
                copy.unmarkRanges(intactRanges);
                intactRanges.forEach(getLostBlocks()::removeAddresses);
                // Each failed read asks the peers again, before a move or a discard deletes the only intact copy.
                getLostBlocks()
                        .listDoubtfulBlocks(replica.getRepairer().listCurrentPeers(), MAX_RECHECKED_BLOCK_COUNT)
                        .forEach(copy.getStore()::scrubRange);
            }
            finishVerification();
        });
    }

    private void verifyLog(LocalCopy copy, long previousIndex, long lastIndex, long damageCount) {
        GroupLog log = copy.getLog();
        long index = Math.max(previousIndex + 1, log.getFirstIndex());
        if (!isCurrent(copy)) {
            finishVerification();
        } else if (index > Math.min(lastIndex, log.getLastIndex())) {
            verifyAllAddresses(copy, damageCount);
        } else {
            List<LogEntry> cachedEntries = log.readCachedEntries(index, MAX_READ_BYTES);
            if (cachedEntries.isEmpty()) {
                log.readEntriesInBackground(
                        index,
                        MAX_READ_BYTES,
                        entries -> verifyLog(copy, entries.getLast().index(), lastIndex, damageCount),
                        _ -> finishVerification());
            } else {
                context.loop()
                        .execute(() -> verifyLog(copy, cachedEntries.getLast().index(), lastIndex, damageCount));
            }
        }
    }

    private void verifyAllAddresses(LocalCopy copy, long damageCount) {
        copy.getStore().verifyRanges(List.of(new AddressRange(0, END_ADDRESS)), damagedRanges -> {
            boolean isFinished =
                    damagedRanges.isEmpty() || damagedRanges.getLast().endAddress() < END_ADDRESS;
            if (isCurrent(copy)
                    && isFinished
                    && copy.needsFullVerification()
                    && copy.getUnlimitedDamageCount() == damageCount) {
                copy.limitDamage(damagedRanges);
            }
            finishVerification();
        });
    }

    /** An image in progress replaces the marked ranges, and its basis must stay as it was offered. */
    private boolean isCurrent(LocalCopy copy) {
        return copy.equals(replica.getCopy()) && !replica.isClosed() && !replica.isReceivingImage();
    }

    private void finishVerification() {
        long tick = context.getTickCount();
        isRunning = false;
        nextTick = tick
                + Math.max(
                        PAUSE_RATIO * (tick - startTick),
                        Math.clamp((tick - firstDamageTick) / 4, MIN_DELAY_TICKS, MAX_DELAY_TICKS));
    }

    private LostBlocks getLostBlocks() {
        return replica.getRepairer().getLostBlocks();
    }
}
