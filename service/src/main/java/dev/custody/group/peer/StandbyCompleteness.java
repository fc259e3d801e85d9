package dev.custody.group.peer;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the last time at which a standby was known to hold every write of its peer. An idle group takes no snapshots,
 * so its routine custody exchanges are the evidence. The time is logged when contact is lost, and for a {@link TakeoverLoss}.
 */
final class StandbyCompleteness {
    private final PrimaryContext context;

    /** A monotonic time. */
    private @Nullable Long confirmedMillis;

    private long answerMillis;
    /** The {@link #confirmedMillis} that this primary logged last. */
    private @Nullable Long loggedMillis;

    StandbyCompleteness(PrimaryContext context) {
        this.context = context;
    }

    /**
     * Says until when the standby lacks no acknowledged write. Only this primary's own evidence gives an age, because no
     * other clock need agree with its clock.
     */
    String describeCompleteness() {
        if (confirmedMillis != null) {
            return String.format(Locale.ROOT, "%.1f s earlier", measureAgeMillis(confirmedMillis) / 1000.0);
        }
        GroupState state = context.getProposed();
        long snapshotMillis = state.getChain().getNewest().snapshot().timeMillis();
        return state.getCompleteUntilMillis() > snapshotMillis
                ? "at %s by a clock of {local}".formatted(Instant.ofEpochMilli(state.getCompleteUntilMillis()))
                : "at %s by a clock of {peer}".formatted(Instant.ofEpochMilli(snapshotMillis));
    }

    /**
     * Returns the age of that time, from the wall clocks if this primary has no evidence, or null without a snapshot. A final
     * snapshot is complete only if {@code isPeerAnswering}, because a silent peer may have taken the group back.
     */
    @Nullable
    Long findSnapshotAgeMillis(boolean isPeerAnswering) {
        GroupState state = context.getProposed();
        Snapshot newest = state.getChain().getNewest().snapshot();
        if (newest.isInitial()) {
            return null;
        }
        if (isPeerAnswering && state.getCustody().holdsFinalSnapshot(newest.id())) {
            return 0L;
        }
        return confirmedMillis != null
                ? measureAgeMillis(confirmedMillis)
                : Math.max(
                        0,
                        context.getLoop().getWallClockMillis()
                                - Math.max(newest.timeMillis(), state.getCompleteUntilMillis()));
    }

    /** The peer made {@code answer} under its lease, for a query that was first sent {@code queryAgeMillis} ago. */
    void recordAnswer(PeerReport answer, long queryAgeMillis) {
        GroupState state = context.getCommitted();
        boolean isFollowing = state.getCustody().current().isStandby()
                && !answer.record().custody().isStandby()
                && answer.record()
                        .snapshotIds()
                        .contains(state.getChain().getNewest().snapshot().id());
        if (isFollowing && answer.ageMillis() != PeerReport.UNKNOWN_AGE_MILLIS) {
            confirmedMillis = context.getLoop().getMonotonicMillis() - queryAgeMillis - answer.ageMillis();
            answerMillis = context.getLoop().getMonotonicMillis();
        }
    }

    void advance(boolean hasContact) {
        if (!context.getProposed().getCustody().current().isStandby()) {
            confirmedMillis = null;
            loggedMillis = null;
        } else if (!hasContact) {
            logIfAdvancedBy(1);
        }
    }

    boolean hasAnswerWithin(long maxAgeMillis) {
        return confirmedMillis != null && measureAgeMillis(answerMillis) < maxAgeMillis;
    }

    /** Like {@link #findSnapshotAgeMillis}, but uses the peer's clock only if this region has logged no time. */
    long measureConfirmedAgeMillis() {
        if (confirmedMillis != null) {
            return measureAgeMillis(confirmedMillis);
        }
        GroupState state = context.getProposed();
        long timeMillis = state.getCompleteUntilMillis() > 0
                ? state.getCompleteUntilMillis()
                : state.getChain().getNewest().snapshot().timeMillis();
        return context.getLoop().getWallClockMillis() - timeMillis;
    }

    void logIfAdvancedBy(long minAdvanceMillis) {
        if (confirmedMillis != null && (loggedMillis == null || confirmedMillis - loggedMillis >= minAdvanceMillis)) {
            loggedMillis = confirmedMillis;
            context.propose(new GroupCommand.RecordCompleteness(
                    context.getLoop().getWallClockMillis() - measureAgeMillis(confirmedMillis)));
        }
    }

    private long measureAgeMillis(long monotonicMillis) {
        return context.getLoop().getMonotonicMillis() - monotonicMillis;
    }
}
