package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.GroupStore;
import dev.custody.storage.engine.EarlierRelease;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three replicas start with a base of release 0.2.0. */
class UpgradeTest extends GroupFixture {
    private final Map<String, InMemoryVolume> outdatedVolumes = new HashMap<>();

    @BeforeEach
    void convertBases() {
        region.listNodes()
                .forEach(node ->
                        outdatedVolumes.put(node.getName(), node.getVolume().copy()));
        region.commitWrites(groupId, 16);
        runForSeconds(120);
        cutPower("n1", "n2", "n3");
        List.of("n1", "n2", "n3")
                .forEach(name -> EarlierRelease.convertBase(region.getNode(name).getVolume()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void rebuildsTruncatedReplicaBeforeItServes(String nodeName) {
        EarlierRelease.truncateBase(region.getNode(nodeName).getVolume(), 8);

        long replyMillis = region.getScheduler().getTimeMillis() + 10_000;
        region.getFabric()
                .setDropFilter(message -> region.getScheduler().getTimeMillis() < replyMillis
                        && message instanceof ReplicationMessage.ReplicationBatch batch
                        && batch.messages().stream().anyMatch(ReplicationMessage.ExtentReply.class::isInstance));
        startNodes("n1", "n2", "n3");

        region.waitUntil("the truncated replica is replaced", () -> {
            region.listPrimaries(groupId)
                    .forEach(node -> node.findStateMachine(groupId).verifyBlocks());
            return region.isFullyReplicated(groupId) && !isCheckPending(nodeName);
        });
        assertGroupConvergesWith(19);
    }

    @ParameterizedTest
    @CsvSource({"n1, n2", "n1, n3", "n2, n1", "n2, n3", "n3, n1", "n3, n2"})
    void rebuildsWipedReplicaFromIntactOne(String truncatedName, String wipedName) {
        EarlierRelease.truncateBase(region.getNode(truncatedName).getVolume(), 8);
        region.getNode(wipedName).replaceVolume(new InMemoryVolume());

        startNodes("n1", "n2", "n3");
        runForSeconds(60);

        assertGroupConvergesWith(19);
    }

    @ParameterizedTest
    @CsvSource({"n2, true, n3", "n3, true, n1", "n1, true, n2", "n2, false, n3", "n1, false, n2"})
    void resumesIfNoOtherMemberCanAnswerTheCheck(String secondName, boolean isSecondWiped, String outdatedName) {
        region.getNode(secondName)
                .replaceVolume(isSecondWiped ? new InMemoryVolume() : outdatedVolumes.get(secondName));
        region.getNode(outdatedName).replaceVolume(outdatedVolumes.get(outdatedName));
        startNodes("n1", "n2", "n3");

        assertGroupConvergesWith(19);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3", "n1 n2", "n1 n3", "n2 n3"})
    void rebuildsReplicasThatLostBlockBeforeEndOfBase(String nodeNames) {
        Stream.of(nodeNames.split(" "))
                .forEach(name -> EarlierRelease.punchBase(region.getNode(name).getVolume(), 5));

        startNodes("n1", "n2", "n3");
        region.waitUntil("every replica has passed the check or is replaced", () -> {
            region.listPrimaries(groupId)
                    .forEach(node -> node.findStateMachine(groupId).verifyBlocks());
            return region.isFullyReplicated(groupId)
                    && Stream.of("n1", "n2", "n3").noneMatch(this::isCheckPending);
        });

        assertGroupConvergesWith(19);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void keepsIntactReplicasIfAnotherListsBlockThatItCannotRead(String nodeName) {
        EarlierRelease.corruptHoleEntry(region.getNode(nodeName).getVolume(), 400);
        startNodes("n1", "n2", "n3");
        Supplier<List<GroupStore>> listIntactStores = () -> Stream.of("n1", "n2", "n3")
                .filter(name -> !name.equals(nodeName))
                .map(name -> region.getNode(name).getStore().openGroup(groupId))
                .toList();
        List<GroupStore> intactStores = listIntactStores.get();

        runForSeconds(60);

        assertThat(listIntactStores.get())
                .isEqualTo(intactStores)
                .noneMatch(store -> store.getHoleCheck().isPending());
        assertGroupConvergesWith(19);
    }

    @Test
    void rebuildsTwoWipedReplicasFromUnverifiedCopy() {
        List.of("n2", "n3").forEach(name -> region.getNode(name).replaceVolume(new InMemoryVolume()));
        startNodes("n1", "n2", "n3");
        runForSeconds(60);

        recoverGroup(Set.of("n2", "n3"), true);

        assertGroupConvergesWith(19);
    }

    @Test
    void rebuildsNoIntactReplica() {
        var recorder = new MessageRecorder(region.getFabric());

        startNodes("n1", "n2", "n3");
        runForSeconds(10);

        assertGroupConvergesWith(19);
        assertThat(recorder.listMessages(CopyOffer.class)).isEmpty();
        assertThat(List.of("n1", "n2", "n3")).noneMatch(this::isCheckPending);
    }

    @Test
    void recoversFromSoleUnverifiedCopy() {
        startNodes("n1");
        runForSeconds(10);

        recoverGroup(Set.of("n2", "n3"), true);
        List.of("n2", "n3").forEach(name -> region.getNode(name).replaceVolume(new InMemoryVolume()));
        startNodes("n2", "n3");

        assertGroupConvergesWith(19);
    }

    private boolean isCheckPending(String nodeName) {
        return region.getNode(nodeName)
                .getStore()
                .openGroup(groupId)
                .getHoleCheck()
                .isPending();
    }
}
