package dev.custody.replication;

import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import dev.custody.model.RecoveryState.Phase;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans an operator's {@code group recover}, which stops a group from waiting for nodes that will not return, or gives up
 * their kept copies. It judges each copy by its node's report.
 */
public final class GroupRecovery {
    /** Each {@code message} is for the operator, and says what could be lost. */
    public sealed interface Plan {
        /** Store {@code proposal} with a compare-and-set on its version, and plan again if that fails. */
        record Accepted(Placement proposal, boolean risksDataLoss, String message) implements Plan {}

        record Refused(String message) implements Plan {}
    }

    private final Placement placement;
    private final RecoveryState recovery;
    private final Collection<String> storageNodes;
    private final Set<String> lostNodes;

    /**
     * @param storageNodes the registered nodes that may hold replicas
     * @param lostNodes the nodes that are dead or have lost their disks
     */
    public GroupRecovery(Placement placement, Collection<String> storageNodes, Set<String> lostNodes) {
        this.placement = placement;
        this.storageNodes = storageNodes;
        this.lostNodes = new TreeSet<>(lostNodes);
        recovery = placement.recovery();
    }

    /** Returns {@code placement} as it must be after the {@code region recover} that started {@code generation}. */
    public static Placement startGeneration(Placement placement, long generation) {
        Placement marked = placement.withRecovery(placement.recovery().startGeneration(generation));
        if (placement.term() == 0) {
            return marked;
        }
        // The new term fences a primary that is still running, and may have been deposed by a change that was lost.
        return Placements.replaceTerm(
                marked,
                Placements.raiseToGeneration(marked, placement.term()) + 1,
                placement.primary(),
                Placements.createUnverifiedMembers(Placements.listNames(placement.inSync())));
    }

    /**
     * Makes the new placement of a group that the catalog has forgotten wait for all nodes. Its in-sync set is unknown, so it
     * continues from any newest copy, as after an accepted loss of data.
     */
    public static Placement markForgotten(Placement placement, long generation) {
        return placement.withRecovery(
                placement.recovery().startGeneration(generation).withAcceptedPosition(new LogPosition(0, 0)));
    }

    /** Lists the nodes that a group needs if none of its members is running. */
    public static List<String> listAwaitedNodes(Placement placement, Collection<String> storageNodes) {
        return placement.recovery().awaitsAllNodes()
                ? Placements.listPossibleHolders(placement, storageNodes)
                : Placements.listNames(placement.inSync());
    }

    /**
     * Lists those of {@code nodeNames} whose missing reports stall a group. Two running members continue without the others, and
     * without any report the fault may be the asking node's.
     */
    public static List<String> listSilentNodes(
            Placement placement, List<String> nodeNames, Map<String, CopyReport> reports) {
        long runningCount = reports.values().stream()
                .filter(copy -> placement.inSync().contains(copy.node()))
                .count();
        return reports.isEmpty() || runningCount >= Placements.MIN_COPY_COUNT
                ? List.of()
                : nodeNames.stream().filter(name -> !reports.containsKey(name)).toList();
    }

    /** Lists the in-sync members whose incomplete or damaged copies stall a group. {@code reports} are those of all members. */
    public static List<String> listEmptiedMembers(Placement placement, Map<String, CopyReport> reports) {
        Collection<CopyReport> copies = reports.values();
        boolean hasRunningMember =
                copies.stream().anyMatch(copy -> placement.inSync().contains(copy.node()));
        if (placement.recovery().acceptedPosition() != null) {
            List<CopyReport> holders = copies.stream()
                    .filter(copy -> Placements.hasAcceptedPosition(placement, copy.log()))
                    .toList();
            if (holders.isEmpty()) {
                return hasRunningMember
                        ? List.of()
                        : listNames(copies, copy -> !copy.log().complete());
            }
            // A damaged winner may be unable to read what the others lack.
            return holders.stream().allMatch(copy -> copy.log().damaged()) ? listNames(holders, _ -> true) : List.of();
        }
        List<String> emptiedNames = listNames(copies, copy -> !Placements.isInSyncCopy(placement, copy.log()));
        boolean isStalled = !hasRunningMember && reports.size() - emptiedNames.size() < Placements.MIN_COPY_COUNT;
        if (isStalled) {
            return omitNewestCopy(copies, emptiedNames);
        }
        // A damaged copy wins against two rolled-back ones, and may be unable to read what they lack.
        long intactCount = copies.stream()
                .filter(copy -> !copy.log().damaged() && Placements.isInSyncCopy(placement, copy.log()))
                .count();
        return listNames(
                copies,
                copy -> intactCount >= Placements.MIN_COPY_COUNT
                        && Placements.isOnlyHolderOfAppliedEntry(copy.log(), copies));
    }

    /**
     * Lists the nodes that a recovery must give up before a placement that has forgotten its terms can continue. It is empty
     * unless a log may go on behind an unreadable sector, and fewer than two complete ones show where it ends.
     */
    public static List<String> listNodesBlockingFirstTerm(Placement placement, Collection<CopyReport> copies) {
        List<CopyReport> holders =
                copies.stream().filter(copy -> copy.log().lastIndex() > 0).toList();
        List<String> completeNames = listNames(holders, copy -> copy.log().complete());
        if (!Placements.mayHaveForgottenTerms(placement)
                || completeNames.size() >= Math.min(Placements.MIN_COPY_COUNT, holders.size())) {
            return List.of();
        }
        CopyReport newest = Collections.max(
                holders,
                Comparator.comparing((CopyReport copy) -> copy.log().getLastPosition())
                        .thenComparing(copy -> copy.log().complete())
                        .thenComparing(copy -> copy.node().name()));
        List<String> nodeNames = listNames(holders, copy -> !copy.log().complete() && !copy.equals(newest));
        // If only the newest copy is incomplete, a replica without data stands in for it.
        return nodeNames.isEmpty()
                ? placement.replicas().stream()
                        .filter(name -> !listNames(holders, _ -> true).contains(name))
                        .toList()
                : nodeNames;
    }

    /** A copy whose log ends at an unreadable sector is incomplete, and may still be the one from which to continue. */
    private static List<String> omitNewestCopy(Collection<CopyReport> copies, List<String> emptiedNames) {
        if (emptiedNames.size() < 2) {
            return emptiedNames;
        }
        CopyReport newest = Collections.max(
                copies,
                Comparator.comparing((CopyReport copy) -> copy.log().getLastPosition())
                        .thenComparing(
                                copy -> !emptiedNames.contains(copy.node().name())));
        return emptiedNames.stream()
                .filter(name -> newest.log().lastIndex() == 0
                        || !name.equals(newest.node().name()))
                .toList();
    }

    private static List<String> listNames(Collection<CopyReport> copies, Predicate<CopyReport> filter) {
        return copies.stream().filter(filter).map(copy -> copy.node().name()).toList();
    }

    public boolean isApplicable() {
        return waitsForLostNodes() || !listKeptLostNodes().isEmpty();
    }

    /** Lists the nodes whose reports {@link #planRecovery} can use. Any of {@code runningNodes} may still store a copy. */
    public List<String> listSurveyedNodes(Collection<String> runningNodes) {
        return Stream.concat(listKnownHolders().stream(), runningNodes.stream())
                .distinct()
                .toList();
    }

    private List<String> listKnownHolders() {
        return listRemaining(Stream.concat(listRequiredNodes(true).stream(), recovery.keptTerms().keySet().stream()));
    }

    /**
     * Plans the next placement.
     *
     * @param reports those of the nodes of {@link #listSurveyedNodes} that have answered, by name
     * @param acceptDataLoss allows going on from fewer than two in-sync copies, and giving up a kept copy
     */
    public Plan planRecovery(Map<String, CopyReport> reports, boolean acceptDataLoss) {
        if (!isApplicable()) {
            return new Plan.Refused("group %s does not wait for %s: its in-sync members are %s"
                    .formatted(placement.groupName(), lostNodes, Placements.listNames(placement.inSync())));
        }
        Plan plan = waitsForLostNodes() ? planContinuation(reports) : planRelease(reports);
        return plan instanceof Plan.Accepted accepted && accepted.risksDataLoss() && !acceptDataLoss
                ? new Plan.Refused(accepted.message() + "; to continue, repeat the command with --accept-data-loss")
                : plan;
    }

    private boolean waitsForLostNodes() {
        return recovery.awaitsAllNodes() || !Collections.disjoint(Placements.listNames(placement.inSync()), lostNodes);
    }

    private List<String> listKeptLostNodes() {
        return lostNodes.stream().filter(recovery.keptTerms()::containsKey).toList();
    }

    private List<String> listRemaining(Stream<String> nodeNames) {
        return nodeNames.filter(name -> !lostNodes.contains(name)).distinct().toList();
    }

    private List<String> listRequiredNodes(boolean risksDataLoss) {
        if (recovery.awaitsAllNodes()) {
            return listRemaining(Placements.listPossibleHolders(placement, storageNodes).stream());
        }
        return listRemaining(
                (risksDataLoss ? Placements.listInvolvedNodes(placement) : Placements.listParticipants(placement))
                        .stream());
    }

    private Plan planContinuation(Map<String, CopyReport> reports) {
        List<String> members = listRemaining(Placements.listParticipants(placement).stream());
        List<String> intactMembers = members.stream()
                .filter(name -> reports.containsKey(name)
                        && Placements.isInSyncCopy(placement, reports.get(name).log()))
                .toList();
        boolean risksDataLoss = Placements.isForgotten(placement) || intactMembers.size() < Placements.MIN_COPY_COUNT;
        // Without an in-sync copy, the newest one may be that of a former replica.
        Stream<String> formerReplicas = placement.formerReplicas().stream()
                .filter(name -> intactMembers.isEmpty() && !Placements.isJustGivenUp(placement, name));
        List<String> silentNodes =
                listRemaining(Stream.concat(listRequiredNodes(risksDataLoss).stream(), formerReplicas)).stream()
                        .filter(name -> !reports.containsKey(name))
                        .toList();
        if (!silentNodes.isEmpty()) {
            return new Plan.Refused(
                    "%s did not answer, and may hold the newest copy of group %s: start those nodes, or add them to --lost"
                            .formatted(silentNodes, placement.groupName()));
        }
        List<CopyReport> copies = listUsableCopies(reports);
        if (copies.isEmpty()) {
            return new Plan.Refused(
                    "group %s has no replica outside %s, and none of those answers with an empty disk: start a storage node, or omit a node from --lost"
                            .formatted(placement.groupName(), lostNodes));
        }
        return risksDataLoss
                ? planDataLoss(copies, intactMembers, describeRemainingCopies(reports))
                : planRemoval(copies, members, intactMembers);
    }

    /** A lost node that runs with an empty disk can continue a group of which nothing else remains. */
    private List<CopyReport> listUsableCopies(Map<String, CopyReport> reports) {
        List<String> knownHolders = listKnownHolders();
        List<CopyReport> copies =
                listRemaining(Stream.concat(
                                knownHolders.stream(), reports.keySet().stream().sorted()))
                        .stream()
                        .filter(reports::containsKey)
                        .map(reports::get)
                        .filter(copy -> knownHolders.contains(copy.node().name())
                                || copy.log().lastIndex() > 0)
                        .toList();
        return copies.isEmpty()
                ? Placements.listInvolvedNodes(placement).stream()
                        .filter(reports::containsKey)
                        .map(reports::get)
                        .filter(copy -> copy.log().lastIndex() == 0)
                        .toList()
                : copies;
    }

    /**
     * Changes if a remaining copy is lost or rolled back during the prompt. It omits the logs' ends while they may advance: under
     * a running member, or a damaged one that starts a term every few seconds.
     */
    private String describeRemainingCopies(Map<String, CopyReport> reports) {
        boolean mayAdvance = reports.values().stream()
                .anyMatch(copy ->
                        placement.inSync().contains(copy.node()) || copy.log().damaged());
        List<String> descriptions = listRemaining(reports.keySet().stream().sorted()).stream()
                .filter(reports::containsKey)
                .map(reports::get)
                .filter(copy -> copy.log().lastIndex() > 0)
                .map(copy -> copy.node().name()
                        + (mayAdvance ? "" : " up to entry " + copy.log().lastIndex()))
                .toList();
        return descriptions.isEmpty() ? "No other node answers with data" : "Copies remain on " + descriptions;
    }

    /** A kept copy is not of the present history, so it is chosen only if no other has any data. */
    private CopyReport findNewestCopy(List<CopyReport> copies) {
        return Collections.max(
                copies,
                Comparator.comparing((CopyReport copy) -> copy.log().lastIndex() > 0 && !isKept(copy))
                        .thenComparing(copy -> copy.log().getLastPosition())
                        .thenComparing(copy -> Placements.listParticipants(placement)
                                .contains(copy.node().name())));
    }

    private boolean isKept(CopyReport copy) {
        return recovery.keptTerms().containsKey(copy.node().name());
    }

    private Plan planRemoval(List<CopyReport> copies, List<String> members, List<String> intactMembers) {
        boolean areAllDamaged = copies.stream()
                .filter(copy -> intactMembers.contains(copy.node().name()))
                .allMatch(copy -> copy.log().damaged());
        String message = areAllDamaged
                ? "group %1$s continues from %2$s, whose copies are damaged or await a rebuild, so %3$s may hold the only intact copy of some blocks. It loses no write unless all those disks were rolled back"
                : "group %1$s continues from %2$s, and loses nothing unless all those disks were rolled back";
        if (!recovery.awaitsAllNodes()) {
            List<NodeId> survivors = placement.inSync().stream()
                    .filter(member -> members.contains(member.name()))
                    .toList();
            // A member that has not restarted holds every committed entry, and no log comparison follows.
            boolean hasRunningMember = copies.stream().anyMatch(copy -> survivors.contains(copy.node()));
            Placement proposal = Placements.replaceInSync(
                    hasRunningMember ? placement : placement.withRecovery(recovery.withPhase(Phase.GROUP_RECOVERED)),
                    survivors);
            return new Plan.Accepted(
                    proposal,
                    false,
                    message.formatted(placement.groupName(), intactMembers, lostNodes) + describeKeptCopies());
        }
        CopyReport newest = findNewestCopy(copies);
        String newestName = newest.node().name();
        Placement proposal = Placements.replaceTerm(
                placement.withRecovery(recovery.withPhase(Phase.GROUP_RECOVERED)
                        .withAcceptedPosition(newest.log().getLastPosition())),
                chooseTerm(copies),
                placement.primary(),
                Placements.createUnverifiedMembers(appendName(members, newestName)));
        return new Plan.Accepted(
                proposal,
                false,
                (message + ", or it had moved to %3$s in a change that the region recovery lost")
                                .formatted(placement.groupName(), appendName(intactMembers, newestName), lostNodes)
                        + describeKeptCopies());
    }

    private String describeKeptCopies() {
        List<String> nodeNames = listKeptLostNodes();
        return nodeNames.isEmpty()
                ? ""
                : ". The kept copies on %s remain; a second `group recover` with --accept-data-loss gives them up"
                        .formatted(nodeNames);
    }

    private Plan planDataLoss(List<CopyReport> copies, List<String> intactMembers, String remainingCopies) {
        CopyReport newest = findNewestCopy(copies);
        String newestName = newest.node().name();
        List<String> replicas = listRemaining(Placements.listInvolvedNodes(placement).stream()
                .filter(name -> !recovery.keptTerms().containsKey(name)));
        long term = chooseTerm(copies);
        RecoveryState newRecovery = recovery.withPhase(Phase.GROUP_RECOVERED)
                .withAcceptedPosition(newest.log().getLastPosition())
                .abandonCopies(lostNodes, term);
        // The new term fences a primary that is still running.
        Placement proposal = Placements.replaceTerm(
                        placement.withRecovery(newRecovery),
                        term,
                        null,
                        Placements.createUnverifiedMembers(appendName(replicas, newestName)))
                .markLossyRecovery();
        return new Plan.Accepted(
                proposal,
                true,
                "%s. %s. The copies on %s are given up"
                        .formatted(describeLoss(newest, intactMembers), remainingCopies, lostNodes));
    }

    private String describeLoss(CopyReport newest, List<String> intactMembers) {
        String groupName = placement.groupName();
        String newestName = newest.node().name();
        String risk;
        if (newest.log().lastIndex() == 0) {
            risk = "no copy of group %s remains: all its writes in this region are lost".formatted(groupName);
        } else if (intactMembers.contains(newestName)) {
            risk =
                    "%s holds the only in-sync copy of group %s: if its disk was rolled back%s, the later writes are lost"
                            .formatted(
                                    newestName,
                                    groupName,
                                    recovery.awaitsAllNodes()
                                            ? ", or the region recovery lost its removal from that set"
                                            : "");
        } else if (intactMembers.isEmpty()) {
            risk = "no in-sync copy of group %s remains: every write that %s lacks is lost"
                    .formatted(groupName, newestName);
        } else {
            risk =
                    "%s holds the newest copy of group %s, but is not known to be in sync: every write that it lacks is lost"
                            .formatted(newestName, groupName);
        }
        return risk;
    }

    /** Starts a term above those of the kept copies, which their nodes would otherwise not follow. */
    private Plan planRelease(Map<String, CopyReport> reports) {
        List<String> nodeNames = listKeptLostNodes();
        List<CopyReport> memberCopies = listUsableCopies(reports).stream()
                .filter(copy ->
                        placement.hasMember(copy.node().name()) && copy.log().lastIndex() > 0)
                .toList();
        if (memberCopies.isEmpty()) {
            return new Plan.Refused(
                    "the kept copies on %s may be the last of group %s, because none of its members %s answers with data: start those, or name them in --lost instead to continue from a kept copy"
                            .formatted(nodeNames, placement.groupName(), Placements.listNames(placement.inSync())));
        }
        long lastTerm =
                memberCopies.stream().mapToLong(copy -> copy.log().term()).reduce(placement.term(), Math::max);
        long term = chooseTerm(memberCopies);
        RecoveryState newRecovery = recovery;
        if (term > lastTerm + 1) {
            // Absent nodes may hold the kept copy's history, in the skipped terms or in the next ones.
            term = Placements.chooseResumedTerm(
                    placement, term, memberCopies.getFirst().node());
            newRecovery = recovery.skipTerms(lastTerm, term);
        }
        Placement proposal = Placements.replaceTerm(
                placement.withRecovery(newRecovery.abandonCopies(nodeNames, term)),
                term,
                placement.primary(),
                placement.inSync());
        return new Plan.Accepted(
                proposal,
                true,
                "%s. The kept copies of group %s on %s are given up: every write that only they hold is lost"
                        .formatted(describeRemainingCopies(reports), placement.groupName(), nodeNames));
    }

    private long chooseTerm(List<CopyReport> copies) {
        long highestTerm = Stream.concat(
                        copies.stream().map(copy -> copy.log().term()), recovery.keptTerms().values().stream())
                .reduce(placement.term(), Math::max);
        return Placements.raiseToGeneration(placement, highestTerm) + 1;
    }

    private static List<String> appendName(List<String> names, String name) {
        return Stream.concat(names.stream(), Stream.of(name)).distinct().toList();
    }
}
