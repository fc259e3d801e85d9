package dev.custody.simulator;

import static dev.custody.model.ServerAction.CANCEL_HANDOVER;
import static dev.custody.model.ServerAction.COMPLETE_HANDOVER;
import static dev.custody.model.ServerAction.DECLARE_HANDOVER;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the real target of an external handover takes the disks, and only while that handover lasts. */
final class HandoverTargetsTest {
    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final MigrationFixture migrations = new MigrationFixture(north);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancellationFencesTheTargetsInstanceNumberOnAllDisks(boolean isDeclared) {
        GuestConnections source = connectGuest(0, "@1/7");
        declareHandover(1, isDeclared ? 8L : null);
        connectDisk(1, "@1/8").readByte(0);
        assertThat(connectDisk(2, "@1/8").isAttached()).isFalse();

        assertThat(migrations.changeServer(CANCEL_HANDOVER, null)).isNull();

        assertThat(connectDisk(1, "@1/8").isAttached()).isFalse();
        assertThat(connectGuest(1, "@1/8").isConnected()).isFalse();
        assertThat(source.countWritableDisks()).isEqualTo(2);
        assertThat(declareHandover(1, 8L)).contains("give the target a higher one");
        assertThat(connectGuest(0, "@1/7").countWritableDisks()).isEqualTo(2);
    }

    @Test
    void cancelledTargetsNumberStaysFencedAfterAHandoverToALowerOne() {
        connectGuest(0, "@1/5");
        declareHandover(1, 8L);
        assertThat(migrations.changeServer(CANCEL_HANDOVER, null)).isNull();
        assertThat(declareHandover(2, 5L)).isNull();
        GuestConnections target = connectGuest(2, "@1/5");

        assertThat(migrations.changeServer(COMPLETE_HANDOVER, null)).isNull();

        assertThat(connectDisk(1, "@1/8").isAttached()).isFalse();
        assertThat(target.countWritableDisks()).isEqualTo(2);
    }

    @Test
    void cancellationSparesAnInstanceNumberThatTheSourceShares() {
        connectGuest(0, "@1/7");
        declareHandover(1, 7L);
        connectGuest(1, "@1/7");
        migrations.changeServer(CANCEL_HANDOVER, null);

        assertThat(connectGuest(0, "@1/7").countWritableDisks()).isEqualTo(2);
        assertThat(declareHandover(1, 7L)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceWithTheTargetsNumberAttachesAnotherDisk(boolean isCancelled) {
        connectDisk(0, "@1/7");
        assertThat(declareHandover(1, 7L)).isNull();
        if (isCancelled) {
            assertThat(migrations.changeServer(CANCEL_HANDOVER, null)).isNull();
        }
        assertThat(declareHandover(1, 7L)).isNull();

        assertThat(connectGuest(0, "@1/7").countWritableDisks()).isEqualTo(2);

        assertThat(connectGuest(1, "@1/7").isConnected()).isTrue();
        assertThat(migrations.changeServer(COMPLETE_HANDOVER, null)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completionFencesTheSourcesNumberOnADiskWithoutATarget(boolean isDeclared) {
        connectGuest(0, "@1/7");
        declareHandover(1, isDeclared ? 8L : null);
        connectGuest(1, "@1/8").closeConnections();

        assertThat(connectDisk(1, "@1/8").writeByte(0)).isNull();

        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.COMPLETED);
        assertThat(connectLogDisk(0, "@1/7").isAttached()).isFalse();
        assertThat(connectLogDisk(1, "@1/8").writeByte(0)).isNull();
    }

    @Test
    void completionFencesTheSourceOnADiskThatWasAddedMeanwhile() {
        connectGuest(0, "@1/7");
        declareHandover(1, 8L);
        GuestConnections target = connectGuest(1, "@1/8");
        addDisk();
        ClientConnection source = connectAddedDisk(0, "@1/7");
        assertThat(source.writeByte(0)).isNull();

        assertThat(target.countWritableDisks()).isEqualTo(2);

        assertThat(source.writeByte(0)).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"@1, @1,", "@1/7, @1/7, 7", "@1/7, @1/8,", "@1/7, @1/8, 8"})
    void addedDiskMovesWithTheOthers(String sourceSuffix, String targetSuffix, Long declaredNumber) {
        connectGuest(0, sourceSuffix);
        declareHandover(1, declaredNumber);
        addDisk();
        ClientConnection source = connectAddedDisk(0, sourceSuffix);
        ClientConnection target = connectAddedDisk(1, targetSuffix);
        connectGuest(1, targetSuffix);
        assertThat(source.writeByte(0)).isNull();

        assertThat(migrations.changeServer(COMPLETE_HANDOVER, null)).isNull();

        assertThat(source.writeByte(0)).isNotNull();
        assertThat(target.writeByte(0)).isNull();
    }

    @Test
    void completesWithoutAConnectionToAnAddedDisk() {
        connectGuest(0, "@1");
        declareHandover(1, null);
        addDisk();
        connectGuest(1, "@1");

        assertThat(migrations.changeServer(COMPLETE_HANDOVER, null)).isNull();
    }

    @Test
    void sourceAttachesAnotherDiskWithoutCancellingTheHandoverToAHigherNumber() {
        connectDisk(0, "@1/7");
        declareHandover(1, 8L);

        assertThat(connectLogDisk(0, "@1/7").writeByte(0)).isNull();

        assertThat(connectGuest(1, "@1/8").countWritableDisks()).isEqualTo(2);
    }

    @Test
    void completionIgnoresTheNumberOfAToolThatPrecededTheTarget() {
        connectGuest(0, "@1/7");
        declareHandover(1, null);
        connectDisk(1, "@1/9").sendDisconnect();

        assertThat(connectDisk(1, "@1/8").writeByte(0)).isNull();

        assertThat(connectLogDisk(1, "@1/8").writeByte(0)).isNull();
    }

    @Test
    void undeclaredInstanceFencesTheSourceBeforeThatChangesWhatItHasRead() {
        ClientConnection source = connectDisk(0, "@1/7");
        declareHandover(1, null);
        ClientConnection coldStart = connectDisk(1, "@1/8");
        coldStart.readByte(512);
        assertThat(source.writeByte(4096)).isNull();

        assertThat(source.writeByte(512)).isNotNull();

        assertThat(coldStart.writeByte(512)).isNull();
    }

    @Test
    void undeclaredTargetProbesTheFirstSectorWithoutFencingTheSource() {
        ClientConnection source = connectDisk(0, "@1/7");
        declareHandover(1, null);
        connectDisk(1, "@1/8").readByte(511);

        assertThat(source.writeByte(511)).isNull();
    }

    @Test
    void undeclaredTargetOpensAQcow2ImageWithoutFencingTheSource() {
        ClientConnection source = connectDisk(0, "@1/7");
        assertThat(source.writeData(0, new byte[] {'Q', 'F', 'I', (byte) 0xfb})).isNull();
        declareHandover(1, null);
        ClientConnection target = connectDisk(1, "@1/8");
        target.readRange(0, 112);
        for (int readIndex = 0; readIndex < 100; readIndex++) {
            target.readByte(4096 + readIndex);
        }

        assertThat(source.writeByte(4096)).isNull();

        assertThat(target.writeByte(4096)).isNull();
        assertThat(source.writeByte(4096)).isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "until its first write, a cold start sends the same requests as a migration's target",
            withExceptions = AssertionError.class)
    void coldStartOfAQcow2GuestFencesTheSourceBeforeThatChangesWhatItHasRead() {
        ClientConnection source = connectDisk(0, "@1/7");
        source.writeData(0, new byte[] {'Q', 'F', 'I', (byte) 0xfb});
        declareHandover(1, null);
        ClientConnection coldStart = connectDisk(1, "@1/8");
        coldStart.readRange(0, 112);
        coldStart.readByte(4096);

        assertThat(source.writeByte(4096) != null || coldStart.writeByte(4096) != null)
                .as("one of the two writes is refused")
                .isTrue();
    }

    @Test
    void sourceReconnectsWithoutCancellingTheHandoverToAnotherInstance() {
        connectGuest(0, "@1/7").closeConnections();
        declareHandover(1, 8L);
        GuestConnections target = connectGuest(1, "@1/8");

        assertThat(connectGuest(0, "@1/7").countWritableDisks()).isEqualTo(2);

        assertThat(target.countWritableDisks()).isEqualTo(2);
    }

    @Test
    void definitionWithTheSameDisksKeepsTheHandover() {
        connectGuest(0, "@1/7");
        declareHandover(1, 8L);
        GuestConnections target = connectGuest(1, "@1/8");
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec(spec.servers().getFirst().name(), 2, null, Map.of(), Map.of(), spec.listDisks());

        north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false));

        assertThat(north.awaitDetail(GROUP_NAME).spec().servers()).containsExactly(server);
        assertThat(target.countWritableDisks()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void targetThatLostItsConnectionsWritesAfterTheExpiryUnlessCancelled(boolean isCancelled) {
        GuestConnections source = connectGuest(0, "@1/7");
        declareHandover(1, 8L);
        connectGuest(1, "@1/8").closeConnections();
        pair.scheduler.runFor(Duration.ofMinutes(3));
        assertThat(source.countWritableDisks()).isEqualTo(2);
        if (isCancelled) {
            assertThat(migrations.changeServer(CANCEL_HANDOVER, null)).isNull();
        }

        GuestConnections target = connectGuest(1, "@1/8");

        assertThat(source.countWritableDisks()).isEqualTo(isCancelled ? 2 : 0);
        assertThat(target.countWritableDisks()).isEqualTo(isCancelled ? 0 : 2);
    }

    @Test
    void refusesCancellationOnceTheTargetOfAnExpiredHandoverHasTakenTheDisks() {
        connectGuest(0, "@1/7");
        declareHandover(1, 8L);
        connectGuest(1, "@1/8").closeConnections();
        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(connectGuest(1, "@1/8").countWritableDisks()).isEqualTo(2);

        assertThat(migrations.changeServer(CANCEL_HANDOVER, null)).contains("already fenced the source");
    }

    @Test
    void targetOfAnExpiredHandoverTakesAllDisksWithItsFirst() {
        connectDisk(0, "@1/7");
        ClientConnection sourceLogDisk = connectLogDisk(0, "@1/7");
        declareHandover(1, 8L);
        connectGuest(1, "@1/8").closeConnections();
        pair.scheduler.runFor(Duration.ofMinutes(3));
        assertThat(sourceLogDisk.writeByte(0)).isNull();

        assertThat(connectDisk(1, "@1/8").writeByte(0)).isNull();

        assertThat(sourceLogDisk.writeByte(0)).isNotNull();
        assertThat(connectLogDisk(1, "@1/8").writeByte(0)).isNull();
    }

    @Test
    @ExpectedToFail(value = "a disk without a target gets the highest number", withExceptions = AssertionError.class)
    void migratedGuestReconnectsToItsDiskWithALowerNumber() {
        connectDisk(0, "@1/5");
        connectLogDisk(0, "@1/6");
        declareHandover(1, null);
        connectDisk(1, "@1/5").closeSocket();
        connectLogDisk(1, "@1/6").closeSocket();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(connectLogDisk(1, "@1/6").writeByte(0)).isNull();

        assertThat(connectDisk(1, "@1/5").isAttached()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "the highest number claims all the disks", withExceptions = AssertionError.class)
    void targetOfAnExpiredHandoverKeepsItsConnectedDiskWithALowerNumber() {
        connectDisk(0, "@1/5");
        connectLogDisk(0, "@1/6");
        declareHandover(1, null);
        connectDisk(1, "@1/8").closeSocket();
        connectLogDisk(1, "@1/9").closeSocket();
        pair.scheduler.runFor(Duration.ofMinutes(3));
        ClientConnection targetDisk = connectDisk(1, "@1/8");
        assertThat(targetDisk.writeByte(0)).isNull();

        assertThat(connectLogDisk(1, "@1/9").writeByte(0)).isNull();

        assertThat(targetDisk.writeByte(0)).isNull();
    }

    @Test
    void declaredTargetThatFirstAttachesAfterTheExpiryIsRefused() {
        GuestConnections source = connectGuest(0, "@1/7");
        declareHandover(1, 8L);
        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(connectDisk(1, "@1/8").isAttached()).isFalse();

        assertThat(source.countWritableDisks()).isEqualTo(2);
    }

    @Test
    void declaredTargetReadsWithoutFencingTheSource() {
        ClientConnection source = connectDisk(0, "@1/7");
        declareHandover(1, 8L);
        connectDisk(1, "@1/8").readByte(512);

        assertThat(source.writeByte(512)).isNull();
    }

    @Test
    void otherInstanceThanTheDeclaredOneFencesTheSourceAtItsAttach() {
        ClientConnection source = connectDisk(0, "@1/7");
        declareHandover(1, 8L);

        connectDisk(1, "@1/9");

        assertThat(source.writeByte(0)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void handoverExpiresOnlyWithoutAnAttachedTarget(boolean isAttached) {
        declareHandover(1, null);
        ClientConnection target = connectDisk(1, "@1");
        if (!isAttached) {
            target.closeSocket();
        }

        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(migrations.readServer().handover().phase()).isEqualTo(isAttached ? Phase.PENDING : Phase.CANCELLED);
    }

    @Test
    void admissionEndsWithItsConnection() {
        GuestConnections source = connectGuest(0, "@1");
        declareHandover(1, null);
        connectDisk(1, "@1").sendDisconnect();
        GuestConnections target = connectGuest(1, "@1");
        assertThat(source.countWritableDisks()).isEqualTo(2);

        assertThat(migrations.changeServer(COMPLETE_HANDOVER, null)).isNull();

        assertThat(target.countWritableDisks()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openConnectionsDecideIfDetachedOnASharedNode(boolean hasTargetStopped) {
        GuestConnections source = connectGuest(0, "@1/7");
        declareHandover(0, 8L);
        GuestConnections target = connectGuest(0, "@1/8");
        assertThat(endIfDetached(CANCEL_HANDOVER)).contains("target may still be attached");
        assertThat(endIfDetached(COMPLETE_HANDOVER)).contains("source may still be attached");

        (hasTargetStopped ? target : source).closeConnections();

        assertThat(endIfDetached(hasTargetStopped ? COMPLETE_HANDOVER : CANCEL_HANDOVER))
                .isNotNull();
        assertThat(endIfDetached(hasTargetStopped ? CANCEL_HANDOVER : COMPLETE_HANDOVER))
                .isNull();
        assertThat((hasTargetStopped ? source : target).countWritableDisks()).isEqualTo(2);
    }

    private String declareHandover(int nodeIndex, Long instanceNumber) {
        String nodeName = north.region().listNodes().get(nodeIndex).getName();
        return migrations.sendRequest(migrations.createRequest(DECLARE_HANDOVER, nodeName, instanceNumber, false));
    }

    private String endIfDetached(ServerAction action) {
        return migrations.sendRequest(migrations.createRequest(action, null, null, true));
    }

    private ClientConnection connectDisk(int nodeIndex, String suffix) {
        return new ClientConnection(north, nodeIndex, "192.0.2.1", suffix);
    }

    private ClientConnection connectLogDisk(int nodeIndex, String suffix) {
        return new ClientConnection(
                north, nodeIndex, "192.0.2.1", null, ExportName.parseName(GROUP_NAME + "/log" + suffix));
    }

    private void addDisk() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<DiskSpec> disks = new ArrayList<>(spec.listDisks());
        disks.add(new DiskSpec("added", 4096));
        var server = new ServerSpec(spec.servers().getFirst().name(), 1, null, Map.of(), Map.of(), disks);
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false));
    }

    private ClientConnection connectAddedDisk(int nodeIndex, String suffix) {
        return new ClientConnection(
                north, nodeIndex, "192.0.2.1", null, ExportName.parseName(GROUP_NAME + "/added" + suffix));
    }

    private GuestConnections connectGuest(int nodeIndex, String suffix) {
        return new GuestConnections(north, north.region().listNodes().get(nodeIndex), suffix);
    }
}
