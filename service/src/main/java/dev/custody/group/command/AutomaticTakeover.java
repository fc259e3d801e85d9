package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.TakeoverDamping;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerReport;
import dev.custody.model.AuditEvent;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a standby take over after its peer has been silent for the spec's period. It acts only if the peer's last word
 * was that the group is protected, so a flapping link that never lets the mirror catch up causes no takeover. With a
 * witness, it also waits until the peer's leases have ended, and limits the loss.
 */
public final class AutomaticTakeover {
    /** Each automatic takeover of either region within this time extends the period. */
    private static final Duration DAMPING_WINDOW = Duration.ofDays(1);

    private static final Duration DAMPING_LOG_INTERVAL = Duration.ofMinutes(10);

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final GroupActions actions;

    /** The monotonic time at which the logged {@link TakeoverDamping} was current. */
    private long dampingMillis;

    public AutomaticTakeover(PrimaryContext context, GroupMirror mirror, GroupActions actions) {
        this.context = context;
        this.mirror = mirror;
        this.actions = actions;
        this.dampingMillis = context.getLoop().getMonotonicMillis();
    }

    public void advance(long nowMillis) {
        GroupState state = context.getProposed();
        updateDamping(nowMillis, state);
        Long periodMillis = findPeriodMillis(state);
        boolean shouldBeArmed = periodMillis != null && !context.getRegions().replaced() && isPeerProtected(state);
        if (shouldBeArmed != state.isTakeoverArmed()) {
            context.propose(new GroupCommand.ArmTakeover(shouldBeArmed));
        } else if (shouldBeArmed
                && hasSilenceLasted(nowMillis, requireNonNull(periodMillis))
                && !mirror.getLinkHandover().isHandoverExpected()
                && mirror.getTakeoverLoss().isWithinLimit(nowMillis)
                && mirror.getStandbyLease().confirmLeasesEnded(nowMillis)) {
            takeOver();
        }
    }

    /** Returns null unless the region is a complete standby of an active peer, and the spec allows the takeover. */
    private static @Nullable Long findPeriodMillis(GroupState state) {
        RegionCustody custody = state.getCustody();
        Layout layout = state.getChain().getLayout();
        boolean isEligible = custody.current().isStandby()
                && !custody.atFork()
                && custody.demotion() == null
                && custody.peer() != null
                && custody.peer().custody().isActive();
        return isEligible && layout != null ? layout.spec().autoTakeoverMillis() : null;
    }

    /** A peer without a quorum still sends queries, in which only a pause and the spec are committed state. */
    private boolean isPeerProtected(GroupState state) {
        PeerReport lastReport = mirror.findPeerReport();
        if (lastReport != null && (lastReport.protection() == Protection.PAUSED || lastReport.lacksAutoTakeover())) {
            return false;
        }
        PeerReport answer = mirror.findAnsweredReport();
        if (answer == null) {
            return state.isTakeoverArmed();
        }
        if (answer.protection() == Protection.PEER_UNREACHABLE || answer.protection() == Protection.UNKNOWN) {
            // The peer's primary has had no answer yet, as after any failover there.
            long rpoMillis = requireNonNull(state.getChain().getLayout()).spec().rpoMillis();
            return state.isTakeoverArmed() && answer.ageMillis() <= rpoMillis;
        }
        return answer.protection() == Protection.PROTECTED;
    }

    private boolean hasSilenceLasted(long nowMillis, long periodMillis) {
        TakeoverDamping damping = context.getProposed().getTakeoverDamping();
        return mirror.hasSilenceLasted(nowMillis, periodMillis)
                && mirror.hasSilenceLasted(nowMillis, damping.extendPeriod(periodMillis));
    }

    /** No wall clock counts, so time without a primary and the part that a primary has not logged only lengthen the window. */
    private void updateDamping(long nowMillis, GroupState state) {
        TakeoverDamping logged = state.getTakeoverDamping();
        TakeoverDamping updated = logged.subtractTime(nowMillis - dampingMillis);
        PeerReport report = mirror.findPeerReport();
        if (report != null) {
            updated =
                    updated.mergeWithPeer(new TakeoverDamping(report.dampingEpoch(), report.dampingRemainingMillis()));
        }
        RegionCustody custody = state.getCustody();
        if (custody.splitBrainRisk()) {
            updated = countIfAutomatic(updated, custody.current());
            updated = custody.peer() == null
                    ? updated
                    : countIfAutomatic(updated, custody.peer().custody());
        }
        Layout layout = state.getChain().getLayout();
        if (layout != null && layout.getDeletionEpoch() >= updated.lastEpoch()) {
            // Those takeovers belong to a former group of this name.
            updated = new TakeoverDamping(updated.lastEpoch(), List.of());
        }
        if (updated.lastEpoch() != logged.lastEpoch()
                || updated.remainingMillis().size() != logged.remainingMillis().size()
                || (!logged.remainingMillis().isEmpty()
                        && nowMillis - dampingMillis >= DAMPING_LOG_INTERVAL.toMillis())) {
            dampingMillis = nowMillis;
            context.propose(new GroupCommand.SetTakeoverDamping(updated));
        }
    }

    private static TakeoverDamping countIfAutomatic(TakeoverDamping damping, CustodyRecord custody) {
        return custody.isAutomaticTakeover() && custody.epoch() > damping.lastEpoch()
                ? damping.addTakeover(custody.epoch(), DAMPING_WINDOW.toMillis())
                : damping;
    }

    /** A forced takeover decides at once. The job API refuses a request ID of this form, so none can collide. */
    private void takeOver() {
        var attempt = context.createAttempt(
                CustodyRecord.AUTOMATIC_REQUEST_ID_PREFIX + context.generateId(), 1, AuditEvent.AUTOMATIC_ACTOR);
        actions.takeOver(new GroupRequest.TakeOver(attempt, true), _ -> {});
    }
}
