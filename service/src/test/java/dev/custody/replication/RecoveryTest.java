package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Placement;
import dev.custody.model.RecoveryState.Phase;
import dev.custody.replication.GroupRecovery.Plan;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.RebuildRequestException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code region recover}, {@code group recover} and old media do to copies that they pass over. */
class RecoveryTest extends GroupFixture {
    @Test
    void secondRecoveryUsesAcceptedLogOnNodeThatPlacementHasForgotten() {
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        cutPower("n2", "n3");
        startNodes("n3");
        region.getCatalog().setReplicas(groupId, List.of("n1", "n3", "n5"));
        region.waitForConvergence();
        region.commitWrites(groupId, 4);
        cutPower("n1", "n3", "n4", "n5");
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        region.getCatalog().recoverRegion(catalogBackup);
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationMessage.ReplicationBatch batch
                        && batch.messages().stream().anyMatch(ReplicationMessage.PrimaryMessage.class::isInstance));
        startNodes("n1", "n2", "n3", "n4", "n5");
        region.waitUntil("the comparison ends", () -> getPlacement().recovery().acceptedPosition() != null);
        cutPower("n1");
        region.getFabric().setDropFilter(_ -> false);

        recoverGroup(Set.of("n1"), true);

        region.getCatalog().setReplicas(groupId, List.of("n2", "n3", "n4"));
        assertGroupConvergesWith(7);
    }

    @Test
    void rebuildsReturningNodeWhoseTermsTheCatalogHasForgotten() {
        InMemoryVolume backup = region.getNode("n1").getVolume().copy();
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        for (int count = 0; count < 2; count++) {
            region.forceFailover(groupId, getPlacement().inSync());
            runForSeconds(3);
        }
        region.commitWrites(groupId, 4);
        long abandonedTerm = getPlacement().term();
        cutPower("n1", "n2", "n3");
        region.getNode("n1").replaceVolume(backup);
        region.getNode("n2").replaceVolume(new InMemoryVolume());
        region.getCatalog().recoverRegion(catalogBackup);
        startNodes("n1", "n2");

        recoverGroup(Set.of("n2", "n3"), true);
        history.discardFrom(3);
        region.commitWrites(groupId, 10);
        startNodes("n3");

        assertGroupConvergesWith(13);
        assertThat(getPlacement().term()).isGreaterThan(abandonedTerm);
    }

    @Test
    void continuesFromCopyThatRolledBackPlacementDoesNotName() {
        List<Placement> catalogBackup = moveToSpareNodes();
        cutPower("n4", "n5");
        region.getCatalog().recoverRegion(catalogBackup);
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n1", "n2", "n3");
        assertGroupStallsForSeconds(50);

        startNodes("n4", "n5");

        assertGroupConvergesWith(8);
        region.waitUntil("n4 deletes its copy", () -> !region.getNode("n4").storesGroup(groupId));
    }

    @Test
    void waitsForNodeWhoseRegistrationTheRecoveryHasLost() {
        List<Placement> catalogBackup = moveToSpareNodes();
        cutPower("n3", "n4", "n5");
        region.getCatalog().recoverRegion(catalogBackup);
        region.getCatalog().forgetNode("n5");
        wipeNodes("n3", "n4");
        startNodes("n1", "n2");

        assertGroupStallsForSeconds(20);
        region.getCatalog().confirmNodes(List.of("n5"));
        assertGroupStallsForSeconds(20);

        startNodes("n5");
        assertGroupConvergesWith(8);
    }

    @Test
    @ExpectedToFail(value = "no answering node has a trace of the omitted one", withExceptions = AssertionError.class)
    void waitsForAddedNodeThatTheOperatorOmits() {
        List<Placement> catalogBackup = moveToSpareNodes();
        cutPower("n3", "n4", "n5");
        region.getCatalog().recoverRegion(catalogBackup);
        region.getCatalog().forgetNode("n5");
        wipeNodes("n3", "n4");
        startNodes("n1", "n2");

        region.getCatalog().confirmNodes(List.of());

        assertGroupStallsForSeconds(20);
    }

    @Test
    void recoveryUsesCopyThatRolledBackPlacementDoesNotName() {
        List<Placement> catalogBackup = moveToSpareNodes();
        cutPower("n3", "n4", "n5");
        region.getCatalog().recoverRegion(catalogBackup);
        startNodes("n1", "n4");
        assertThat(region.planRecovery(groupId, Set.of("n2", "n3"), true))
                .isInstanceOfSatisfying(
                        Plan.Refused.class, plan -> assertThat(plan.message()).contains("[n5] did not answer"));

        assertThat(recoverGroup(Set.of("n2", "n3", "n5"), true).message()).contains("n4 holds the newest copy");

        startNodes("n2", "n3");
        assertGroupConvergesWith(8);
    }

    @Test
    void continuesFromCopiesOfPlacementThatRecoveryLostAltogether() {
        cutPower("n1", "n2", "n3", "n4", "n5");
        Placement lost = getPlacement();
        region.getCatalog()
                .recoverRegion(List.of(new Placement(
                        groupId, lost.groupName(), 0, "n4", List.of("n4", "n5", "n3"), 0, 0, null, List.of())));
        region.getNode("n3").replaceVolume(new InMemoryVolume());

        startNodes("n1", "n2", "n3", "n4", "n5");

        assertGroupConvergesWith(3);
    }

    @ParameterizedTest
    @CsvSource({"n3", "n1"})
    void newPlacementWaitsForSilentHolderUntilRegionRecoveryHasEnded(String thirdReplica) {
        placeGroupAgainWithoutHolder(thirdReplica, Phase.REGION_RECOVERED);
        assertGroupStallsForSeconds(50);

        startNodes("n3");

        assertGroupConvergesWith(3);
    }

    @Test
    void newPlacementStartsWithoutNodeThatOperatorNamesAsLost() {
        placeGroupAgainWithoutHolder("n1", Phase.REGION_RECOVERED);
        runForSeconds(10);

        recoverGroup(Set.of("n3"), false);

        history.discardFrom(0);
        region.commitWrites(groupId, 2);
        assertGroupConvergesWith(2);
    }

    @Test
    void newPlacementDoesNotWaitForSilentNodeAfterRegionRecoveryHasEnded() {
        placeGroupAgainWithoutHolder("n1", Phase.CREATED_AFTER_RECOVERY);

        history.discardFrom(0);
        region.commitWrites(groupId, 2);

        assertGroupConvergesWith(2);
    }

    /** Only n3 still has a copy, and it stays down. */
    private void placeGroupAgainWithoutHolder(String thirdReplica, Phase phase) {
        cutPower("n1", "n2", "n3", "n4", "n5");
        List<String> replicas = List.of("n4", "n5", thirdReplica);
        var placement = new Placement(groupId, getPlacement().groupName(), 0, "n4", replicas, 0, 0, null, List.of());
        region.getCatalog()
                .restorePlacements(List.of(placement.withRecovery(
                        placement.recovery().startGeneration(1).withPhase(phase))));
        region.getNode("n1").replaceVolume(new InMemoryVolume());
        region.getNode("n2").replaceVolume(new InMemoryVolume());
        startNodes("n1", "n2", "n4", "n5");
    }

    @Test
    void keepsNewerCopiesWhenCatalogAndMembersReturnFromOldMedia() {
        Map<String, InMemoryVolume> backups = copyVolumes("n1", "n2", "n3");
        List<Placement> catalogBackup = moveToSpareNodes();
        cutPower("n3", "n4", "n5");
        backups.forEach((name, volume) -> region.getNode(name).replaceVolume(volume));
        region.getCatalog().restorePlacements(catalogBackup);
        history.discardFrom(3);

        startNodes("n1", "n2", "n3", "n4");
        region.commitWrites(groupId, 2);
        startNodes("n5");
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms()).containsOnlyKeys("n4", "n5");
        assertThat(List.of("n4", "n5")).allMatch(name -> region.getNode(name).storesGroup(groupId));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void keepsNewerCopiesWhenCatalogFromOldMediaListsMemberThatStillRuns(boolean changesTerm, boolean startsLate) {
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        region.getCatalog().setConnected("n3", false);
        region.isolateNode("n3");
        runForSeconds(5);
        if (changesTerm) {
            region.forceFailover(groupId, getPlacement().inSync());
        }
        region.commitWrites(groupId, 4);
        runForSeconds(1);
        cutPower("n1", "n2");
        region.getCatalog().restorePlacements(catalogBackup);
        region.getCatalog().setConnected("n3", true);
        region.getFabric().healPartitions();

        startNodes("n1");
        runForSeconds(startsLate ? 20 : 0);
        startNodes("n2");
        runForSeconds(30);

        assertThat(getPlacement().recovery().keptTerms()).containsKey("n1");
        recoverGroup(Set.of("n2", "n3"), true);
        assertGroupConvergesWith(7);
    }

    @Test
    void removalOfLostMemberSaysThatKeptCopyRemains() {
        resumeFromTwoRolledBackDisks();
        history.discardFrom(3);
        startNodes("n3");
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        region.waitUntil("n4 is in sync", () -> listInSyncNames().contains("n4"));
        cutPower("n1", "n2", "n4");
        startNodes("n1", "n2");

        assertThat(recoverGroup(Set.of("n3", "n4"), true).message()).contains("The kept copies on [n3] remain");

        region.waitUntil(
                "a primary serves", () -> !region.listPrimaries(groupId).isEmpty());
        assertThat(recoverGroup(Set.of("n3", "n4"), true).message()).contains("on [n3] are given up");
    }

    @Test
    void keepsReturningCopyUntilOperatorGivesItUp() {
        resumeFromTwoRolledBackDisks();
        history.discardFrom(3);
        region.commitWrites(groupId, 1);
        startNodes("n3");
        runForSeconds(30);
        assertThat(getPlacement().recovery().keptTerms()).containsOnlyKeys("n3");
        assertThat(listInSyncNames()).containsExactly("n1", "n2");
        assertThat(region.planRecovery(groupId, Set.of("n3"), false)).isInstanceOf(Plan.Refused.class);

        assertThat(recoverGroup(Set.of("n3"), true).message()).contains("are given up");

        assertGroupConvergesWith(4);
        assertThat(getPlacement().recovery().keptTerms()).isEmpty();
    }

    @Test
    void continuesFromKeptCopyOnOperatorsOrder() {
        resumeFromTwoRolledBackDisks();
        startNodes("n3");
        runForSeconds(30);

        assertThat(recoverGroup(Set.of("n1", "n2"), true).message()).contains("every write that n3 lacks is lost");

        runForSeconds(5);
        assertGroupConvergesWith(8);
        assertThat(getPlacement().recovery().keptTerms()).isEmpty();
    }

    @Test
    void refusesToGiveUpKeptCopyThatHasBecomeTheLast() {
        resumeFromTwoRolledBackDisks();
        startNodes("n3");
        runForSeconds(10);
        wipeNodes("n1", "n2");

        assertThat(region.planRecovery(groupId, Set.of("n3"), true))
                .isInstanceOfSatisfying(
                        Plan.Refused.class, plan -> assertThat(plan.message()).contains("may be the last"));

        recoverGroup(Set.of("n1", "n2"), true);
        assertGroupConvergesWith(8);
    }

    @Test
    void changesRiskOfReleaseWhenRemainingCopyIsLost() {
        resumeFromTwoRolledBackDisks();
        startNodes("n3");
        runForSeconds(10);
        var confirmed = (Plan.Accepted) region.planRecovery(groupId, Set.of("n3"), true);

        cutPower("n1");
        startNodes("n1");
        wipeNodes("n2");
        var present = (Plan.Accepted) region.planRecovery(groupId, Set.of("n3"), true);

        assertThat(confirmed.message()).contains("Copies remain on [n1, n2]");
        assertThat(present.message()).containsPattern("Copies remain on \\[n1 up to entry \\d+]");
    }

    @Test
    void continuesFromFormerReplicaThatLeftInSyncSet() {
        cutPower("n3", "n4");
        runForSeconds(5);
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        cutPower("n1", "n2");
        startNodes("n4");

        assertThat(region.planRecovery(groupId, Set.of("n1", "n2"), true))
                .isInstanceOfSatisfying(
                        Plan.Refused.class, plan -> assertThat(plan.message()).contains("[n3] did not answer"));

        startNodes("n3");
        assertThat(recoverGroup(Set.of("n1", "n2"), true).message()).contains("every write that n3 lacks is lost");
        region.getCatalog().setReplicas(groupId, List.of("n3", "n4", "n5"));
        assertGroupConvergesWith(3);
    }

    @Test
    void continuesEmptyOnThreeEmptiedReplicas() {
        wipeNodes("n1", "n2", "n3");

        assertThat(recoverGroup(Set.of("n1", "n2", "n3"), true).message()).contains("no copy of group");

        history.discardFrom(0);
        region.commitWrites(groupId, 1);
        assertGroupConvergesWith(1);
    }

    private void wipeNodes(String... nodeNames) {
        List.of(nodeNames).forEach(name -> region.getNode(name).replaceVolume(new InMemoryVolume()));
        startNodes(nodeNames);
    }

    @Test
    void keepsLoggedWritesOfReplicaThatLeftInSyncSet() {
        Map<String, InMemoryVolume> backups = copyVolumes("n1", "n2");
        region.commitWrites(groupId, 2);
        cutPower("n3");
        region.commitWrites(groupId, 1);
        backups.forEach((name, volume) -> region.getNode(name).replaceVolume(volume));

        startNodes("n1", "n2", "n3");
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms()).containsOnlyKeys("n3");
    }

    @Test
    void keepsCopyThroughRegionRecoveryThatForgetsIt() {
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        resumeFromTwoRolledBackDisks();
        history.discardFrom(3);
        startNodes("n3");
        runForSeconds(10);
        cutPower("n1", "n2", "n3", "n4", "n5");
        region.getCatalog().recoverRegion(catalogBackup);

        startNodes("n1", "n2", "n3", "n4", "n5");
        region.commitWrites(groupId, 1);
        runForSeconds(10);

        assertThat(getPlacement().recovery().keptTerms()).containsOnlyKeys("n3");
        assertThat(listInSyncNames()).containsExactly("n1", "n2");
    }

    @Test
    void rebuildsNodeWhoseKeptCopyWasWiped() {
        resumeFromTwoRolledBackDisks();
        history.discardFrom(3);
        startNodes("n3");
        region.waitUntil(
                "n3 keeps its copy",
                () -> !getPlacement().recovery().keptTerms().isEmpty());

        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");

        assertGroupConvergesWith(3);
    }

    @Test
    void secondRecoveryDoesNotCountOutdatedCopies() {
        cutPower("n3");
        region.commitWrites(groupId, 5);
        cutPower("n1", "n2");
        region.getCatalog().setReplicas(groupId, List.of("n2", "n3", "n4"));
        startNodes("n2", "n3");
        Plan.Accepted firstPlan = recoverGroup(Set.of("n1"), true);
        cutPower("n2");
        assertThat(firstPlan.message()).contains("n2 holds the only in-sync copy");
        assertGroupStallsForSeconds(50);

        assertThat(region.planRecovery(groupId, Set.of("n2"), false))
                .isInstanceOfSatisfying(
                        Plan.Refused.class, plan -> assertThat(plan.message()).contains("no in-sync copy"));

        region.getNode("n2").replaceVolume(new InMemoryVolume());
        startNodes("n2");
        assertGroupStallsForSeconds(50);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void doesNotCountMembersThatARegionRecoveryHasShownToBeOutdated(boolean recoversGroup, boolean awaitsTerm) {
        stopOnlyCurrentMemberAfterRegionRecovery(recoversGroup, awaitsTerm);

        assertThat(region.planRecovery(groupId, Set.of("n3"), false))
                .isInstanceOfSatisfying(
                        Plan.Refused.class, plan -> assertThat(plan.message()).contains("no in-sync copy"));

        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        assertGroupStallsForSeconds(50);
        assertThat(GroupRecovery.listEmptiedMembers(
                        getPlacement(), region.surveyCopies(getPlacement(), listInSyncNames())))
                .containsExactly("n3");
    }

    @Test
    void resumesWhenOnlyCurrentMemberRestartsAfterRegionRecovery() {
        stopOnlyCurrentMemberAfterRegionRecovery(false, true);

        startNodes("n3");

        assertGroupConvergesWith(8);
    }

    @Test
    void refusesToCountEmptiedMemberAsCopy() {
        cutPower("n1", "n2", "n3");
        region.getNode("n2").replaceVolume(new InMemoryVolume());
        startNodes("n1", "n2");

        assertThat(region.planRecovery(groupId, Set.of("n3"), false))
                .isInstanceOfSatisfying(
                        Plan.Refused.class,
                        plan -> assertThat(plan.message()).contains("n1 holds the only in-sync copy"));
    }

    @ParameterizedTest
    @CsvSource({"n1, false", "n1 n2, true"})
    void saysWhenEveryRemainingCopyAwaitsARebuild(String markedNames, boolean areAllMarked) {
        runForSeconds(30);
        cutPower("n3");
        for (String name : markedNames.split(" ", -1)) {
            region.getNode(name).getStore().openGroup(groupId).requestRebuild(new RebuildRequestException(1));
        }
        runForSeconds(1);
        cutPower("n1", "n2");
        startNodes("n1", "n2");

        var plan = (Plan.Accepted) region.planRecovery(groupId, Set.of("n3"), false);

        assertThat(plan.message().contains("loses nothing")).as(plan.message()).isEqualTo(!areAllMarked);
        assertThat(plan.message().contains("[n3] may hold the only intact copy"))
                .as(plan.message())
                .isEqualTo(areAllMarked);
    }

    /** Returns the catalog from before n4 and n5 replaced n1 and n2, which have stopped and lack five writes. */
    private List<Placement> moveToSpareNodes() {
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        cutPower("n1");
        region.getCatalog().setReplicas(groupId, List.of("n2", "n3", "n4"));
        region.waitForConvergence();
        cutPower("n2");
        region.getCatalog().setReplicas(groupId, List.of("n3", "n4", "n5"));
        region.waitForConvergence();
        region.commitWrites(groupId, 5);
        return catalogBackup;
    }

    /** n1 and n2 are members again, and lack five writes. With {@code awaitsTerm}, n3 stops just after it has won. */
    private void stopOnlyCurrentMemberAfterRegionRecovery(boolean recoversGroup, boolean awaitsTerm) {
        List<Placement> catalogBackup = moveToSpareNodes();
        cutPower("n3", "n4", "n5");
        region.getCatalog().recoverRegion(catalogBackup);
        startNodes("n1", "n2", "n3");
        if (recoversGroup) {
            recoverGroup(Set.of("n4", "n5"), false);
        } else {
            startNodes("n4", "n5");
        }
        if (awaitsTerm) {
            region.waitUntil(
                    "n3 has won",
                    () -> getPlacement().inSync().contains(region.getNode("n3").getNodeId()));
        }
        cutPower("n3", "n4", "n5");
    }

    private void resumeFromTwoRolledBackDisks() {
        Map<String, InMemoryVolume> backups = copyVolumes("n1", "n2");
        region.commitWrites(groupId, 5);
        cutPower("n3");
        backups.forEach((name, volume) -> region.getNode(name).replaceVolume(volume));
        startNodes("n1", "n2");
        assertThat(recoverGroup(Set.of("n3"), false).message()).contains("unless all those disks were rolled back");
        region.waitUntil(
                "a primary serves", () -> !region.listPrimaries(groupId).isEmpty());
    }

    private Map<String, InMemoryVolume> copyVolumes(String... nodeNames) {
        return List.of(nodeNames).stream()
                .collect(Collectors.toMap(
                        name -> name, name -> region.getNode(name).getVolume().copy()));
    }
}
