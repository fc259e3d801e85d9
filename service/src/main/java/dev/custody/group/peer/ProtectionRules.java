package dev.custody.group.peer;

import dev.custody.model.Protection;
import dev.custody.model.WriteRestriction;

/** The pure function from a group's condition to its protection and its write restriction. */
final class ProtectionRules {
    /** Covers the time from the decision until the client has the reply. */
    static final int ACKNOWLEDGEMENT_MARGINS_PER_RPO = 30;

    /**
     * @param isBounded whether the policy holds the RPO now
     * @param isSuspended whether a suspension is logged or proposed, even one that the policy disregards
     * @param ageMillis an upper bound on the age of the oldest acknowledged write that the standby lacks
     * @param isIsolated whether the group needs a {@link WriteLease}, and can get none
     */
    record Condition(
            MirrorPhase phase,
            PeerContact.State contact,
            boolean isBounded,
            boolean isSuspended,
            long ageMillis,
            long rpoMillis,
            boolean isStandbyFull,
            boolean isSourceDamaged,
            boolean isPacing,
            boolean isIsolated) {}

    record Assessment(Protection protection, WriteRestriction restriction) {}

    private ProtectionRules() {}

    static Assessment assessCondition(Condition condition) {
        Protection protection = computeProtection(condition);
        return new Assessment(
                protection != Protection.PROTECTED && condition.isSourceDamaged()
                        ? Protection.SOURCE_DAMAGED
                        : protection,
                condition.isIsolated()
                        ? WriteRestriction.ISOLATED
                        : computeRestriction(
                                condition.isBounded(),
                                condition.ageMillis(),
                                condition.rpoMillis(),
                                condition.isPacing()));
    }

    /** The part of {@link #assessCondition} that each write's acknowledgement needs. */
    static WriteRestriction computeRestriction(boolean isBounded, long ageMillis, long rpoMillis, boolean isPacing) {
        if (isBounded && ageMillis > rpoMillis - rpoMillis / ACKNOWLEDGEMENT_MARGINS_PER_RPO) {
            return WriteRestriction.HELD;
        }
        return isPacing ? WriteRestriction.PACED : WriteRestriction.NONE;
    }

    private static Protection computeProtection(Condition condition) {
        Protection recorded = computeRecordedProtection(condition);
        boolean isRecordUncommitted = condition.contact() == PeerContact.State.RECORD_UNCOMMITTED;
        return switch (condition.phase()) {
            case STANDING_DOWN, SPLIT -> recorded;
            case PAUSED, RESTORING -> isRecordUncommitted ? Protection.UNKNOWN : recorded;
            case NO_PEER_RECORD ->
                switch (condition.contact()) {
                    case RECORD_UNCOMMITTED -> Protection.UNKNOWN;
                    case NO_LINK -> Protection.PEER_UNREACHABLE;
                    default -> recorded;
                };
            default ->
                switch (condition.contact()) {
                    case ANSWERING -> recorded;
                    case RECORD_UNCOMMITTED, CONNECTING -> Protection.UNKNOWN;
                    // The standby's replicas keep its snapshot while it changes its primary.
                    case FAILING_OVER -> recorded == Protection.PROTECTED ? recorded : Protection.PEER_UNREACHABLE;
                    case SILENT, NO_LINK -> Protection.PEER_UNREACHABLE;
                };
        };
    }

    /** Returns the protection if the peer's logged record is current. */
    private static Protection computeRecordedProtection(Condition condition) {
        boolean isFull = condition.isStandbyFull();
        return switch (condition.phase()) {
            case STANDING_DOWN, AT_FORK -> Protection.RESYNCING;
            case SPLIT -> Protection.SPLIT;
            case PAUSED -> Protection.PAUSED;
            case RESTORING, NO_PEER_RECORD -> Protection.SEEDING;
            case RECEIVING -> Protection.UNKNOWN;
            case NO_COMMON_SNAPSHOT -> Protection.NO_COMMON_SNAPSHOT;
            case STANDBY_AT_FORK -> isFull ? Protection.STANDBY_FULL : Protection.RESYNCING;
            case STANDBY_EMPTY -> isFull ? Protection.STANDBY_FULL : Protection.SEEDING;
            case HANDOVER, STANDBY_AT_EARLIER_EPOCH -> isFull ? Protection.STANDBY_FULL : Protection.CATCHING_UP;
            case STANDBY_AT_CURRENT_EPOCH -> {
                if (isFull) {
                    yield Protection.STANDBY_FULL;
                }
                yield condition.ageMillis() <= condition.rpoMillis() && !condition.isSuspended()
                        ? Protection.PROTECTED
                        : Protection.CATCHING_UP;
            }
        };
    }
}
