package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Names;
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
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Returns the catalog and most disks of a region of six nodes to old media, which may predate the group. Up to two nodes keep
 * their disks, and return one by one after the new history has had failovers, restarts and moves. Each must keep its copy
 * until an operator gives up that very one.
 */
final class CatalogRollbackScenario {
    private static final String GROUP_NAME = "group-0";

    private final ReplicaRegion region;
    private final RandomGenerator random;
    private final UUID groupId = Names.deriveGroupId(GROUP_NAME);
    private final List<String> lateNodes = new ArrayList<>();

    CatalogRollbackScenario(long seed) {
        region = new ReplicaRegion(seed, 6);
        random = region.getScheduler().getRandom();
    }

    void runScenario() {
        boolean forgetsGroup = random.nextBoolean();
        if (!forgetsGroup) {
            region.createGroup(drawReplicas());
            changeGroup(random.nextInt(3));
        }
        runForSeconds(3);
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        int valueCount = region.getHistory(groupId).listValues().size();
        Map<String, InMemoryVolume> backups = new TreeMap<>();
        region.listNodes()
                .forEach(node -> backups.put(node.getName(), node.getVolume().copy()));
        if (forgetsGroup) {
            region.createGroup(drawReplicas());
        }
        changeGroup(random.nextInt(4));

        List<String> replicas =
                forgetsGroup ? drawReplicas() : catalogBackup.getFirst().replicas();
        chooseLateNodes(replicas);
        region.listNodes().forEach(ReplicaNode::cutPower);
        runForSeconds(1);
        region.getCatalog().forgetPlacement(groupId);
        if (forgetsGroup) {
            region.getCatalog().createPlacement(GROUP_NAME, replicas);
        } else if (random.nextBoolean()) {
            region.getCatalog().restorePlacements(catalogBackup);
        } else {
            region.getCatalog().recoverRegion(catalogBackup);
        }
        region.getHistory(groupId).discardFrom(valueCount);
        for (ReplicaNode node : listPresentNodes()) {
            node.replaceVolume(backups.get(node.getName()));
            node.start();
        }
        resumeGroup();
        changeGroup(random.nextInt(24));
        List.copyOf(lateNodes).forEach(this::returnLateNode);
    }

    /** Two of the rolled-back replicas remain, so no command has to give up a copy. */
    private void chooseLateNodes(List<String> replicas) {
        for (String name : getPlacement().replicas()) {
            if (lateNodes.size() < 2 && (!replicas.contains(name) || Collections.disjoint(lateNodes, replicas))) {
                lateNodes.add(name);
            }
        }
    }

    private void resumeGroup() {
        runForSeconds(10);
        if (region.listPrimaries(groupId).isEmpty()) {
            storeRecovery(Set.copyOf(lateNodes), false);
        }
        region.getCatalog().setReplicas(groupId, drawReplicas());
    }

    private void changeGroup(int changeCount) {
        commitWrite();
        for (int index = 0; index < changeCount; index++) {
            switch (random.nextInt(4)) {
                case 0 -> region.forceFailover(groupId, getPlacement().inSync());
                case 1 -> region.getCatalog().setReplicas(groupId, drawReplicas());
                default -> {
                    listPresentNodes().forEach(ReplicaNode::cutPower);
                    listPresentNodes().forEach(ReplicaNode::start);
                }
            }
            commitWrite();
        }
    }

    private void returnLateNode(String name) {
        ReplicaNode node = region.getNode(name);
        long lastTerm = node.getLastTerm(groupId);
        lateNodes.remove(name);
        if (random.nextBoolean()) {
            List<String> replicas = new ArrayList<>(getPlacement().replicas());
            replicas.set(2, name);
            region.getCatalog().setReplicas(groupId, List.copyOf(replicas));
        }
        node.start();
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms())
                .as("the kept copies of %s", getPlacement())
                .containsOnlyKeys(name);
        assertThat(node.getLastTerm(groupId)).isEqualTo(lastTerm);

        storeRecovery(Set.of(name), true);
        commitWrite();
    }

    private void storeRecovery(Set<String> lostNodes, boolean acceptDataLoss) {
        region.waitUntil(
                "the recovery is stored",
                () -> region.planRecovery(groupId, lostNodes, acceptDataLoss) instanceof Plan.Accepted plan
                        && region.getCatalog().compareAndSet(plan.proposal()));
    }

    private void commitWrite() {
        runForSeconds(3);
        region.waitForConvergence();
        region.commitWrites(groupId, 1);
        region.waitForConvergence();
    }

    private List<String> drawReplicas() {
        List<String> names = new ArrayList<>(region.listNodeNames());
        names.removeAll(lateNodes);
        Collections.shuffle(names, random);
        return List.copyOf(names.subList(0, 3));
    }

    private List<ReplicaNode> listPresentNodes() {
        return region.listNodes().stream()
                .filter(node -> !lateNodes.contains(node.getName()))
                .toList();
    }

    private Placement getPlacement() {
        return region.getCatalog().getPlacement(groupId);
    }

    private void runForSeconds(int seconds) {
        region.getScheduler().runFor(Duration.ofSeconds(seconds));
    }
}
