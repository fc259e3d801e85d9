package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.model.Placement;
import dev.custody.replication.GroupRecovery.Plan;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.file.FileKind;
import dev.custody.transport.WireCodec;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** One group with three committed writes on n1, n2 and n3, in a region of five nodes. All times are virtual. */
@ExtendWith(SilentLogging.class)
abstract class GroupFixture {
    final ReplicaRegion region = new ReplicaRegion(7, 5);
    final UUID groupId = region.createGroup(List.of("n1", "n2", "n3"));
    final History history = region.getHistory(groupId);

    @BeforeEach
    void commitInitialWrites() {
        region.getFabric().setCodec(new WireCodec(List.of(ReplicationMessage.class)));
        region.commitWrites(groupId, 3);
        runForSeconds(3);
    }

    Placement getPlacement() {
        return region.getCatalog().getPlacement(groupId);
    }

    List<String> listInSyncNames() {
        return Placements.listNames(getPlacement().inSync());
    }

    void runForSeconds(int seconds) {
        region.getScheduler().runFor(Duration.ofSeconds(seconds));
    }

    void cutPower(String... nodeNames) {
        List.of(nodeNames).forEach(name -> region.getNode(name).cutPower());
    }

    void startNodes(String... nodeNames) {
        List.of(nodeNames).forEach(name -> region.getNode(name).start());
    }

    void breakLastSegment(String nodeName, long position) {
        InMemoryVolume volume = region.getNode(nodeName).getVolume();
        volume.breakSector(
                volume.listFiles().stream()
                        .filter(FileKind.SEGMENT::matchesName)
                        .max(Comparator.comparingLong(FileKind::parseNumber))
                        .orElseThrow(),
                position);
    }

    Plan.Accepted recoverGroup(Set<String> lostNodes, boolean acceptDataLoss) {
        Plan plan = region.planRecovery(groupId, lostNodes, acceptDataLoss);
        var accepted = assertInstanceOf(Plan.Accepted.class, plan, plan::toString);
        assertTrue(region.getCatalog().compareAndSet(accepted.proposal()));
        return accepted;
    }

    void assertGroupStallsForSeconds(int seconds) {
        int version = getPlacement().version();
        runForSeconds(seconds);
        assertEquals(version, getPlacement().version());
        assertEquals(List.of(), region.listPrimaries(groupId));
    }

    void assertGroupConvergesWith(int valueCount) {
        region.waitForConvergence();
        assertEquals(valueCount, history.listValues().size());
    }

    /** Writes and reads at every node that acts as primary, once per poll, until the group is fully replicated. */
    void runLoadUntilFullyReplicated() {
        region.waitUntil("the group is fully replicated", () -> {
            region.submitWrite(groupId, 0);
            region.listPrimaries(groupId)
                    .forEach(node -> node.findStateMachine(groupId).readUnderLease());
            return region.isFullyReplicated(groupId);
        });
    }
}
