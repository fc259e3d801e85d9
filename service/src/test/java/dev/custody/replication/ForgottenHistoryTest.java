package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.FeatureLevels;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.StorageOptions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy is deleted or overwritten only if the present history provably contains it. */
class ForgottenHistoryTest extends GroupFixture {
    @Test
    void keepsCopyOfGroupThatWasPlacedAnew() {
        placeGroupAnewWithoutThirdNode();

        startNodes("n3");
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms()).containsOnlyKeys("n3");
        assertThat(region.getNode("n3").storesGroup(groupId)).isTrue();
    }

    @Test
    void keepsCopyThatWasPassedOverByComparisonWhichTheCatalogHasForgotten() {
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        InMemoryVolume firstBackup = region.getNode("n1").getVolume().copy();
        InMemoryVolume secondBackup = region.getNode("n2").getVolume().copy();
        region.commitWrites(groupId, 5);
        cutPower("n3");
        region.getNode("n1").replaceVolume(firstBackup);
        region.getNode("n2").replaceVolume(secondBackup);
        history.discardFrom(3);
        startNodes("n1", "n2");
        recoverGroup(Set.of("n3"), false);
        region.commitWrites(groupId, 1);
        cutPower("n1", "n2", "n4", "n5");
        runForSeconds(1);

        region.getCatalog().recoverRegion(catalogBackup);
        startNodes("n1", "n2", "n3", "n4", "n5");
        region.commitWrites(groupId, 1);
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms()).containsOnlyKeys("n3");
    }

    @Test
    void keepsUnlistedCopyOfEarlierReleaseWhoseFirstTermProvesNothing() {
        region.getCatalog().setFeatureLevel(FeatureLevels.FIRST);
        UUID earlierId = startGroupInTermOne(List.of("n1", "n2", "n3"));
        region.commitWrites(earlierId, 2);
        wipeFirstTwoNodes();
        region.getCatalog().forgetPlacement(earlierId);
        region.getHistory(earlierId).discardFrom(0);
        startNodes("n1", "n2", "n4", "n5");
        startGroupInTermOne(List.of("n1", "n2", "n4"));
        region.commitWrites(earlierId, 1);

        startNodes("n3");
        runForSeconds(10);

        assertThat(region.getCatalog().getPlacement(earlierId).recovery().keptTerms())
                .containsOnlyKeys("n3");
    }

    @Test
    @ExpectedToFail(value = "the copy looks like one of a forgotten history", withExceptions = AssertionError.class)
    void deletesCopyOfEarlierReleaseThatWasMovedDuringItsNodesRestart() {
        region.getCatalog().setFeatureLevel(FeatureLevels.FIRST);
        UUID earlierId = startGroupInTermOne(List.of("n1", "n2", "n3"));
        region.commitWrites(earlierId, 2);
        cutPower("n3");
        region.getCatalog().setReplicas(earlierId, List.of("n1", "n2", "n4"));
        runForSeconds(60);

        startNodes("n3");
        runForSeconds(60);

        assertThat(region.getCatalog().getPlacement(earlierId).recovery().keptTerms())
                .isEmpty();
    }

    @Test
    void deletesReplacedCopyOfPresentHistoryAfterSeveralRestarts() {
        cutPower("n3");
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        for (int count = 0; count < 6; count++) {
            region.waitForConvergence();
            cutPower("n1", "n2", "n4");
            startNodes("n1", "n2", "n4");
            region.commitWrites(groupId, 1);
        }

        startNodes("n3");

        region.waitUntil("n3 deletes its copy", () -> !region.getNode("n3").storesGroup(groupId));
        assertThat(getPlacement().recovery().keptTerms()).isEmpty();
    }

    @Test
    void listsStoredGroupThatTheCatalogHasForgotten() {
        String groupName = getPlacement().groupName();
        wipeFirstTwoNodes();
        region.getCatalog().forgetPlacement(groupId);

        startNodes("n1", "n3");
        runForSeconds(1);

        assertThat(region.getNode("n3").getManager().listUnlistedCopies()).containsExactly(groupName);
        assertThat(region.getNode("n1").getManager().listUnlistedCopies()).isEmpty();
    }

    @Test
    void withdrawsKeptCopyOfReplacedDiskOnNodeThatIsNoReplica() {
        placeGroupAnewWithoutThirdNode();
        startNodes("n3");
        region.waitUntil(
                "n3 keeps its copy",
                () -> !getPlacement().recovery().keptTerms().isEmpty());

        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms()).isEmpty();
        assertThat(region.getNode("n3").storesGroup(groupId)).isFalse();
    }

    @Test
    void keepsNoCurrentCopyWhoseCheckpointPredatesTheRecordedGaps() {
        var slowRegion = new ReplicaRegion(7, 3, StorageOptions.DEFAULT);
        UUID slowId = slowRegion.createGroup(List.of("n1", "n2", "n3"));
        slowRegion.commitWrites(slowId, 1);
        slowRegion
                .getScheduler()
                .runFor(StorageOptions.DEFAULT.checkpointInterval().multipliedBy(2));

        for (int count = 0; count < 12; count++) {
            slowRegion.listNodes().forEach(ReplicaNode::cutPower);
            slowRegion.listNodes().forEach(ReplicaNode::start);
            slowRegion.commitWrites(slowId, 1);
            slowRegion.waitForConvergence();
        }

        assertThat(slowRegion.getCatalog().getPlacement(slowId).recovery().keptTerms())
                .isEmpty();
    }

    @Test
    void continuesForgottenGroupFromUnlistedCopyAndFencesItsWriters() {
        String groupName = getPlacement().groupName();
        wipeFirstTwoNodes();
        region.getCatalog().forgetPlacement(groupId);
        region.getCatalog().createPlacement(groupName, List.of("n1", "n2", "n4"));
        region.getCatalog().compareAndSet(GroupRecovery.markForgotten(getPlacement(), 0));

        startNodes("n1", "n2", "n4", "n5");
        assertGroupStallsForSeconds(20);
        startNodes("n3");

        assertGroupConvergesWith(3);
        assertThat(getPlacement().recoveryTerm()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1 n2 n3", "n4 n5 n1"})
    void laterStartReadsEndOfLogOfForgottenGroup(String replicaNames) {
        forgetGroupWithUnreadableLog(replicaNames, "n1", "n2", "n3");
        runForSeconds(30);

        cutPower("n1", "n2", "n3");
        region.listNodes().forEach(node -> node.getVolume().mendSectors());
        startNodes("n1", "n2", "n3");

        assertGroupConvergesWith(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1 n2 n3", "n4 n5 n1"})
    void recoveryContinuesForgottenGroupBeforeUnreadableEndOfLog(String replicaNames) {
        forgetGroupWithUnreadableLog(replicaNames, "n1", "n2", "n3");
        assertGroupStallsForSeconds(30);

        List<String> lostNames = GroupRecovery.listNodesBlockingFirstTerm(
                getPlacement(),
                region.surveyCopies(getPlacement(), region.listNodeNames()).values());
        assertThat(lostNames).isNotEmpty();
        history.discardFrom(3);
        assertThat(recoverGroup(Set.copyOf(lostNames), true).risksDataLoss()).isTrue();

        region.commitWrites(groupId, 1);
        assertGroupConvergesWith(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1 n2 n3", "n4 n5 n1"})
    void continuesForgottenGroupIfTwoCopiesAreComplete(String replicaNames) {
        forgetGroupWithUnreadableLog(replicaNames, "n1");

        assertGroupConvergesWith(4);
    }

    /** The fourth write is in a sector that {@code nodeNames} cannot read. */
    private void forgetGroupWithUnreadableLog(String replicaNames, String... nodeNames) {
        String groupName = getPlacement().groupName();
        runForSeconds(30);
        region.commitWrites(groupId, 1);
        cutPower("n1", "n2", "n3", "n4", "n5");
        List.of(nodeNames).forEach(name -> breakLastSegment(name, 0));
        region.getCatalog().forgetPlacement(groupId);
        region.getCatalog().createPlacement(groupName, List.of(replicaNames.split(" ")));
        region.getCatalog().compareAndSet(GroupRecovery.markForgotten(getPlacement(), 0));
        startNodes("n1", "n2", "n3", "n4", "n5");
        runForSeconds(5);
    }

    /** Stores the placement that release 0.4.0 chose for a new group. */
    private UUID startGroupInTermOne(List<String> replicas) {
        UUID newId = region.getCatalog().createPlacement("earlier", replicas);
        List<NodeId> members =
                replicas.stream().map(name -> region.getNode(name).getNodeId()).toList();
        region.forceFailover(newId, members);
        return newId;
    }

    private void placeGroupAnewWithoutThirdNode() {
        String groupName = getPlacement().groupName();
        wipeFirstTwoNodes();
        region.getCatalog().forgetPlacement(groupId);
        region.getCatalog().createPlacement(groupName, List.of("n1", "n2", "n4"));
        history.discardFrom(0);
        startNodes("n1", "n2", "n4", "n5");
        region.commitWrites(groupId, 1);
    }

    private void wipeFirstTwoNodes() {
        cutPower("n1", "n2", "n3", "n4", "n5");
        runForSeconds(1);
        region.getNode("n1").replaceVolume(new InMemoryVolume());
        region.getNode("n2").replaceVolume(new InMemoryVolume());
    }
}
