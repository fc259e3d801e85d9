package dev.custody.replication;

import dev.custody.model.FeatureLevels;
import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.GroupLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a primary, at one version of the placement, when no boot that it names is running: for a new group, or after
 * every member has restarted. Every member held every committed entry, and any one disk may be old or empty, so the
 * highest log wins once all members have reported, and at least two of their copies are complete.
 *
 * <p>A report proves that its node's named boot has ended, because the reporter saw the version that names that boot.
 * The old term therefore cannot commit again, even if a member that an operator has removed is still its primary.
 */
final class LogComparison {
    private static final Logger LOG = LoggerFactory.getLogger(LogComparison.class);
    private static final int RESEND_TICKS = 2;

    /** How long a new group waits for its remaining replicas. */
    private static final int NEW_GROUP_TIMEOUT_TICKS = 12;

    /** The earlier histories are needed only by an old disk, or by a node that was replaced. */
    private static final int MAX_GAP_COUNT = 8;

    private static final int MAX_GAP_COUNT_WITH_OUTDATED_REPLICA = 64;

    private final ReplicationContext context;
    private final Replica replica;
    private final Placement placement;
    private final List<String> participants;
    private final Map<String, CopyReport> candidates = new TreeMap<>();
    private final Map<NodeId, Long> reportTicks =
            new TreeMap<>(Comparator.comparing(NodeId::name).thenComparingLong(NodeId::bootId));
    private final CoalescedTask reconcileTask;
    private final long startTick;
    private CopySurveys.@Nullable Survey survey;
    private boolean synced;
    private boolean stallLogged;

    /** Whether this copy has won, and the last survey found too few complete ones for the placement's first term. */
    private boolean isFirstTermBlocked;

    LogComparison(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        placement = replica.getPlacement();
        participants = Placements.listParticipants(placement);
        reconcileTask = new CoalescedTask(context.loop(), this::reconcileState);
        startTick = context.getTickCount();
        GroupLog log = replica.getCopy().getLog();
        boolean hasUnreadEnd = log.mayLackEntries() && log.getLastIndex() > 0;
        if (placement.term() == 0 && !(hasUnreadEnd && Placements.mayHaveForgottenTerms(placement))) {
            // The mark tells this copy from a wiped one after a crash.
            replica.getCopy().markComplete();
        }
        context.store().sync(replica.getGroupId(), () -> {
            synced = true;
            reconcileTask.scheduleRun();
        });
    }

    static boolean isDue(ReplicationContext context, Placement placement) {
        return placement.inSync().stream().noneMatch(context.detector()::isAlive)
                && Placements.listParticipants(placement)
                        .contains(context.localNode().name());
    }

    void reconcileState() {
        if (!synced || replica.getPendingProposal() != null) {
            return;
        }
        // Installing a copy could shorten the log after it has won.
        replica.abortImport();
        LogReport localReport = replica.createReport();
        candidates.put(context.localNode().name(), new CopyReport(context.localNode(), localReport));
        sendReports(localReport);
        // A reporter that has failed since could win, and would never propose a term.
        candidates.values().removeIf(candidate -> !context.detector().isAlive(candidate.node()));
        if (hasEnoughReports() && hasEnoughCopies() && findWinner().equals(context.localNode())) {
            if (placement.recovery().awaitsAllNodes()) {
                surveyOtherNodes();
            } else {
                proposeTerm(findHighestTerm());
            }
        } else {
            isFirstTermBlocked = false;
        }
        if (isStalled()) {
            replica.getGapFiller()
                    .requestEntries(
                            candidates.values().stream().map(CopyReport::node).toList());
        }
    }

    /** Returns whether all members have reported, and only an operator's recovery can continue the group. */
    boolean isStalled() {
        return isFirstTermBlocked || (hasEnoughReports() && !hasEnoughCopies());
    }

    void receiveReport(NodeId sender, LogReport report) {
        if (!participants.contains(sender.name())) {
            return;
        }
        CopyReport previous = candidates.put(sender.name(), new CopyReport(sender, report));
        if (previous == null || !previous.node().equals(sender)) {
            // The sender dropped any report that reached it before the placement did.
            reportTicks.remove(sender);
        }
        reconcileTask.scheduleRun();
    }

    void close() {
        reconcileTask.close();
        if (survey != null) {
            survey.close();
        }
    }

    private void sendReports(LogReport report) {
        for (String nodeName : participants) {
            NodeId node = context.detector().findLiveBoot(nodeName);
            if (node == null || node.equals(context.localNode())) {
                continue;
            }
            Long reportTick = reportTicks.get(node);
            if (reportTick == null || context.getTickCount() - reportTick >= RESEND_TICKS) {
                reportTicks.put(node, context.getTickCount());
                context.outbox().send(node, report);
            }
        }
    }

    private boolean isNewGroup() {
        return placement.term() == 0 && findHighestTerm() == 0;
    }

    private long findHighestTerm() {
        return findHighestTerm(candidates.values());
    }

    private long findHighestTerm(Collection<CopyReport> copies) {
        return copies.stream().mapToLong(copy -> copy.log().term()).reduce(placement.term(), Math::max);
    }

    /** Just after a region recovery, a group may only look new, while a silent node holds its data. */
    private boolean hasNewGroupTimedOut() {
        return isNewGroup()
                && placement.recovery().phase() != RecoveryState.Phase.REGION_RECOVERED
                && context.getTickCount() - startTick >= NEW_GROUP_TIMEOUT_TICKS;
    }

    /** No timeout applies to a group with data: only its last member can show that the other two disks are old. */
    private boolean hasEnoughReports() {
        return candidates.size() == participants.size() || hasNewGroupTimedOut();
    }

    private long countInSyncCopies(Collection<CopyReport> copies) {
        return copies.stream()
                .filter(copy -> Placements.isInSyncCopy(placement, copy.log()))
                .count();
    }

    /** A single copy may have been rolled back, and nothing could show it. Only an operator may accept that. */
    private boolean hasEnoughCopies() {
        LogPosition acceptedPosition = placement.recovery().acceptedPosition();
        long inSyncCount = countInSyncCopies(candidates.values());
        boolean enough = acceptedPosition == null
                ? inSyncCount >= Math.min(Placements.MIN_COPY_COUNT, participants.size())
                : candidates.values().stream().anyMatch(copy -> Placements.hasAcceptedPosition(placement, copy.log()));
        if (!enough && !stallLogged && !isNewGroup()) {
            stallLogged = true;
            LOG.error(
                    "group={}: only {} of the members {} have a complete copy; run `custody group recover`",
                    placement.groupName(),
                    inSyncCount,
                    participants);
        }
        return enough;
    }

    /**
     * Damaged copies are passed over like wiped ones, if enough others remain. After a region recovery, those may be outdated. They
     * are if they lack an applied entry.
     */
    private NodeId findWinner() {
        List<CopyReport> undamaged = candidates.values().stream()
                .filter(candidate -> !candidate.log().damaged())
                .toList();
        boolean ignoresDamaged = !placement.recovery().awaitsAllNodes()
                && countInSyncCopies(undamaged) >= Placements.MIN_COPY_COUNT
                && candidates.values().stream()
                        .noneMatch(candidate -> Placements.isOnlyHolderOfAppliedEntry(candidate.log(), undamaged));
        Collection<CopyReport> eligible = ignoresDamaged ? undamaged : candidates.values();
        Comparator<LogReport> byLog =
                Comparator.comparing(LogReport::getLastPosition).thenComparing(report -> !report.damaged());
        Comparator<NodeId> byPreference =
                Placements.orderByPreference(placement).reversed();
        return Collections.max(
                        eligible,
                        Comparator.comparing(CopyReport::log, byLog).thenComparing(CopyReport::node, byPreference))
                .node();
    }

    /** After a region recovery, the newest copy may be on any node. If so, that node joins the next comparison. */
    private void surveyOtherNodes() {
        if (survey == null) {
            survey = context.surveys().openSurvey(placement, this::listOtherNodes, _ -> reconcileTask.scheduleRun());
        }
        Collection<CopyReport> copies = survey.getReports().values();
        LogPosition lastPosition = replica.getCopy().getLastPosition();
        Optional<CopyReport> newestCopy = copies.stream()
                .filter(copy -> copy.log().getLastPosition().isAfter(lastPosition))
                .filter(copy -> !placement
                        .recovery()
                        .keptTerms()
                        .containsKey(copy.node().name()))
                .max(Comparator.comparing(copy -> copy.log().getLastPosition()));
        if (newestCopy.isPresent()) {
            List<NodeId> members = new ArrayList<>(placement.inSync());
            members.add(NodeId.createUnverified(newestCopy.get().node().name()));
            replica.proposePlacement(Placements.replaceInSync(placement, members));
        } else if ((context.catalog().isNodeListConfirmed(placement.recovery().generation()) && survey.isComplete())
                || hasNewGroupTimedOut()) {
            List<CopyReport> allCopies = new ArrayList<>(candidates.values());
            allCopies.addAll(copies);
            isFirstTermBlocked = !GroupRecovery.listNodesBlockingFirstTerm(placement, allCopies)
                    .isEmpty();
            if (isFirstTermBlocked) {
                // The survey asks these nodes again, because their next start may read the whole log.
                copies.removeIf(copy -> !copy.log().complete() && copy.log().lastIndex() > 0);
            } else {
                proposeTerm(findHighestTerm(allCopies));
            }
        }
    }

    private Collection<String> listOtherNodes() {
        return Placements.listPossibleHolders(placement, context.catalog().listStorageNodes()).stream()
                .filter(name -> !participants.contains(name))
                .toList();
    }

    /** Only the winner is known to hold every committed entry, unless nothing was ever committed. */
    private void proposeTerm(long highestTerm) {
        NodeId winner = context.localNode();
        List<NodeId> inSync = isNewGroup()
                ? candidates.values().stream().map(CopyReport::node).toList()
                : participants.stream()
                        .map(name -> name.equals(winner.name()) ? winner : NodeId.createUnverified(name))
                        .toList();
        long term = Placements.chooseResumedTerm(placement, highestTerm, winner);
        LogPosition lastPosition = replica.getCopy().getLastPosition();
        Lineage lineage = replica.getCopy().findLineage();
        // Release 0.4.0 keeps a current copy whose last checkpoint lies in a merged gap.
        int maxGapCount = Placements.coversReplicas(placement, placement.inSync())
                        && context.catalog().getFeatureLevel() >= FeatureLevels.SECOND
                ? MAX_GAP_COUNT
                : MAX_GAP_COUNT_WITH_OUTDATED_REPLICA;
        RecoveryState recovery = placement
                .recovery()
                .adoptGaps(lineage == null ? List.of() : lineage.gaps())
                .recordComparison(winner.name(), lastPosition, term, maxGapCount);
        if (placement.recovery().awaitsAllNodes()) {
            // The other members may have left the in-sync set in a change that the region recovery lost.
            recovery = recovery.withAcceptedPosition(lastPosition);
        }
        Placement proposal = Placements.replaceTerm(placement.withRecovery(recovery), term, winner, inSync);
        replica.proposePlacement(
                Placements.isForgotten(placement) && !isNewGroup() ? proposal.markLossyRecovery() : proposal);
    }
}
