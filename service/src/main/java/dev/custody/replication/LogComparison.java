package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.GroupLog;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a primary, at one version of the placement, when no boot that it names is running: for a new group, or after
 * every member has restarted. Every member held every committed entry, and any one disk may be old or empty, so the
 * highest log wins once at least two complete copies have reported.
 *
 * <p>A report proves that its node's named boot has ended, because the reporter saw the version that names that boot.
 * The old term therefore cannot commit again, even if a member that has not reported is still its primary.
 */
final class LogComparison {
    private static final Logger LOG = LoggerFactory.getLogger(LogComparison.class);
    private static final int RESEND_TICKS = 2;

    /** How long a new group waits for its remaining replicas. */
    private static final int NEW_GROUP_TIMEOUT_TICKS = 12;

    /** How long two complete copies wait for the third, whose machine may boot later, and which alone can show that both are old. */
    private static final int LAST_COPY_TIMEOUT_TICKS = 160;

    private record Candidate(NodeId node, LogReport report) {}

    private final ReplicationContext context;
    private final Replica replica;
    private final Placement placement;
    private final List<String> participants;
    private final Map<String, Candidate> candidates = new TreeMap<>();
    private final Map<NodeId, Long> reportTicks =
            new TreeMap<>(Comparator.comparing(NodeId::name).thenComparingLong(NodeId::bootId));
    private final CoalescedTask reconcileTask;
    private final long startTick;
    private boolean synced;
    private boolean stallLogged;

    LogComparison(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        placement = replica.getPlacement();
        participants = listParticipants(placement);
        reconcileTask = new CoalescedTask(context.loop(), this::reconcileState);
        startTick = context.getTickCount();
        if (placement.primary() == null) {
            // A new group, or an accepted loss of data. The mark tells this copy from a wiped one after a crash.
            replica.getCopy().markComplete();
        }
        context.store().sync(replica.getGroupId(), () -> {
            synced = true;
            reconcileTask.scheduleRun();
        });
    }

    static boolean isDue(ReplicationContext context, Placement placement) {
        return placement.inSync().stream().noneMatch(context.detector()::isAlive)
                && listParticipants(placement).contains(context.localNode().name());
    }

    void reconcileState() {
        if (!synced || replica.getPendingProposal() != null) {
            return;
        }
        // Installing a copy could shorten the log after it has won.
        replica.abortImport();
        LogReport localReport = createReport();
        candidates.put(context.localNode().name(), new Candidate(context.localNode(), localReport));
        sendReports(localReport);
        // A reporter that has failed since could win, and would never propose a term.
        candidates.values().removeIf(candidate -> !context.detector().isAlive(candidate.node()));
        if (hasEnoughReports() && hasEnoughCopies() && findWinner().equals(context.localNode())) {
            proposeTerm();
        }
    }

    void receiveReport(NodeId sender, LogReport report) {
        if (!participants.contains(sender.name())) {
            return;
        }
        Candidate previous = candidates.put(sender.name(), new Candidate(sender, report));
        if (previous == null || !previous.node().equals(sender)) {
            // The sender dropped any report that reached it before the placement did.
            reportTicks.remove(sender);
        }
        reconcileTask.scheduleRun();
    }

    void close() {
        reconcileTask.close();
    }

    private static List<String> listParticipants(Placement placement) {
        return placement.term() == 0 ? placement.replicas() : Placements.listNames(placement.inSync());
    }

    private LogReport createReport() {
        LocalCopy copy = replica.getCopy();
        GroupLog log = copy.getLog();
        return new LogReport(
                placement.groupId(),
                placement.version(),
                copy.getTerm(),
                log.getTerm(log.getLastIndex()),
                log.getLastIndex(),
                copy.isComplete(),
                copy.isDamaged());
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
        return candidates.values().stream()
                .mapToLong(candidate -> candidate.report().term())
                .reduce(placement.term(), Math::max);
    }

    private boolean hasEnoughReports() {
        long elapsedTicks = context.getTickCount() - startTick;
        return candidates.size() == participants.size()
                || (isNewGroup()
                        ? elapsedTicks >= NEW_GROUP_TIMEOUT_TICKS
                        : elapsedTicks >= LAST_COPY_TIMEOUT_TICKS
                                && countIntactInSyncCopies() >= Placements.MIN_COPY_COUNT);
    }

    /** An accepted loss of data marks outdated copies complete, so those count only with an entry of a later term. */
    private long countIntactInSyncCopies() {
        return candidates.values().stream()
                .map(Candidate::report)
                .filter(report -> report.complete() && !report.damaged())
                .filter(report -> report.lastTerm() >= placement.recoveryTerm())
                .count();
    }

    private static long countCompleteCopies(Collection<Candidate> copies) {
        return copies.stream()
                .filter(candidate -> candidate.report().complete())
                .count();
    }

    /** A single copy may have been rolled back, and nothing could show it. */
    private boolean hasEnoughCopies() {
        long completeCount = countCompleteCopies(candidates.values());
        boolean enough = completeCount >= Math.min(Placements.MIN_COPY_COUNT, participants.size());
        if (!enough && !stallLogged && !isNewGroup()) {
            stallLogged = true;
            LOG.error(
                    "group={}: only {} of the members {} have a complete copy; run `custody group recover`",
                    placement.groupName(),
                    completeCount,
                    participants);
        }
        return enough;
    }

    /** Damaged copies are passed over like wiped ones, if enough others remain. */
    private NodeId findWinner() {
        List<Candidate> undamaged = candidates.values().stream()
                .filter(candidate -> !candidate.report().damaged())
                .toList();
        Collection<Candidate> eligible =
                countCompleteCopies(undamaged) >= Placements.MIN_COPY_COUNT ? undamaged : candidates.values();
        Comparator<LogReport> byLog = Comparator.comparingLong(LogReport::lastTerm)
                .thenComparingLong(LogReport::lastIndex)
                .thenComparing(report -> !report.damaged());
        Comparator<NodeId> byPreference =
                Placements.orderByPreference(placement).reversed();
        return Collections.max(
                        eligible,
                        Comparator.comparing(Candidate::report, byLog).thenComparing(Candidate::node, byPreference))
                .node();
    }

    /** Only the winner is known to hold every committed entry, unless nothing was ever committed. */
    private void proposeTerm() {
        NodeId winner = context.localNode();
        List<NodeId> inSync = isNewGroup()
                ? candidates.values().stream().map(Candidate::node).toList()
                : participants.stream()
                        .map(name -> name.equals(winner.name()) ? winner : NodeId.createUnverified(name))
                        .toList();
        replica.proposePlacement(Placements.replaceTerm(placement, findHighestTerm() + 1, winner, inSync));
    }
}
