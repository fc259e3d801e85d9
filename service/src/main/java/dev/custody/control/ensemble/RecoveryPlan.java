package dev.custody.control.ensemble;

import dev.custody.control.ensemble.MemberReport.Phase;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What {@code region recover} would do.
 *
 * @param lostMembers the members that do not answer
 * @param message what could be lost or, unless the plan is {@code feasible}, why not and what to do
 */
public record RecoveryPlan(boolean feasible, List<String> lostMembers, String message) {
    static RecoveryPlan planRecovery(
            Ensemble ensemble, List<MemberReport> reports, List<String> statedNodes, String requestId) {
        List<String> reachableNames = reports.stream().map(MemberReport::name).toList();
        List<String> lostMembers = ensemble.listNames().stream()
                .filter(name -> !reachableNames.contains(name))
                .toList();
        if (reports.stream().anyMatch(report -> report.phase() == Phase.SERVING)) {
            return new RecoveryPlan(
                    false,
                    lostMembers,
                    "region %s has a ZooKeeper quorum, and needs no recovery".formatted(ensemble.region()));
        }
        String requestDigest = RecoveryIds.digestRequestId(requestId);
        if (reports.stream()
                .anyMatch(report -> getHistory(report).recoveryRequests().contains(requestDigest))) {
            return new RecoveryPlan(false, lostMembers, describeRepeat(ensemble.region(), requestId));
        }
        String conflict = Admission.describeConflict(reports, History.RECOVERY_ORDER);
        if (conflict != null) {
            return new RecoveryPlan(false, lostMembers, conflict);
        }
        if (reports.size() < ensemble.getQuorumSize()) {
            return new RecoveryPlan(
                    false,
                    lostMembers,
                    "only members %s answer, and a quorum needs %d; start %d of %s, with an empty data_directory if its disk is lost"
                            .formatted(
                                    reachableNames,
                                    ensemble.getQuorumSize(),
                                    ensemble.getQuorumSize() - reports.size(),
                                    lostMembers));
        }
        return new RecoveryPlan(true, lostMembers, describeRisk(ensemble, reports, statedNodes));
    }

    public static String describeRepeat(String region, String requestId) {
        return "request %s has already recovered region %s; another recovery needs a new request ID"
                .formatted(requestId, region);
    }

    /** States the list of nodes that the operator confirms as complete. */
    public static String describeNodeList(Collection<String> registeredNodes, List<String> statedNodes) {
        Set<String> nodeNames = new TreeSet<>(registeredNodes);
        nodeNames.addAll(statedNodes);
        return "Confirm that %s are all the region's nodes: groups continue from the newest copy on these. Pass any other in --nodes"
                .formatted(nodeNames);
    }

    private static String describeRisk(Ensemble ensemble, List<MemberReport> reports, List<String> statedNodes) {
        List<MemberReport> holders = reports.stream()
                .filter(report -> !getHistory(report).isEmpty())
                .sorted(Comparator.comparing(RecoveryPlan::getHistory, History.RECOVERY_ORDER))
                .toList();
        if (holders.isEmpty()) {
            return "no member that answers has data: region %s starts anew, unpaired and without groups, and nodes that hold its earlier data refuse to start"
                    .formatted(ensemble.region());
        }
        List<String> holderNames =
                holders.stream().map(MemberReport::name).sorted().toList();
        List<String> otherNames = ensemble.listNames().stream()
                .filter(name -> !holderNames.contains(name))
                .toList();
        return ("region %s continues from the configuration on %s (zxid 0x%x), without the data of %s. %s. "
                        + "Lost changes can be new groups and nodes, jobs, the pairing and in-sync sets; a group whose in-sync set "
                        + "is outdated can lose acknowledged writes if its newest replica is gone too. %s")
                .formatted(
                        ensemble.region(),
                        holders.getLast().name(),
                        getHistory(holders.getLast()).zxid(),
                        otherNames,
                        describeLostChanges(ensemble, holders),
                        describeNodeList(getHistory(holders.getLast()).nodeNames(), statedNodes));
    }

    private static String describeLostChanges(Ensemble ensemble, List<MemberReport> holders) {
        List<String> completeNames = holders.stream()
                .filter(report -> getHistory(report).isComplete())
                .map(MemberReport::name)
                .sorted()
                .toList();
        if (completeNames.isEmpty()) {
            return "Every log has lost its end, and the changes in it";
        }
        return completeNames.size() >= ensemble.getQuorumSize()
                ? "No change is lost unless one of the disks of %s was rolled back".formatted(completeNames)
                : "Every change committed while %s were down or behind is lost".formatted(completeNames);
    }

    private static History getHistory(MemberReport report) {
        return Objects.requireNonNullElse(report.history(), History.NONE);
    }
}
