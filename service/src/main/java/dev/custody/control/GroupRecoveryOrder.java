package dev.custody.control;

import dev.custody.control.Maintenance.GroupRecoveryResult;
import dev.custody.model.NodeId;
import dev.custody.model.Outcome;
import dev.custody.model.Placement;
import dev.custody.replication.CopyReport;
import dev.custody.replication.GroupRecovery;
import dev.custody.replication.GroupRecovery.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@code group recover}: asks the nodes about all its groups at once, stores each accepted plan, and waits for the groups to resume. */
record GroupRecoveryOrder(
        CuratorFramework curator,
        RegionCaches caches,
        GroupCreator groupCreator,
        ReplicaStatusCollector surveyor,
        Set<String> lostNodes,
        boolean acceptDataLoss,
        @Nullable Map<String, String> confirmedRisks,
        boolean dryRun,
        Supplier<@Nullable Integer> checkChange) {
    private static final Logger LOG = LoggerFactory.getLogger(GroupRecoveryOrder.class);
    private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final String STALL_MESSAGE =
            "the recovery is stored, but the group accepts no writes yet, because it needs two running replicas with current copies; see `custody status`. Once it has them, ";

    private record Attempt(
            String groupName, long term, GroupRecovery recovery, CompletableFuture<Map<String, CopyReport>> reports) {}

    List<GroupRecoveryResult> recoverGroups(List<String> groupNames) {
        Map<String, GroupRecoveryResult> results = new HashMap<>();
        List<String> placedNames = new ArrayList<>();
        for (String name : groupNames) {
            if (caches.placements().getValues().containsKey(name)) {
                placedNames.add(name);
            } else {
                results.put(name, recoverUnlistedGroup(name));
            }
        }
        for (List<String> pendingNames = placedNames; !pendingNames.isEmpty(); ) {
            List<Attempt> attempts = startAttempts(pendingNames);
            pendingNames = new ArrayList<>();
            for (Attempt attempt : attempts) {
                String name = attempt.groupName();
                switch (planRecovery(attempt)) {
                    case Plan.Refused(String message) ->
                        results.put(name, new GroupRecoveryResult(name, Outcome.REFUSED, true, message));
                    case Plan.Accepted(Placement proposal, boolean risksDataLoss, String message) -> {
                        if (dryRun || tryStoreRecovery(proposal, message)) {
                            results.put(name, new GroupRecoveryResult(name, Outcome.DONE, risksDataLoss, message));
                        } else {
                            pendingNames.add(name);
                        }
                    }
                }
            }
        }
        if (!dryRun) {
            List<String> storedNames = results.values().stream()
                    .filter(result -> result.outcome() == Outcome.DONE)
                    .map(GroupRecoveryResult::group)
                    .toList();
            for (String name : awaitResumption(storedNames)) {
                results.computeIfPresent(
                        name,
                        (_, result) -> new GroupRecoveryResult(
                                name, Outcome.RUNNING, result.risksDataLoss(), STALL_MESSAGE + result.message()));
            }
        }
        return groupNames.stream()
                .filter(results::containsKey)
                .map(results::get)
                .toList();
    }

    static String describeChangedRisk(String message) {
        return "the risk has changed since it was confirmed; repeat the command to confirm this one: " + message;
    }

    /** The new placement waits for every storage node, as after a region recovery. */
    private GroupRecoveryResult recoverUnlistedGroup(String name) {
        List<String> holderNames = UnlistedCopies.listHolders(caches, name);
        String message =
                "the catalog has forgotten group %s, of which %s store copies. It continues from the newest once every storage node has answered: every write that this lacks is lost"
                        .formatted(name, holderNames);
        String refusal = null;
        if (holderNames.isEmpty()) {
            refusal = "no node reports a copy of group " + name;
        } else if (!acceptDataLoss) {
            refusal = message + "; to continue, repeat the command with --accept-data-loss";
        } else if (confirmedRisks != null && !message.equals(confirmedRisks.get(name))) {
            refusal = describeChangedRisk(message);
        } else if (!dryRun) {
            var _ = checkChange.get();
            LOG.warn("an operator ordered a group recovery: {}", message);
            groupCreator.awaitPlacement(name);
        }
        return refusal == null
                ? new GroupRecoveryResult(name, Outcome.DONE, true, message)
                : new GroupRecoveryResult(name, Outcome.REFUSED, true, refusal);
    }

    /** Returns the groups that accept no writes once none has resumed for {@link #RESUME_TIMEOUT}. */
    private List<String> awaitResumption(List<String> groupNames) {
        List<String> stalledNames = new ArrayList<>(groupNames);
        long deadlineNanos = System.nanoTime() + RESUME_TIMEOUT.toNanos();
        while (!stalledNames.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            if (stalledNames.removeAll(listWritableGroups(stalledNames))) {
                deadlineNanos = System.nanoTime() + RESUME_TIMEOUT.toNanos();
            }
        }
        return stalledNames;
    }

    private Set<String> listWritableGroups(List<String> groupNames) {
        StoreClient.awaitResult(caches.placements().synchronizeValues());
        Map<String, CompletableFuture<Map<String, CopyReport>>> surveys = new HashMap<>();
        for (String groupName : groupNames) {
            Placement placement = caches.placements().getValues().get(groupName);
            if (placement != null) {
                surveys.put(
                        groupName,
                        surveyor.surveyCopies(
                                placement,
                                placement.inSync().stream().map(NodeId::name).toList()));
            }
        }
        surveys.values()
                .removeIf(survey -> survey.join().values().stream()
                        .noneMatch(copy -> copy.log().acceptsWrites()));
        return surveys.keySet();
    }

    private Plan planRecovery(Attempt attempt) {
        Plan plan = attempt.recovery().planRecovery(attempt.reports().join(), acceptDataLoss);
        if (!(plan instanceof Plan.Accepted accepted && accepted.risksDataLoss())) {
            return plan;
        }
        String message = accepted.message() + ". " + describeLostNodes(attempt);
        return confirmedRisks == null || message.equals(confirmedRisks.get(attempt.groupName()))
                ? new Plan.Accepted(accepted.proposal(), true, message)
                : new Plan.Refused(describeChangedRisk(message));
    }

    /** Changes if lost nodes return during the prompt, so that a confirmation does not cover what they hold or acknowledge. */
    private String describeLostNodes(Attempt attempt) {
        List<CopyReport> copies = attempt.reports().join().values().stream()
                .filter(copy ->
                        lostNodes.contains(copy.node().name()) && copy.log().lastIndex() > 0)
                .toList();
        if (copies.isEmpty()) {
            return "None of them answers with data in term %d".formatted(attempt.term());
        }
        List<String> holderNames =
                copies.stream().map(copy -> copy.node().name()).sorted().toList();
        // A damaged primary that cannot rebuild the others raises the term every few seconds, and acknowledges nothing.
        return copies.stream().allMatch(copy -> copy.log().damaged())
                ? "%s still run and hold damaged data".formatted(holderNames)
                : "%s still run and hold data in term %d".formatted(holderNames, attempt.term());
    }

    private List<Attempt> startAttempts(List<String> groupNames) {
        List<String> storageNodes = caches.listStorageNodes();
        // A survey waits for its timeout if a node is dead.
        List<String> runningNodes = List.copyOf(caches.liveNodes().getValues().keySet());
        List<Attempt> attempts = new ArrayList<>();
        for (String groupName : groupNames) {
            Placement placement = caches.placements().getValues().get(groupName);
            if (placement != null) {
                var recovery = new GroupRecovery(placement, storageNodes, lostNodes);
                if (recovery.isApplicable()) {
                    List<String> nodeNames = recovery.listSurveyedNodes(runningNodes);
                    attempts.add(new Attempt(
                            groupName, placement.term(), recovery, surveyor.surveyCopies(placement, nodeNames)));
                }
            }
        }
        return attempts;
    }

    private boolean tryStoreRecovery(Placement proposal, String message) {
        boolean stored = new ZooKeeperChangeRequestCounter(curator)
                        .tryWrite(
                                checkChange,
                                () -> curator.transactionOp()
                                        .setData()
                                        .withVersion(proposal.version())
                                        .forPath(
                                                Znodes.getGroupPath(proposal.groupName()),
                                                Znodes.CBOR.encode(proposal)))
                || hasTakenEffect(proposal);
        if (stored) {
            LOG.warn("an operator ordered a group recovery: {}", message);
        }
        return stored;
    }

    /** A write that is retried after a lost reply conflicts with itself. */
    private boolean hasTakenEffect(Placement proposal) {
        StoreClient.awaitResult(caches.placements().synchronizeValues());
        Placement current = caches.placements().getValues().get(proposal.groupName());
        return current != null
                && current.term() >= proposal.term()
                && current.recovery()
                        .abandonedTerms()
                        .equals(proposal.recovery().abandonedTerms())
                && !current.recovery().awaitsAllNodes()
                && current.inSync().stream().noneMatch(member -> lostNodes.contains(member.name()));
    }
}
