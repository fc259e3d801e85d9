package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.model.Blocks;
import dev.custody.model.Placement;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.RebuildRequestException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.FileKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepairTest extends GroupFixture {
    private static final ByteBuffer UNREADABLE = ByteBuffer.allocate(0);

    @Test
    void shortAbsenceIsRepairedFromTheLogOfAnotherPrimary() {
        var recorder = new MessageRecorder(region.getFabric());
        cutPower("n3");
        region.commitWrites(groupId, 20);
        runForSeconds(10);
        cutPower("n1");
        startNodes("n1", "n3");
        region.waitForConvergence();

        assertEquals("n2", getPlacement().primary().name());
        assertEquals(List.of(), recorder.listMessages(CopyOffer.class));
    }

    @Test
    void wipedReplicaIsRebuiltWhileWritesContinue() {
        var recorder = new MessageRecorder(region.getFabric());
        region.getNode("n1").replaceVolume(new InMemoryVolume());
        startNodes("n1");

        runLoadUntilFullyReplicated();
        region.waitForConvergence();

        assertFalse(recorder.listMessages(CopyChunk.class).isEmpty());
    }

    @Test
    void slowRebuildNeedsOneFullCopyEvenIfWritesExceedTheRetentionLimit() {
        region.commitWrites(groupId, 100);
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        region.getNode("n3").getLoop().setMaxBackgroundDelay(Duration.ofSeconds(3));
        var recorder = new MessageRecorder(region.getFabric());

        runLoadUntilFullyReplicated();

        assertEquals(
                1,
                recorder.listMessages(CopyChunk.class).stream()
                        .filter(message ->
                                message.header() != null && message.header().basis() == null)
                        .map(CopyChunk::sessionId)
                        .distinct()
                        .count());
        long sessionCount = recorder.listMessages(CopyChunk.class).stream()
                .map(CopyChunk::sessionId)
                .distinct()
                .count();
        assertTrue(
                sessionCount <= 2, "sessionCount=%d exceeds one full and one incremental copy".formatted(sessionCount));
    }

    @Test
    void wipedReplicaIsRebuiltAlthoughEveryIndexIsDamaged() {
        damageIndexes("n1", "n2", "n3");
        startNodes("n1", "n2", "n3");
        runForSeconds(20);

        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");

        region.waitUntil("n3 is rebuilt", () -> region.isFullyReplicated(groupId));
        assertEquals(listReadResults("n1"), listReadResults("n3"));
        assertTrue(listReadResults("n3").contains(UNREADABLE));
        cutPower("n1");
        region.commitWrites(groupId, 1);
    }

    @ParameterizedTest
    @CsvSource({"n4 n2 n3, n4 n2 n3 n1", "n1 n2 n4, n1 n2 n4 n3"})
    void imageWithUnreadableRangesReplacesNoOtherCopy(String replicaNames, String expectedInSyncNames) {
        damageIndexes("n1", "n2", "n3");
        startNodes("n1", "n2", "n3");
        runForSeconds(20);
        var recorder = new MessageRecorder(region.getFabric());

        assertEquals("n1", getPlacement().primary().name());
        region.getCatalog().setReplicas(groupId, List.of(replicaNames.split(" ")));
        runForSeconds(120);

        assertEquals(List.of(expectedInSyncNames.split(" ")), listInSyncNames());
        assertEquals(
                1,
                recorder.listMessages(CopyChunk.class).stream()
                        .filter(message -> message.chunk().last())
                        .count());
    }

    @Test
    void damagedIndexCostsNoFullCopy() {
        damageIndexes("n3");
        var recorder = new MessageRecorder(region.getFabric());
        startNodes("n1", "n2", "n3");
        runForSeconds(30);

        assertTrue(region.hasConverged(groupId));
        assertFalse(hasSentFullCopy(recorder));
    }

    @Test
    void damagedPrimaryWaitsForAbsentMemberInsteadOfCopyingItsDamage() {
        cutPower("n3");
        region.commitWrites(groupId, 1);
        damageIndexes("n1");
        startNodes("n1", "n2");
        region.waitUntil("n1 leads", () -> region.listPrimaries(groupId).contains(region.getNode("n1")));
        cutPower("n2");
        assertFalse(region.getNode("n1").findStateMachine(groupId).verifyBlocks());

        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        runForSeconds(60);

        assertEquals(List.of("n1", "n2"), listInSyncNames());
        startNodes("n2");
        region.waitForConvergence();
    }

    @Test
    void regionRecoveryDoesNotPassOverDamagedCopyForOutdatedOnes() {
        recoverRegionWithDamagedNewestCopy(5, 30);

        assertEquals(region.getNode("n3").getNodeId(), getPlacement().primary());
    }

    @Test
    void damagedCopyIsNotPassedOverForTwoRolledBackDisks() {
        InMemoryVolume firstBackup = region.getNode("n2").getVolume().copy();
        InMemoryVolume secondBackup = region.getNode("n3").getVolume().copy();
        region.commitWrites(groupId, 5);
        runForSeconds(30);
        cutPower("n1", "n2", "n3");
        region.getNode("n2").replaceVolume(firstBackup);
        region.getNode("n3").replaceVolume(secondBackup);
        startNodes("n1", "n2", "n3");
        region.getNode("n1").getVolume().setReadErrors(FileKind.BASE_CHECKSUMS::matchesName);
        runForSeconds(60);

        assertEquals(List.of(), region.listPrimaries(groupId));
        assertEquals(
                List.of("n1"),
                GroupRecovery.listEmptiedMembers(
                        getPlacement(), region.surveyCopies(getPlacement(), listInSyncNames())));

        region.getNode("n1").getVolume().setReadErrors(_ -> false);
        assertGroupConvergesWith(8);
    }

    @Test
    void laterStartFindsGroupWhoseRecordsWereAllUnreadable() {
        List<String> nodeNames = List.of("n1", "n2", "n3");
        runForSeconds(30);
        UUID newGroupId = region.createGroup(nodeNames);
        region.commitWrites(newGroupId, 1);
        long commitIndex = region.getHistory(newGroupId).getCommitIndex();
        cutPower("n1", "n2", "n3");
        nodeNames.forEach(name -> region.getNode(name).getVolume().setReadErrors(FileKind.SEGMENT::matchesName));
        startNodes("n1", "n2", "n3");
        assertFalse(region.getNode("n1").storesGroup(newGroupId));
        nodeNames.forEach(name -> region.getNode(name).getVolume().setReadErrors(_ -> false));
        runForSeconds(30);

        cutPower("n1", "n2", "n3");
        startNodes("n1", "n2", "n3");

        nodeNames.forEach(name -> assertEquals(
                commitIndex,
                region.getNode(name).getStore().openGroup(newGroupId).getLog().getLastIndex()));
    }

    /** The log no longer has the entries that the others lack, and the image is unreadable. */
    @Test
    void namesDamagedCopyThatStallsGroupAfterRegionRecovery() {
        recoverRegionWithDamagedNewestCopy(300, 900);
        runForSeconds(30);
        assertEquals(List.of(), region.listPrimaries(groupId));

        assertEquals(
                List.of("n3"),
                GroupRecovery.listEmptiedMembers(
                        getPlacement(), region.surveyCopies(getPlacement(), listInSyncNames())));

        assertTrue(recoverGroup(Set.of("n3"), true).message().contains("every write that n2 lacks is lost"));
        history.discardFrom(3);
        region.commitWrites(groupId, 1);
    }

    private void recoverRegionWithDamagedNewestCopy(int missedWriteCount, int delaySeconds) {
        List<Placement> catalogBackup = region.getCatalog().listPlacements();
        cutPower("n1");
        region.getCatalog().setReplicas(groupId, List.of("n3", "n2", "n4"));
        region.waitForConvergence();
        cutPower("n2");
        region.commitWrites(groupId, missedWriteCount);
        runForSeconds(delaySeconds);
        damageIndexes("n3");
        cutPower("n4");
        startNodes("n3", "n4");
        region.waitUntil("n3 leads", () -> region.listPrimaries(groupId).contains(region.getNode("n3")));
        cutPower("n4");
        assertFalse(region.getNode("n3").findStateMachine(groupId).verifyBlocks());
        runForSeconds(20);
        cutPower("n3", "n5");
        region.getNode("n4").replaceVolume(new InMemoryVolume());
        region.getCatalog().recoverRegion(catalogBackup);

        startNodes("n1", "n2", "n3", "n4", "n5");
        region.waitUntil("the comparison ends", () -> !getPlacement().recovery().awaitsAllNodes());
    }

    @Test
    void outdatedCopyIsNotReplacedByImageWithUnreadableRanges() {
        InMemoryVolume outdatedVolume = region.getNode("n3").getVolume().copy();
        region.commitWrites(groupId, 1);
        runForSeconds(30);
        damageIndexes("n1", "n2");
        region.getNode("n3").replaceVolume(outdatedVolume);
        startNodes("n1", "n2", "n3");

        runForSeconds(60);

        assertEquals(List.of("n1", "n2"), listInSyncNames());
        assertFalse(listReadResults("n3").contains(UNREADABLE));
    }

    @Test
    void joinerReplacesADeadMemberInOneUpdate() {
        cutPower("n3");
        region.commitWrites(groupId, 1);
        cutPower("n2");
        runForSeconds(5);
        region.getCatalog().setReplicas(groupId, List.of("n1", "n4", "n5"));
        int version = getPlacement().version();
        region.getNode("n5").kill();

        region.commitWrites(groupId, 1);

        assertEquals(List.of("n1", "n4"), listInSyncNames());
        assertEquals(version + 1, getPlacement().version());
    }

    @Test
    void moveAddsFirstAndThenHandsOverAndDeletes() {
        region.getNode("n5").kill();
        region.getCatalog().setReplicas(groupId, List.of("n4", "n5", "n3"));
        runForSeconds(10);
        assertEquals(List.of("n4", "n3", "n1", "n2"), listInSyncNames());
        assertEquals(List.of("n1", "n2"), getPlacement().formerReplicas());

        startNodes("n5");
        runLoadUntilFullyReplicated();
        region.waitForConvergence();
        runForSeconds(1);

        assertEquals("n4", getPlacement().primary().name());
        assertEquals(List.of(), getPlacement().formerReplicas());
        assertFalse(region.getNode("n1").storesGroup(groupId));
        assertFalse(region.getNode("n2").storesGroup(groupId));
    }

    @Test
    void differentDamagedBlocksOnAllReplicasAreRepairedWithoutACopy() {
        runForSeconds(30);
        var recorder = new MessageRecorder(region.getFabric());
        for (int address = 1; address <= 3; address++) {
            ReplicaNode node = region.getNode("n" + address);
            flipStoredBlock(node, address);
            assertFalse(node.findStateMachine(groupId).verifyBlocks());
        }

        region.waitForConvergence();

        assertEquals(1, getPlacement().version());
        assertEquals(List.of(), recorder.listMessages(CopyOffer.class));
    }

    @Test
    void marksEndWithReadErrorsOfAllReplicas() {
        runForSeconds(30);
        List<ReplicaNode> nodes =
                Stream.of("n1", "n2", "n3").map(region::getNode).toList();
        nodes.forEach(node -> node.getVolume().setReadErrors(FileKind.BASE_CHECKSUMS::matchesName));
        nodes.forEach(node -> assertFalse(node.findStateMachine(groupId).verifyBlocks()));
        runForSeconds(10);
        assertEquals(List.of("n1", "n2", "n3"), getPrimaryLog().listDamagedNodes());

        nodes.forEach(node -> node.getVolume().setReadErrors(_ -> false));
        runForSeconds(10);
        assertEquals(List.of(), getPrimaryLog().listDamagedNodes());
        assertTrue(region.hasConverged(groupId));
    }

    @Test
    void blockIsNoLongerLostAfterReadErrorsOfAllReplicas() {
        runForSeconds(30);
        List<ReplicaNode> nodes =
                Stream.of("n1", "n2", "n3").map(region::getNode).toList();
        nodes.forEach(node -> node.getVolume().setReadErrors(FileKind.BASE_DATA::matchesName));
        assertThrows(CorruptDataException.class, () -> readBlock("n1", 1));
        runForSeconds(10);
        nodes.forEach(node -> node.getVolume().setReadErrors(_ -> false));
        runForSeconds(10);

        flipStoredBlock(region.getNode("n1"), 1);
        assertTrue(getPrimaryLog().reportDamage(assertThrows(CorruptDataException.class, () -> readBlock("n1", 1))));
    }

    @Test
    void imageWithUnreadBlockReplacesNoCopy() {
        runForSeconds(30);
        List<ReplicaNode> nodes =
                Stream.of("n1", "n2", "n3").map(region::getNode).toList();
        nodes.forEach(node -> node.getVolume().setReadErrors(FileKind.BASE_DATA::matchesName));
        for (String name : List.of("n2", "n3", "n1")) {
            region.getNode(name)
                    .getStore()
                    .openGroup(groupId)
                    .requestRebuild(new UnreadableSectorException("an entry"));
            runForSeconds(20);
        }
        nodes.forEach(node -> node.getVolume().setReadErrors(_ -> false));
        runForSeconds(60);

        nodes.forEach(node -> assertTrue(node.findStateMachine(groupId).verifyBlocks()));
    }

    @Test
    void sectorThatNoReplicaCanReadStopsNoRebuildOfEmptyReplica() {
        rebuildEmptyReplicaWithoutReadableSector();

        assertTrue(region.isFullyReplicated(groupId));
    }

    private void rebuildEmptyReplicaWithoutReadableSector() {
        runForSeconds(30);
        Stream.of("n1", "n2")
                .map(region::getNode)
                .forEach(node ->
                        node.getVolume().breakSector(findFileName(node, FileKind.BASE_DATA), Blocks.BLOCK_BYTES));
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        runForSeconds(30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n3 n4 n5", "n4 n5 n3", "n4 n2 n3", "n1 n4 n5"})
    void moveKeepsMembersUntilTheyCanReadTheOnlyIntactCopiesOfABlock(String replicaNames) {
        byte[] block = readBlock("n1", 1);
        rebuildEmptyReplicaWithoutReadableSector();
        List<String> replicas = List.of(replicaNames.split(" "));

        region.getCatalog().setReplicas(groupId, replicas);
        runForSeconds(120);

        assertTrue(listInSyncNames().containsAll(List.of("n1", "n2")));
        assertEquals(
                Stream.of("n1", "n2").filter(name -> !replicas.contains(name)).toList(),
                getPrimaryLog().listDamagedNodes());
        Stream.of("n1", "n2").forEach(name -> region.getNode(name).getVolume().mendSectors());
        runForSeconds(180);
        assertEquals(replicas, listInSyncNames());
        assertTrue(replicas.stream().anyMatch(name -> holdsBlock(name, 1, block)));
    }

    @ParameterizedTest
    @CsvSource({"n1 n2, 0", "n1 n2, 200", "n1 n2 n3 n4 n5, 0"})
    void moveKeepsRestartedMembersWithTheOnlyIntactCopiesOfABlock(String restartedNames, int writeCount) {
        runForSeconds(30);
        byte[] block = readBlock("n1", 1);
        rebuildEmptyReplicaWithoutReadableSector();
        List<String> replicas = List.of("n3", "n4", "n5");
        region.getCatalog().setReplicas(groupId, replicas);
        runForSeconds(60);

        cutPower(restartedNames.split(" "));
        runForSeconds(30);
        for (int count = 0; count < writeCount; count++) {
            // This trims the log, and overwrites no block.
            getPrimaryLog().append(new byte[0], null);
            runForSeconds(1);
        }
        startNodes(restartedNames.split(" "));
        runForSeconds(120);

        assertTrue(Stream.of("n1", "n2").allMatch(name -> region.getNode(name).storesGroup(groupId)));
        assertEquals(List.of("n1", "n2"), getPrimaryLog().listDamagedNodes());
        Stream.of("n1", "n2").forEach(name -> region.getNode(name).getVolume().mendSectors());
        runForSeconds(180);
        assertEquals(replicas, getPlacement().listHolders());
        assertTrue(replicas.stream().allMatch(name -> holdsBlock(name, 1, block)));
        assertFalse(region.getNode("n1").storesGroup(groupId));
    }

    @Test
    void stoppedMemberWithAnUnreadableBlockRemainsAHolderUntilItIsRemoved() {
        rebuildEmptyReplicaWithoutReadableSector();
        region.getCatalog().setReplicas(groupId, List.of("n3", "n4", "n5"));
        runForSeconds(60);
        cutPower("n1", "n2");
        runForSeconds(30);

        region.getCatalog().forgetNode("n1");
        runForSeconds(5);

        assertEquals(List.of("n3", "n4", "n5", "n2"), getPlacement().listHolders());
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 200", "true, 0"})
    void replacementOfStoppedNodeKeepsTheOnlyIntactCopyOfABlock(boolean isRestarted, int entryCount) {
        byte[] block = readBlock("n1", 1);
        replaceOnlyHolderOfIntactBlock();
        if (isRestarted) {
            cutPower("n1", "n2", "n4");
            startNodes("n1", "n2", "n4");
            runForSeconds(60);
        }
        for (int count = 0; count < entryCount; count++) {
            getPrimaryLog().append(new byte[0], null);
            runForSeconds(1);
        }
        assertEquals(List.of("n1", "n2", "n4"), listInSyncNames());
        assertEquals(List.of("n3"), getPrimaryLog().listDamagedNodes());

        startNodes("n3");
        runForSeconds(180);

        assertTrue(Stream.of("n1", "n2", "n4").allMatch(name -> holdsBlock(name, 1, block)));
        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
        assertFalse(region.getNode("n3").storesGroup(groupId));
    }

    @ParameterizedTest
    @ValueSource(strings = {"remove", "wipe", "overwrite"})
    void replacedNodeIsNotAwaitedOnceItCannotSupplyALostBlock(String action) {
        replaceOnlyHolderOfIntactBlock();

        switch (action) {
            case "remove" -> region.getCatalog().forgetNode("n3");
            case "wipe" -> {
                region.getNode("n3").replaceVolume(new InMemoryVolume());
                startNodes("n3");
            }
            default -> region.commitWrites(groupId, 16);
        }
        runForSeconds(120);

        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
        assertEquals(List.of(), getPrimaryLog().listDamagedNodes());
    }

    @Test
    void replacedNodeSuppliesALostBlockAlthoughItsReplacementIsPreferred() {
        byte[] block = readBlock("n1", 1);
        replaceOnlyHolderOfIntactBlock(List.of("n4", "n1", "n2"));

        startNodes("n3");
        runForSeconds(180);

        assertTrue(Stream.of("n1", "n2", "n4").allMatch(name -> holdsBlock(name, 1, block)));
        assertEquals(List.of("n4", "n1", "n2"), getPlacement().listHolders());
        assertEquals("n4", getPlacement().primary().name());
    }

    @Test
    @ExpectedToFail(value = "the log of n4 begins after the end of n3's", withExceptions = AssertionError.class)
    void replacedNodeSuppliesALostBlockAfterAFailoverToItsReplacement() {
        byte[] block = readBlock("n1", 1);
        replaceOnlyHolderOfIntactBlock(List.of("n4", "n1", "n2"));
        cutPower("n1");
        runForSeconds(10);
        startNodes("n1");
        runForSeconds(10);

        startNodes("n3");
        runForSeconds(180);

        assertTrue(holdsBlock("n4", 1, block));
    }

    /** The absence of n4 keeps n3 among the former replicas. */
    @Test
    void wipedFormerReplicaIsNotRecordedAgainForALostBlock() {
        runForSeconds(30);
        cutPower("n3", "n4");
        region.commitWrites(groupId, 1);
        Stream.of("n1", "n2").forEach(name -> flipStoredBlock(region.getNode(name), 1));
        assertThrows(CorruptDataException.class, () -> readBlock("n1", 1));
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        runForSeconds(30);
        assertEquals(List.of("n3"), getPlacement().recovery().listUnreadNodes());
        int version = getPlacement().version();

        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        runForSeconds(60);

        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
        assertEquals(version + 1, getPlacement().version());
    }

    @Test
    void moveEndsIfEveryReplicaHasLostABlock() {
        runForSeconds(30);
        Stream.of("n1", "n2", "n3").forEach(name -> flipStoredBlock(region.getNode(name), 1));

        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        runForSeconds(60);

        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
    }

    /** Damages block 1 on n1 and n2 while n3 is down, and replaces n3 with n4. */
    private void replaceOnlyHolderOfIntactBlock() {
        replaceOnlyHolderOfIntactBlock(List.of("n1", "n2", "n4"));
    }

    private void replaceOnlyHolderOfIntactBlock(List<String> replicaNames) {
        runForSeconds(30);
        cutPower("n3");
        region.commitWrites(groupId, 1);
        Stream.of("n1", "n2").forEach(name -> flipStoredBlock(region.getNode(name), 1));
        region.getCatalog().setReplicas(groupId, replicaNames);
        runForSeconds(120);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementOfStoppedNodeKeepsTheOnlyIntactCopyOfARange(boolean isRestarted) {
        replaceOnlyHolderOfIntactRange();
        if (isRestarted) {
            cutPower("n1", "n2", "n4");
            startNodes("n1", "n2", "n4");
            runForSeconds(60);
        }

        startNodes("n3");
        runForSeconds(180);

        for (String name : List.of("n1", "n2", "n4")) {
            assertFalse(listReadResults(name).contains(UNREADABLE), name);
        }
        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
        assertFalse(region.getNode("n3").storesGroup(groupId));
        region.commitWrites(groupId, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedNodeIsNotAwaitedOnceItCannotSupplyADamagedRange(boolean isWiped) {
        replaceOnlyHolderOfIntactRange();
        assertEquals(List.of("n3"), getPlacement().recovery().listUnreadNodes());

        if (isWiped) {
            region.getNode("n3").replaceVolume(new InMemoryVolume());
            startNodes("n3");
        } else {
            region.getCatalog().forgetNode("n3");
        }
        runForSeconds(120);

        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedNodeIsNotAwaitedIfOnlyThePrimaryIsDamaged(boolean isRebuildRequested) {
        runForSeconds(30);
        cutPower("n3", "n4");
        region.commitWrites(groupId, 1);
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        runForSeconds(10);
        // The absence of n2 prevents an immediate handover.
        cutPower("n2");
        runForSeconds(10);
        if (isRebuildRequested) {
            region.getNode("n1").getStore().openGroup(groupId).requestRebuild(new RebuildRequestException(1));
        } else {
            zeroChecksumPage("n1");
            assertFalse(region.getNode("n1").findStateMachine(groupId).verifyBlocks());
        }
        runForSeconds(30);

        startNodes("n2", "n4");
        runForSeconds(120);

        assertEquals(List.of("n1", "n2", "n4"), getPlacement().listHolders());
        assertEquals(List.of(), getPrimaryLog().listDamagedNodes());
        assertTrue(region.hasConverged(groupId));
    }

    /** Zeroes the first checksum page on n1 and n2 while n3 is down, and replaces n3 with n4. */
    private void replaceOnlyHolderOfIntactRange() {
        runForSeconds(30);
        cutPower("n3");
        region.commitWrites(groupId, 1);
        Stream.of("n1", "n2").forEach(this::zeroChecksumPage);
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
        runForSeconds(120);
        assertEquals(List.of("n1", "n2", "n4"), listInSyncNames());
        assertTrue(listReadResults("n4").contains(UNREADABLE));
    }

    private void zeroChecksumPage(String nodeName) {
        ReplicaNode node = region.getNode(nodeName);
        node.getVolume().write(findFileName(node, FileKind.BASE_CHECKSUMS), 0, ByteBuffer.allocate(4096));
    }

    @Test
    void moveEndsOnceTheMembersWithAnUnreadableBlockAreStopped() {
        rebuildEmptyReplicaWithoutReadableSector();
        region.getCatalog().setReplicas(groupId, List.of("n3", "n4", "n5"));
        runForSeconds(60);

        cutPower("n1", "n2");
        region.commitWrites(groupId, 1);

        assertEquals(List.of("n3", "n4", "n5"), listInSyncNames());
    }

    @Test
    void groupWaitsForRecoveryIfNoReplicaCanReadEndOfLog() {
        runForSeconds(30);
        region.commitWrites(groupId, 1);
        cutPower("n1", "n2", "n3");
        Stream.of("n1", "n2", "n3").forEach(name -> breakLastSegment(name, 0));
        startNodes("n1", "n2", "n3");
        runForSeconds(5);
        assertGroupStallsForSeconds(30);

        history.discardFrom(3);
        assertTrue(recoverGroup(Set.of("n3"), true).risksDataLoss());
        region.commitWrites(groupId, 1);
        assertGroupConvergesWith(4);
    }

    @Test
    void replicasFillEachOthersGapsBeforeRecovery() {
        runForSeconds(30);
        List<String> nodeNames = List.of("n1", "n2", "n3");
        region.commitWrites(groupId, 7);
        cutPower("n1", "n2", "n3");
        for (int index = 0; index < nodeNames.size(); index++) {
            breakLastSegment(nodeNames.get(index), (1 + 2L * index) * Blocks.BLOCK_BYTES);
        }
        startNodes("n1", "n2", "n3");
        runForSeconds(10);

        List<String> lostNames =
                GroupRecovery.listEmptiedMembers(getPlacement(), region.surveyCopies(getPlacement(), nodeNames));
        assertEquals(2, lostNames.size());
        recoverGroup(Set.copyOf(lostNames), true);
        assertGroupConvergesWith(10);
    }

    @Test
    void replicaThatCannotReadEndOfLogCatchesUp() {
        runForSeconds(30);
        region.commitWrites(groupId, 1);
        cutPower("n1", "n2", "n3");
        breakLastSegment("n1", 0);
        var recorder = new MessageRecorder(region.getFabric());
        startNodes("n1", "n2", "n3");

        assertGroupConvergesWith(4);
        assertFalse(hasSentFullCopy(recorder));
        assertFalse(region.getNode("n1").getStore().openGroup(groupId).getLog().mayLackEntries());
    }

    @Test
    void blockDamagedOnAllReplicasFailsReadsButNotWrites() {
        runForSeconds(30);
        List.of("n1", "n2", "n3").forEach(name -> flipStoredBlock(region.getNode(name), 1));
        runForSeconds(60);

        CheckedStateMachine primary = region.listPrimaries(groupId).getFirst().findStateMachine(groupId);
        assertFalse(primary.verifyBlocks());
        assertFalse(primary.getLog().reportDamage(assertThrows(CorruptDataException.class, () -> readBlock("n1", 1))));
        region.commitWrites(groupId, 1);
    }

    @Test
    void blockDamagedOnAllReplicasPreventsNeitherRebuildNorRepairOfOtherBlocks() {
        runForSeconds(30);
        List.of("n1", "n2", "n3").forEach(name -> flipStoredBlock(region.getNode(name), 1));
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        runForSeconds(20);

        assertEquals(List.of("n1", "n2", "n3"), listInSyncNames());
        assertThrows(CorruptDataException.class, () -> readBlock("n3", 1));

        flipStoredBlock(region.getNode("n1"), 2);
        assertThrows(CorruptDataException.class, () -> readBlock("n1", 2));
        runForSeconds(1);
        assertArrayEquals(readBlock("n3", 2), readBlock("n1", 2));
    }

    /** Address 1 has data, and address 100 is a hole. */
    @ParameterizedTest
    @CsvSource({"1, false", "100, false", "1, true", "100, true"})
    void damagedChecksumEntryIsReplacedWithoutRetries(int address, boolean isOnePeerDown) {
        if (isOnePeerDown) {
            cutPower("n3");
        }
        runForSeconds(30);
        ReplicaNode node = region.getNode("n2");
        node.getVolume().flipBit(findFileName(node, FileKind.BASE_CHECKSUMS), (long) address * Long.BYTES);
        assertFalse(node.findStateMachine(groupId).verifyBlocks());
        var recorder = new MessageRecorder(region.getFabric());

        runForSeconds(2);

        assertTrue(node.findStateMachine(groupId).verifyBlocks());
        runForSeconds(60);
        assertFalse(hasSentFullCopy(recorder));
    }

    @Test
    void rebuildRequestIsNotDroppedAmongOtherReports() {
        runForSeconds(30);
        var recorder = new MessageRecorder(region.getFabric());
        flipStoredBlock(region.getNode("n2"), 1);
        for (int count = 0; count < 10_000; count++) {
            assertThrows(CorruptDataException.class, () -> readBlock("n2", 1));
        }

        region.getNode("n2").getStore().openGroup(groupId).requestRebuild(new CorruptDataException("a request"));
        runForSeconds(10);

        assertTrue(hasSentFullCopy(recorder));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatAwaitsRequestedRebuildIsNoSourceWhileAnIntactCopyIsAbsent(boolean isRestarted) {
        replaceSourceOfRequestedRebuild();
        if (isRestarted) {
            cutPower("n1", "n2");
            startNodes("n1", "n2");
        }
        runForSeconds(60);
        region.commitWrites(groupId, 1);

        assertEquals(List.of("n1", "n2"), getPrimaryLog().listDamagedNodes());
        startNodes("n3");
        runForSeconds(10);
        assertTrue(region.getNode("n3").storesGroup(groupId));
        // The controller prefers a former replica that can catch up.
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n3"));
        var recorder = new MessageRecorder(region.getFabric());
        region.waitUntil("n3 leads", () -> region.getNode("n3").isPrimaryOf(groupId) || hasSentFullCopy(recorder));
        assertEquals("n3", getPlacement().primary().name());
        runForSeconds(60);
        assertGroupConvergesWith(history.listValues().size());
        assertEquals(List.of(), getPrimaryLog().listDamagedNodes());
    }

    @Test
    void replicaThatAwaitsRequestedRebuildIsCopiedOnceTheAbsentNodeIsRemoved() {
        replaceSourceOfRequestedRebuild();
        runForSeconds(60);

        region.getCatalog().forgetNode("n3");
        runForSeconds(60);

        assertTrue(region.hasConverged(groupId));
        assertEquals(List.of(), getPrimaryLog().listDamagedNodes());
    }

    @Test
    void replicaThatAwaitsRequestedRebuildIsCopiedOnceTheReplacedNodeIsWiped() {
        replaceSourceOfRequestedRebuild();
        runForSeconds(60);

        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        runForSeconds(120);

        assertTrue(region.hasConverged(groupId));
        assertEquals(List.of(), getPrimaryLog().listDamagedNodes());
    }

    @Test
    void replicaThatAwaitsRequestedRebuildIsNoSourceWhileTheReplacedNodeRestartsWithItsCopy() {
        replaceSourceOfRequestedRebuild();

        for (int count = 0; count < 5; count++) {
            startNodes("n3");
            runForSeconds(30);
            cutPower("n3");
            runForSeconds(count);
        }

        assertEquals(List.of("n3"), getPlacement().formerReplicas());
        assertEquals(List.of("n1", "n2"), getPrimaryLog().listDamagedNodes());
    }

    /** Marks n1 and n2 as {@code group rebuild} does, and replaces n3, which fails at that moment, with n4. */
    private void replaceSourceOfRequestedRebuild() {
        runForSeconds(30);
        cutPower("n3");
        for (String name : List.of("n1", "n2")) {
            region.getNode(name).getStore().openGroup(groupId).requestRebuild(new RebuildRequestException(1));
        }
        runForSeconds(10);
        region.commitWrites(groupId, 1);
        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));
    }

    /** The other member returns with an empty or an outdated disk. Address 1 has data, and address 100 is a hole. */
    @ParameterizedTest
    @CsvSource({"1, false", "100, false", "1, true", "100, true"})
    void onlyReplicaWithDamagedChecksumEntryIsCopied(int address, boolean isOutdated) {
        InMemoryVolume volume = isOutdated ? region.getNode("n2").getVolume().copy() : new InMemoryVolume();
        region.commitWrites(groupId, 1);
        runForSeconds(30);
        cutPower("n3");
        region.commitWrites(groupId, 1);
        runForSeconds(30);
        ReplicaNode node = region.getNode("n1");
        region.getNode("n2").replaceVolume(volume);
        node.getVolume().flipBit(findFileName(node, FileKind.BASE_CHECKSUMS), (long) address * Long.BYTES);
        var damage = new CorruptDataException("a contradicted checksum", List.of(new AddressRange(0, 512)));
        node.findStateMachine(groupId).getLog().reportDamage(damage);
        runForSeconds(30);

        startNodes("n2");

        runForSeconds(30);
        region.commitWrites(groupId, 1);
        runForSeconds(1);
        assertEquals(listReadResults("n1"), listReadResults("n2"));
    }

    /** With {@code absenceSeconds=0}, n3 is still in sync and not suspected when n2 answers. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void peerWithWrongDataCausesNoRebuildWhileAnotherReplicaIsDown(int absenceSeconds) {
        region.commitWrites(groupId, 16);
        runForSeconds(30);
        ReplicaNode wrongNode = region.getNode("n2");
        InMemoryVolume outdatedVolume = wrongNode.getVolume().copy();
        region.commitWrites(groupId, 16);
        runForSeconds(30);
        for (FileKind kind : List.of(FileKind.BASE_DATA, FileKind.BASE_CHECKSUMS)) {
            String fileName = findFileName(wrongNode, kind);
            ByteBuffer content = ByteBuffer.allocate((int) wrongNode.getVolume().getFileSize(fileName));
            outdatedVolume.read(fileName, 0, content);
            wrongNode.getVolume().write(fileName, 0, content.clear());
        }
        byte[] expectedBlock = readBlock("n1", 2);
        assertFalse(Arrays.equals(expectedBlock, readBlock("n2", 2)));
        cutPower("n3");
        runForSeconds(absenceSeconds);

        flipStoredBlock(region.getNode("n1"), 1);
        assertThrows(CorruptDataException.class, () -> readBlock("n1", 1));
        runForSeconds(60);

        assertArrayEquals(expectedBlock, readBlock("n1", 2));
        assertThrows(CorruptDataException.class, () -> readBlock("n1", 1));
        startNodes("n3");
        region.waitUntil("n3 has supplied the block", region.getNode("n1").findStateMachine(groupId)::verifyBlocks);
    }

    @Test
    void imageWithDamagedChecksumReplacesNoIntactBlock() {
        byte[] block = readBlock("n1", 1);
        restartWithTwoOldDisks(FileKind.BASE_CHECKSUMS, Long.BYTES + 6);

        assertTrue(Stream.of("n1", "n2", "n3").allMatch(name -> holdsBlock(name, 1, block)));
        region.commitWrites(groupId, 1);
    }

    @Test
    void imageWithDamagedSecondChecksumReplacesNoIntactBlock() {
        byte[] block = readBlock("n1", 1);
        restartWithTwoOldDisks(FileKind.BASE_CHECKSUMS, Long.BYTES + 2);

        assertTrue(Stream.of("n1", "n2", "n3").allMatch(name -> holdsBlock(name, 1, block)));
        region.commitWrites(groupId, 1);
    }

    @Test
    @ExpectedToFail(value = "both followers keep their copies", withExceptions = AssertionError.class)
    void groupServesWhileTwoOldDisksHoldItsLostBlock() {
        restartWithTwoOldDisks(FileKind.BASE_DATA, Blocks.BLOCK_BYTES);

        assertFalse(region.listPrimaries(groupId).isEmpty());
    }

    @Test
    void groupServesOnceOneOfTwoOldDisksWithItsLostBlockIsWiped() {
        byte[] block = readBlock("n1", 1);
        restartWithTwoOldDisks(FileKind.BASE_DATA, Blocks.BLOCK_BYTES);

        region.getNode("n2").replaceVolume(new InMemoryVolume());
        startNodes("n2");

        region.commitWrites(groupId, 1);
        assertTrue(Stream.of("n1", "n2", "n3").anyMatch(name -> holdsBlock(name, 1, block)));
    }

    /** Rolls n2 and n3 back to before a write, and flips a bit of n1's file at {@code position}. */
    private void restartWithTwoOldDisks(FileKind kind, long position) {
        runForSeconds(30);
        InMemoryVolume firstBackup = region.getNode("n2").getVolume().copy();
        InMemoryVolume secondBackup = region.getNode("n3").getVolume().copy();
        region.commitWrites(groupId, 1);
        runForSeconds(30);
        cutPower("n1", "n2", "n3");
        region.getNode("n2").replaceVolume(firstBackup);
        region.getNode("n3").replaceVolume(secondBackup);
        region.getNode("n1").getVolume().flipBit(findFileName(region.getNode("n1"), kind), position);
        startNodes("n1", "n2", "n3");
        runForSeconds(120);
    }

    @Test
    void primaryWithDamagedMetadataHandsOverAndIsRebuilt() {
        var recorder = new MessageRecorder(region.getFabric());
        ReplicatedLog log = region.getNode("n1").findStateMachine(groupId).getLog();

        assertTrue(log.reportDamage(new CorruptDataException("a damaged index")));
        runForSeconds(5);

        assertEquals("n2", getPlacement().primary().name());
        assertFalse(recorder.listMessages(CopyChunk.class).isEmpty());
        assertTrue(region.hasConverged(groupId));
    }

    private ReplicatedLog getPrimaryLog() {
        return region.listPrimaries(groupId)
                .getFirst()
                .findStateMachine(groupId)
                .getLog();
    }

    private static boolean hasSentFullCopy(MessageRecorder recorder) {
        return recorder.listMessages(CopyChunk.class).stream()
                .anyMatch(
                        message -> message.header() != null && message.header().basis() == null);
    }

    /** Leaves the group's three nodes without power. */
    private void damageIndexes(String... nodeNames) {
        region.waitUntil("a checkpoint has written an index", () -> {
            region.commitWrites(groupId, 4);
            region.getScheduler().runFor(Duration.ofMillis(300));
            return Stream.of(nodeNames).noneMatch(name -> listIndexFiles(name).isEmpty());
        });
        cutPower("n1", "n2", "n3");
        for (String name : nodeNames) {
            InMemoryVolume volume = region.getNode(name).getVolume();
            listIndexFiles(name).forEach(fileName -> volume.flipBit(fileName, volume.getFileSize(fileName) - 1));
        }
    }

    private List<String> listIndexFiles(String nodeName) {
        return region.getNode(nodeName).getVolume().listFiles().stream()
                .filter(FileKind.INDEX::matchesName)
                .toList();
    }

    private List<ByteBuffer> listReadResults(String nodeName) {
        return IntStream.range(0, 16)
                .mapToObj(address -> {
                    try {
                        return ByteBuffer.wrap(readBlock(nodeName, address));
                    } catch (CorruptDataException _) {
                        return UNREADABLE;
                    }
                })
                .toList();
    }

    private boolean holdsBlock(String nodeName, int address, byte[] block) {
        return listReadResults(nodeName).get(address).equals(ByteBuffer.wrap(block));
    }

    private byte[] readBlock(String nodeName, int address) {
        return region.getNode(nodeName).findStateMachine(groupId).readBlock(address);
    }

    /** Requires that the writes have been folded into the sparse base file, where a block is at its own offset. */
    private static void flipStoredBlock(ReplicaNode node, int address) {
        node.getVolume().flipBit(findFileName(node, FileKind.BASE_DATA), (long) address * Blocks.BLOCK_BYTES);
    }

    private static String findFileName(ReplicaNode node, FileKind kind) {
        return node.getVolume().listFiles().stream()
                .filter(kind::matchesName)
                .findFirst()
                .orElseThrow();
    }
}
