package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.GroupRecovery.Plan;
import dev.custody.simulation.InMemoryVolume;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Repeats a disaster in a region of five nodes: all lose power, any of their disks are wiped or rolled back, up to two
 * return late, and the catalog may be rolled back by {@code region recover}. An operator then runs {@code group recover}
 * until the group serves. A write may be lost only as that command said, and a copy that holds it must be kept.
 */
final class RecoveryScenario {
    private static final int DISASTER_COUNT = 3;

    private final ReplicaRegion region;
    private final RandomGenerator random;
    private final UUID groupId;
    private final History history;
    private final Map<String, InMemoryVolume> backups = new TreeMap<>();
    private final Map<Long, NodeId> primariesByTerm = new TreeMap<>();
    private final Set<String> lateNodes = new TreeSet<>();
    private final Set<String> rolledBackNodes = new TreeSet<>();

    /** The nodes whose disks have every acknowledged write, and which the operator has not given up. */
    private final Set<String> holders = new TreeSet<>();

    private boolean isCatalogRolledBack;
    private boolean mayHaveLostWrites;

    RecoveryScenario(long seed) {
        region = new ReplicaRegion(seed, 5);
        random = region.getScheduler().getRandom();
        groupId = region.createGroup(List.of("n1", "n2", "n3"));
        history = region.getHistory(groupId);
    }

    void runScenario() {
        for (int index = 0; index < DISASTER_COUNT; index++) {
            commitWrites(2);
            region.waitForConvergence();
            runForMillis(3000);
            region.listNodes()
                    .forEach(
                            node -> backups.put(node.getName(), node.getVolume().copy()));
            List<Placement> catalogBackup = region.getCatalog().listPlacements();
            changeRegion();
            injectDisaster(catalogBackup);
            recoverGroup();
            returnLateNodes(checkLoss());
        }
    }

    /** Leaves terms, members and writes that the backups lack. */
    private void changeRegion() {
        for (int count = random.nextInt(8); count > 0; count--) {
            region.forceFailover(groupId, getPlacement().inSync());
            runForMillis(100);
            commitWrites(1);
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            ReplicaNode node = region.getNode(drawElement(getPlacement().replicas()));
            node.cutPower();
            if (random.nextBoolean() && listRunningNodes().size() >= 3) {
                replaceStoppedReplicas();
            } else {
                commitWrites(1);
                node.start();
            }
            region.waitForConvergence();
            commitWrites(random.nextInt(3));
        }
        if (random.nextBoolean()) {
            region.getNode(drawElement(getPlacement().replicas())).cutPower();
        }
        commitWrites(1 + random.nextInt(3));
        runForMillis(random.nextInt(3000));
    }

    private void injectDisaster(List<Placement> catalogBackup) {
        holders.clear();
        holders.addAll(Placements.listNames(getPlacement().inSync()));
        List<String> members = List.copyOf(holders);
        rolledBackNodes.clear();
        for (ReplicaNode node : region.listNodes()) {
            node.cutPower();
            int fate = random.nextInt(6);
            if (fate < 2) {
                node.replaceVolume(fate == 0 ? new InMemoryVolume() : backups.get(node.getName()));
                holders.remove(node.getName());
                if (fate == 1) {
                    rolledBackNodes.add(node.getName());
                }
            } else if (fate < 4 && lateNodes.size() < 2) {
                lateNodes.add(node.getName());
            }
        }
        runForMillis(100);
        isCatalogRolledBack = random.nextBoolean();
        if (isCatalogRolledBack) {
            region.getCatalog().recoverRegion(catalogBackup);
        }
        // Nothing can show the loss if no disk has the writes any more.
        mayHaveLostWrites = members.stream().noneMatch(holders::contains);
        region.listNodes().stream()
                .filter(node -> !lateNodes.contains(node.getName()))
                .forEach(ReplicaNode::start);
    }

    private void recoverGroup() {
        runForMillis(random.nextBoolean() ? 5000 : 50_000);
        for (int attempt = 0; region.listPrimaries(groupId).isEmpty(); attempt++) {
            assertThat(attempt).as("recoveries of %s", getPlacement()).isLessThan(5);
            replaceStoppedReplicas();
            Set<String> lostNodes = new TreeSet<>(lateNodes);
            if (attempt > 0) {
                listEmptyMembers().stream().limit(1).forEach(lostNodes::add);
            }
            if (attempt > 1) {
                lostNodes.add(Placements.listParticipants(getPlacement()).getLast());
            }
            runRecovery(lostNodes);
            if (attempt == 0 && lateNodes.size() < 2 && random.nextBoolean()) {
                failSourceDuringRebuild();
            }
            runForMillis(10_000);
        }
    }

    private void runRecovery(Set<String> lostNodes) {
        Plan plan = region.planRecovery(groupId, lostNodes, false);
        if (plan instanceof Plan.Refused) {
            plan = region.planRecovery(groupId, lostNodes, true);
        }
        if (plan instanceof Plan.Accepted accepted && region.getCatalog().compareAndSet(accepted.proposal())) {
            if (accepted.risksDataLoss()) {
                holders.removeAll(lostNodes);
                mayHaveLostWrites = true;
            } else {
                assertThat(listMemberNames())
                        .as("the copies of a recovery that loses nothing")
                        .filteredOn(name -> region.getNode(name).getLastTerm(groupId)
                                >= Math.max(1, getPlacement().recoveryTerm()))
                        .hasSizeGreaterThanOrEqualTo(2);
                mayHaveLostWrites |= isCatalogRolledBack || !Collections.disjoint(rolledBackNodes, listMemberNames());
            }
        }
    }

    private void failSourceDuringRebuild() {
        for (int step = 0; step < 3000 && getPlacement().primary() == null; step++) {
            runForMillis(1);
        }
        if (getPlacement().recovery().acceptedPosition() != null
                && getPlacement().primary() != null) {
            region.getNode(getPlacement().primary().name()).cutPower();
            lateNodes.add(getPlacement().primary().name());
        }
    }

    /** Returns whether acknowledged writes were lost. */
    private boolean checkLoss() {
        int valueCount = region.listPrimaries(groupId)
                .getFirst()
                .findStateMachine(groupId)
                .getValueCount();
        boolean hasLoss = valueCount < history.getAcknowledgedCount();
        if (hasLoss) {
            assertThat(mayHaveLostWrites)
                    .as("a loss was announced for %s", getPlacement())
                    .isTrue();
            assertThat(holders).as("the holders of the lost writes").isSubsetOf(lateNodes);
        }
        history.discardFrom(valueCount);
        return hasLoss;
    }

    private void returnLateNodes(boolean hasLoss) {
        commitWrites(1 + random.nextInt(8));
        lateNodes.forEach(name -> region.getNode(name).start());
        runForMillis(10_000);
        Set<String> keptNames = getPlacement().recovery().keptTerms().keySet();
        if (hasLoss) {
            assertThat(keptNames).as("kept copies in %s", getPlacement()).containsAll(holders);
            assertThat(holders).allMatch(name -> region.getNode(name).storesGroup(groupId));
        }
        // The first returning node becomes the preferred primary, so that its copy is read.
        List<String> replicas = new ArrayList<>(lateNodes);
        region.listNodeNames().stream()
                .filter(name -> !lateNodes.contains(name))
                .forEach(replicas::add);
        region.getCatalog().setReplicas(groupId, List.copyOf(replicas.subList(0, 3)));
        if (!keptNames.isEmpty()) {
            assertThat(region.planRecovery(groupId, keptNames, false)).isInstanceOf(Plan.Refused.class);
            region.waitUntil(
                    "the kept copies are given up",
                    () -> region.getCatalog()
                            .compareAndSet(((Plan.Accepted) region.planRecovery(groupId, keptNames, true)).proposal()));
        }
        lateNodes.clear();
        region.waitForConvergence();
        region.waitUntil(
                "the preferred replica leads",
                () -> region.getNode(replicas.getFirst()).isPrimaryOf(groupId));
        commitWrites(1);
        region.waitForConvergence();
    }

    private void commitWrites(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            region.commitWrites(groupId, 1);
            for (ReplicaNode primary : region.listPrimaries(groupId)) {
                long term = primary.findStateMachine(groupId).getLog().getTerm();
                assertThat(primariesByTerm.computeIfAbsent(term, _ -> primary.getNodeId()))
                        .as("the primary of term=%d", term)
                        .isEqualTo(primary.getNodeId());
            }
        }
    }

    private List<String> listEmptyMembers() {
        return listMemberNames().stream()
                .filter(name ->
                        !lateNodes.contains(name) && region.getNode(name).getLastTerm(groupId) == 0)
                .toList();
    }

    private List<String> listMemberNames() {
        return Placements.listNames(getPlacement().inSync());
    }

    private List<String> listRunningNodes() {
        return region.listNodeNames().stream()
                .filter(name -> !region.getNode(name).getLoop().isKilled())
                .toList();
    }

    /** Acts as the controller after the repair delay. */
    private void replaceStoppedReplicas() {
        List<String> replicas = new ArrayList<>(getPlacement().replicas());
        replicas.retainAll(listRunningNodes());
        listRunningNodes().stream().filter(name -> !replicas.contains(name)).forEach(replicas::add);
        region.getCatalog().setReplicas(groupId, List.copyOf(replicas.subList(0, 3)));
    }

    private Placement getPlacement() {
        return region.getCatalog().getPlacement(groupId);
    }

    private void runForMillis(long millis) {
        region.getScheduler().runFor(Duration.ofMillis(millis));
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
