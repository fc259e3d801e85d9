package dev.custody.replication;

import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import dev.custody.replication.ReplicationMessage.LogReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pure queries and updates of placements. The protocol's central invariant: a boot named in {@code inSync} holds every
 * committed entry for as long as it runs, and its node holds them afterwards unless its disk is wiped or rolled back.
 */
final class Placements {
    static final int MIN_COPY_COUNT = 2;

    /** The terms of each generation are above all those of the earlier ones. */
    private static final int GENERATION_SHIFT = 40;

    private static final long TERM_OFFSET_MASK = (1 << 24) - 1;

    private Placements() {}

    static List<NodeId> createUnverifiedMembers(List<String> nodeNames) {
        return nodeNames.stream().map(NodeId::createUnverified).toList();
    }

    static int getMinInSyncCount(Placement placement) {
        return Math.min(MIN_COPY_COUNT, placement.replicas().size());
    }

    static List<String> listNames(List<NodeId> members) {
        return members.stream().map(NodeId::name).toList();
    }

    /** Returns the nodes that hold or should hold the group. */
    static List<String> listInvolvedNodes(Placement placement) {
        return Stream.of(
                        placement.replicas(),
                        listNames(placement.inSync()),
                        placement.recovery().listUnreadNodes())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Returns the nodes whose logs a comparison needs. */
    static List<String> listParticipants(Placement placement) {
        return placement.term() == 0 ? listInvolvedNodes(placement) : listNames(placement.inSync());
    }

    /** Returns the nodes that may hold the group if its placement has been rolled back. */
    static List<String> listPossibleHolders(Placement placement, Collection<String> storageNodes) {
        return Stream.concat(placement.listHolders().stream(), storageNodes.stream())
                .distinct()
                .toList();
    }

    /**
     * Returns whether a participant's copy holds every committed entry, unless its disk was rolled back. An accepted loss
     * of data makes outdated copies participants, so those count only with an entry of a later term. So can a region recovery.
     */
    static boolean isInSyncCopy(Placement placement, LogReport report) {
        return report.complete()
                && report.lastTerm() >= placement.recoveryTerm()
                && hasAcceptedPosition(placement, report);
    }

    /** Returns whether {@code report} has applied an entry that no undamaged one of {@code copies} has logged. */
    static boolean isOnlyHolderOfAppliedEntry(LogReport report, Collection<CopyReport> copies) {
        return copies.stream()
                .map(CopyReport::log)
                .filter(log -> !log.damaged())
                .allMatch(log -> log.lastIndex() < report.appliedIndex());
    }

    /** Returns whether the copy reaches the end of the log from which a recovery continues. It is true without such a log. */
    static boolean hasAcceptedPosition(Placement placement, LogReport report) {
        LogPosition acceptedPosition = placement.recovery().acceptedPosition();
        return acceptedPosition == null || !acceptedPosition.isAfter(report.getLastPosition());
    }

    /** Returns whether an operator has given up the node's copy, and the group has no second member yet. */
    static boolean isJustGivenUp(Placement placement, String nodeName) {
        RecoveryState recovery = placement.recovery();
        return recovery.acceptedPosition() != null && recovery.abandonedTerms().containsKey(nodeName);
    }

    static long raiseToGeneration(Placement placement, long term) {
        return Math.max(term, placement.recovery().generation() << GENERATION_SHIFT);
    }

    /**
     * Chooses the term after a log comparison. A placement from old media, a generation that two recoveries started from
     * the same disks, or the new placement of a forgotten group lacks some terms. The winner's random boot ID therefore
     * selects one of 16 million offsets, which identifies the history from here on.
     */
    static long chooseResumedTerm(Placement placement, long highestTerm, NodeId winner) {
        return raiseToGeneration(placement, highestTerm) + 1 + (winner.bootId() & TERM_OFFSET_MASK);
    }

    /** See {@link GroupRecovery#markForgotten}. It is true until the placement's first term. */
    static boolean isForgotten(Placement placement) {
        return placement.term() == 0 && placement.recovery().acceptedPosition() != null;
    }

    /** Returns whether the placement has no term yet, although a region recovery may have lost a history of the group. */
    static boolean mayHaveForgottenTerms(Placement placement) {
        return placement.term() == 0 && placement.recovery().awaitsAllNodes();
    }

    /** Returns whether no earlier primary can have served: the term began with empty logs, and without a recovery. */
    static boolean isFirstTerm(Placement placement) {
        return placement
                .recovery()
                .gaps()
                .equals(List.of(new RecoveryState.Gap(new LogPosition(0, 0), placement.term(), false)));
    }

    /** Returns whether {@code members} include a boot of every node that the controller lists. */
    static boolean coversReplicas(Placement placement, List<NodeId> members) {
        return listNames(members.stream().filter(NodeId::namesBoot).toList()).containsAll(placement.replicas());
    }

    /** Returns whether a node that may have the only intact copy of some data is not in sync. */
    static boolean lacksUnreadNode(Placement placement) {
        return placement.recovery().listUnreadNodes().stream()
                .anyMatch(name -> placement.inSync().stream()
                        .noneMatch(member -> member.namesBoot() && member.name().equals(name)));
    }

    /** Orders nodes as the controller lists them, followed by those that it no longer lists. */
    static Comparator<NodeId> orderByPreference(Placement placement) {
        return Comparator.<NodeId>comparingInt(node -> {
                    int index = placement.replicas().indexOf(node.name());
                    return index < 0 ? Integer.MAX_VALUE : index;
                })
                .thenComparing(NodeId::name);
    }

    static Placement replaceInSync(Placement placement, List<NodeId> inSync) {
        return replaceTerms(placement, placement.term(), placement.failoverTerm(), placement.primary(), inSync);
    }

    /** Starts the next term while the primary is running. */
    static Placement handOver(Placement placement, NodeId successor) {
        return replaceTerms(placement, placement.term() + 1, placement.failoverTerm(), successor, placement.inSync());
    }

    /** Starts {@code term} after a failure of the previous primary. */
    static Placement replaceTerm(Placement placement, long term, @Nullable NodeId primary, List<NodeId> inSync) {
        return replaceTerms(placement, term, term, primary, inSync);
    }

    private static Placement replaceTerms(
            Placement placement, long term, long failoverTerm, @Nullable NodeId primary, List<NodeId> inSync) {
        boolean isReplicated = inSync.stream().filter(NodeId::namesBoot).count() >= getMinInSyncCount(placement);
        return new Placement(
                placement.groupId(),
                placement.groupName(),
                placement.version(),
                placement.homeNode(),
                placement.replicas(),
                term,
                failoverTerm,
                primary,
                inSync.stream().sorted(orderByPreference(placement)).toList(),
                placement.recoveryTerm(),
                isReplicated ? placement.recovery().withAcceptedPosition(null) : placement.recovery(),
                placement.formerReplicas());
    }
}
