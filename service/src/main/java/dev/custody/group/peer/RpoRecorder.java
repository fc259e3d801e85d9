package dev.custody.group.peer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RpoMark;
import dev.custody.mirror.Layout;
import dev.custody.model.FeatureLevels;
import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Cause;
import dev.custody.model.RpoHistory.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Samples the age of the oldest unmirrored write on each advance of the primary, and logs the {@link RpoHistory}: at once when
 * the verdict changes, each minute under writes, and otherwise rarely.
 */
public final class RpoRecorder {
    private static final long BUSY_LOG_INTERVAL_MILLIS = 60_000;
    private static final long IDLE_LOG_INTERVAL_MILLIS = 900_000;

    /** Exceeds the interval of an idle primary's samples. A longer one is a pause, of which only a breach is recorded. */
    private static final long MAX_SAMPLE_INTERVAL_MILLIS = 30_000;

    /** A larger difference between the two clocks' progress is a step of the wall clock. */
    private static final long MAX_CLOCK_DIFFERENCE_MILLIS = 2_000;

    private static final long MAX_FAILOVER_MILLIS = 60_000;

    /** {@code isKnown} is false if nothing shows that the group is within its RPO, nor that it is not. */
    private record Verdict(boolean isKnown, @Nullable Cause cause) {
        static final Verdict UNKNOWN = new Verdict(false, null);
        static final Verdict WITHIN = new Verdict(true, null);
    }

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final long startMillis;

    /** The time up to the last sample that is not logged yet; null while the verdict is unknown. */
    private @Nullable Segment segment;

    private @Nullable Long sampleMillis;
    private long sampleWallClockMillis;
    private long sampleAgeMillis;

    /** The monotonic time at which the segment must be logged. */
    private long logMillis;

    public RpoRecorder(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
        this.startMillis = context.getLoop().getMonotonicMillis();
    }

    public void advance(long nowMillis) {
        long wallClockMillis = context.getLoop().getWallClockMillis();
        long ageMillis = mirror.measureAgeMillis();
        long rpoMillis = context.getCommitted().getRpoMillis();
        boolean isFirstSample = sampleMillis == null;
        long elapsedMillis = sampleMillis == null ? 0 : nowMillis - sampleMillis;
        RpoMark mark = context.getProposed().findRpoMark();
        boolean hasClockStepped = !isFirstSample
                && Math.abs(wallClockMillis - sampleWallClockMillis - elapsedMillis) > MAX_CLOCK_DIFFERENCE_MILLIS;
        boolean wasPaused = elapsedMillis > MAX_SAMPLE_INTERVAL_MILLIS;
        long gapStartMillis =
                isFirstSample ? findLoggedEndMillis() : hasClockStepped ? wallClockMillis : sampleWallClockMillis;
        boolean wasBreached = mark != null && mark.cause() != null;
        if (isFirstSample) {
            segment = continueMark(mark, wallClockMillis, rpoMillis);
        } else if (segment != null && (wasPaused || hasClockStepped)) {
            logSegments(List.of(segment), null, nowMillis);
            mark = null;
        }
        Verdict verdict = judgeState(nowMillis, ageMillis, rpoMillis);
        Segment previous = segment;
        long endMillis = previous == null ? wallClockMillis : Math.max(wallClockMillis, previous.endMillis());
        if (previous != null
                && verdict.equals(new Verdict(true, previous.cause()))
                && previous.rpoMillis() == rpoMillis
                && !(isFirstSample && verdict.cause() != null)) {
            Segment extended =
                    previous.extendTo(endMillis, Math.max(ageMillis, estimatePeakAge(previous, elapsedMillis)));
            segment = extended;
            if (extended.maxAgeMillis() > 0) {
                logMillis = Math.min(logMillis, nowMillis + BUSY_LOG_INTERVAL_MILLIS);
            }
            if (nowMillis >= logMillis) {
                logSegments(List.of(extended), Segment.createEmpty(endMillis, rpoMillis, extended.cause()), nowMillis);
            }
        } else if (previous != null || verdict.isKnown() || mark != null) {
            // No breach can end while its primary is paused.
            long excessMillis = wasPaused && wasBreached ? elapsedMillis : ageMillis - rpoMillis;
            long changeMillis = findChangeMillis(verdict, previous, gapStartMillis, endMillis, excessMillis);
            List<Segment> segments = new ArrayList<>();
            if (previous != null) {
                segments.add(previous.extendTo(
                        changeMillis, estimatePeakAge(previous, changeMillis - previous.endMillis())));
            }
            if (verdict.isKnown()) {
                boolean wasUnavailable = (isFirstSample || wasPaused)
                        && verdict.cause() != null
                        && changeMillis < endMillis
                        && !wasBreached;
                segments.add(Segment.createEmpty(
                                changeMillis, rpoMillis, wasUnavailable ? Cause.UNAVAILABLE : verdict.cause())
                        .extendTo(endMillis, ageMillis));
            }
            logSegments(
                    segments,
                    verdict.isKnown() ? Segment.createEmpty(endMillis, rpoMillis, verdict.cause()) : null,
                    nowMillis);
        }
        sampleMillis = nowMillis;
        sampleWallClockMillis = wallClockMillis;
        sampleAgeMillis = ageMillis;
    }

    /** Describes the proposed state, and the time since its last segment. */
    public GroupReply.RpoRecord describeHistory(long sinceMillis) {
        advance(context.getLoop().getMonotonicMillis());
        GroupState state = context.getProposed();
        RpoHistory history =
                segment == null ? state.getRpoHistory() : state.extendRpoHistory(limitToFeatureLevel(segment));
        Layout layout = state.getChain().getLayout();
        long incarnation =
                layout != null ? layout.getIncarnation() : requireNonNullElse(history.findLatestIncarnation(), 0L);
        Layout.Deletion deletion = layout == null ? null : layout.lastDeletion();
        Map<Long, RpoHistory> parts = history.splitByIncarnation(incarnation);
        RpoHistory present = requireNonNull(parts.remove(incarnation));
        List<GroupReply.FormerRpoRecord> formerRecords = new ArrayList<>();
        parts.forEach((formerIncarnation, part) -> {
            boolean hasKnownLabels = deletion != null && deletion.previousEpoch() == formerIncarnation;
            formerRecords.add(new GroupReply.FormerRpoRecord(
                    formerIncarnation,
                    hasKnownLabels,
                    hasKnownLabels ? requireNonNull(deletion).labels() : Map.of(),
                    part.selectSince(sinceMillis)));
        });
        formerRecords.removeIf(record -> record.history().recorded().isEmpty());
        return new GroupReply.RpoRecord(present.selectSince(sinceMillis), incarnation, formerRecords);
    }

    /**
     * The previous primary would have logged a breach, and none can end without a primary, so the present age decides the time
     * since its mark. That fails after a restart of all replicas, whose ages are estimates.
     */
    private @Nullable Segment continueMark(@Nullable RpoMark mark, long wallClockMillis, long rpoMillis) {
        if (mark == null
                || mark.epoch() != getEpoch()
                || mark.resumedTerm() != context.getResumption().resumedTerm()) {
            return null;
        }
        long markAgeMillis = wallClockMillis - mark.timeMillis();
        if (markAgeMillis < -MAX_CLOCK_DIFFERENCE_MILLIS
                || markAgeMillis > IDLE_LOG_INTERVAL_MILLIS + MAX_FAILOVER_MILLIS) {
            return null;
        }
        logMillis = context.getLoop().getMonotonicMillis() + Math.max(0, IDLE_LOG_INTERVAL_MILLIS - markAgeMillis);
        return Segment.createEmpty(mark.timeMillis(), rpoMillis, mark.cause());
    }

    /** A breach by age began when the age passed the RPO. Any other time between two samples gets the worse verdict. */
    private static long findChangeMillis(
            Verdict verdict, @Nullable Segment previous, long gapStartMillis, long endMillis, long excessMillis) {
        if (previous == null) {
            return verdict.cause() != null && excessMillis > 0
                    ? Math.min(endMillis, Math.max(gapStartMillis, endMillis - excessMillis))
                    : endMillis;
        }
        if (previous.cause() != null) {
            return endMillis;
        }
        return verdict.cause() != null && excessMillis > 0
                ? Math.max(previous.endMillis(), endMillis - excessMillis)
                : previous.endMillis();
    }

    /** The age went on rising after the last sample, until the standby's acknowledgement. */
    private long estimatePeakAge(Segment current, long elapsedMillis) {
        long ageMillis = sampleAgeMillis == 0 ? 0 : sampleAgeMillis + elapsedMillis;
        return current.cause() == null ? Math.min(ageMillis, current.rpoMillis()) : ageMillis;
    }

    private Verdict judgeState(long nowMillis, long ageMillis, long rpoMillis) {
        GroupState state = context.getCommitted();
        if (state.getCustody().current().isStandby() || state.isDeleted() || mirror.isDrill()) {
            return Verdict.UNKNOWN;
        }
        boolean isTooOld = ageMillis > rpoMillis;
        Verdict previous = segment == null ? Verdict.UNKNOWN : new Verdict(true, segment.cause());
        return switch (MirrorPhase.classifyState(state, false)) {
            case RECEIVING, AT_FORK -> Verdict.UNKNOWN;
            case SPLIT, STANDING_DOWN -> new Verdict(true, Cause.SPLIT);
            case STANDBY_AT_FORK -> new Verdict(true, Cause.RESYNCING);
            case NO_COMMON_SNAPSHOT -> new Verdict(true, Cause.NO_COMMON_SNAPSHOT);
            // A new group has its RPO to reach the standby.
            case RESTORING, NO_PEER_RECORD, STANDBY_EMPTY ->
                isTooOld || previous.isKnown() ? new Verdict(true, Cause.SEEDING) : Verdict.UNKNOWN;
            case PAUSED ->
                isTooOld || previous.cause() != null
                        ? new Verdict(true, Cause.PAUSED)
                        : judgeAge(nowMillis, rpoMillis, previous, false);
            case HANDOVER, STANDBY_AT_EARLIER_EPOCH, STANDBY_AT_CURRENT_EPOCH ->
                isTooOld
                        ? new Verdict(true, findCauseOfAge(nowMillis, previous))
                        : judgeAge(nowMillis, rpoMillis, previous, mirror.isPeerReachable());
        };
    }

    /** A standby that has been silent for longer than the RPO may be lost, even if no write is missing there. */
    private Verdict judgeAge(long nowMillis, long rpoMillis, Verdict previous, boolean isStandbyConfirmed) {
        boolean isStillWithin = previous.equals(Verdict.WITHIN)
                && mirror.measureSilenceMillis(nowMillis) <= Math.max(rpoMillis, PeerContact.MAX_FAILOVER_MILLIS);
        return mirror.measureStandbyAgeMillis() <= rpoMillis && (isStandbyConfirmed || isStillWithin)
                ? Verdict.WITHIN
                : Verdict.UNKNOWN;
    }

    private Cause findCauseOfAge(long nowMillis, Verdict previous) {
        if (mirror.getSender().isBlockedByDamage()) {
            return Cause.SOURCE_DAMAGED;
        }
        if (mirror.isPeerReachable()) {
            return mirror.isStandbyFull() ? Cause.STANDBY_FULL : Cause.SLOW_TRANSFER;
        }
        // A new primary has had no answer yet.
        return nowMillis - startMillis < GroupMirror.PEER_CHECK_TIMEOUT.toMillis()
                ? requireNonNullElse(previous.cause(), Cause.UNAVAILABLE)
                : Cause.PEER_UNREACHABLE;
    }

    private long findLoggedEndMillis() {
        List<RpoHistory.Period> periods = context.getProposed().getRpoHistory().recorded();
        return periods.isEmpty() ? Long.MIN_VALUE : periods.getLast().endMillis();
    }

    private Segment limitToFeatureLevel(Segment current) {
        return context.hasFeatureLevel(FeatureLevels.SECOND) ? current : current.withoutPeaks();
    }

    private void logSegments(List<Segment> segments, @Nullable Segment next, long nowMillis) {
        segment = next;
        // The hash spreads the entries of groups that were created together.
        logMillis = nowMillis
                + (next != null && next.cause() != null
                        ? BUSY_LOG_INTERVAL_MILLIS
                        : IDLE_LOG_INTERVAL_MILLIS
                                - Math.floorMod(context.getGroupId().hashCode(), BUSY_LOG_INTERVAL_MILLIS));
        context.propose(new GroupCommand.RecordRpo(
                segments.stream().map(this::limitToFeatureLevel).toList(),
                next == null
                        ? null
                        : new RpoMark(
                                next.endMillis(),
                                next.cause(),
                                getEpoch(),
                                context.getResumption().resumedTerm())));
    }

    private long getEpoch() {
        return context.getCommitted().getCustody().current().epoch();
    }
}
