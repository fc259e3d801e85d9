package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.ClientEntries;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Placement;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import dev.custody.simulation.CatalogStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that attached before the disks' content was replaced must not write onto the new content. */
final class StaleClientsTest {
    private static final String EXPORT_NAME = GROUP_NAME + "/data";

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final Site south = pair.south;

    enum Replacement {
        RELEASE_AND_TAKEOVER,
        FORCED_TAKEOVER,
        AUTOMATIC_TAKEOVER,
        TAKEOVER_AFTER_FAILOVER,
        TAKEOVER_AFTER_RESEED,
        FORCED_RESTORE
    }

    @ParameterizedTest
    @EnumSource
    void refusesWritesUntilTheEntryIsCleared(Replacement replacement) {
        replaceContentUnderClient(replacement);
        pair.restartRegion(north, _ -> {});

        ModelDisk reconnected = attachDisk(EXPORT_NAME);
        assertThat(reconnected.tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(reconnected.tryWriteZeroes(0, 1)).isEqualTo(DiskError.STALE_CLIENTS);
        reconnected.checkAll();
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().stale())
                .isEqualTo("local (disk data), local (disk data)");

        checkClearAdmitsOnlyNewConnection(north, reconnected, EXPORT_NAME);
    }

    @Test
    void forcedClearLeavesAConnectedClientUnableToWrite() {
        replaceContentUnderClient(Replacement.FORCED_TAKEOVER);
        ModelDisk reconnected = attachDisk(EXPORT_NAME);

        assertThat(north.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, true, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);

        assertThat(reconnected.tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void clearIsRefusedIfOtherEntriesWereShown(int clientCount) {
        for (int index = 0; index < clientCount; index++) {
            new ClientConnection(north, 0, "192.0.2." + index, "").closeSocket();
        }
        var last = new ClientConnection(north, 0, "192.0.2.100", "");
        String shown = sendClear("dry-1", true, null).message();
        last.closeSocket();

        assertThat(sendClear("clear-1", false, shown).reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);

        String shownAgain = sendClear("dry-2", true, null).message();
        attachDisk(EXPORT_NAME);
        assertThat(sendClear("clear-2", false, shownAgain).outcome()).isEqualTo(Outcome.DONE);
    }

    private CommandResult sendClear(String requestId, boolean dryRun, String confirmedMessage) {
        GroupReply.Status status = north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                requestId, 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", dryRun);
        return north.awaitReply(
                        GROUP_NAME,
                        new GroupRequest.Change(
                                attempt, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE, false, confirmedMessage))
                .result();
    }

    @Test
    void clearIsRefusedWhileTheStaleConnectionItselfIsOpen() {
        replaceContentUnderClient(Replacement.FORCED_TAKEOVER);

        assertThat(north.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.CLIENTS_ATTACHED);
    }

    @Test
    void clientStaysStaleIfItReconnectsBeforeItsFirstConnectionSendsDisconnect() {
        ModelDisk client = replaceContentUnderClient(Replacement.FORCED_TAKEOVER);
        attachDisk(EXPORT_NAME);

        client.close();
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void replacementRegionSkipsTheEpochsOfAGroupThatItsPeerNeverSaw() {
        north.region().listNodes().forEach(SimulatedNode::crash);
        var regions = new RegionPair("north", "south", true, FeatureLevels.SUPPORTED, 1);
        Site replacement = Site.create(pair.scheduler, regions, pair.link, List.of(), _ -> {});
        replacement.region().placeGroup("lost");

        var creation = new GroupRequest.ApplySpec(Deployment.createSpec("lost", 60_000, true), false);

        assertThat(replacement.awaitReply("lost", creation).result().epoch()).isEqualTo(1_001);
    }

    /** The replacement has none of the lost region's entries, and may have its addresses. */
    @Test
    void replacementRegionRefusesWritesUntilItIsCleared() {
        attachDisk(EXPORT_NAME);
        north.region().listNodes().forEach(SimulatedNode::crash);
        south.forceTakeover(GROUP_NAME);
        Site replacement =
                Site.create(pair.scheduler, new RegionPair("north", "south", true), pair.link, List.of(), _ -> {});
        pair.awaitMirrored(south, GROUP_NAME);

        checkUnknownClientsAreStale(replacement);
    }

    @Test
    void regionRestoredFromOldMediaRefusesWritesUntilItIsCleared() {
        pair.scheduler.runFor(Duration.ofSeconds(1));
        north.region().listNodes().forEach(SimulatedNode::saveDisk);
        attachDisk(EXPORT_NAME);
        standDownNorth(JobAction.RESYNC);
        pair.restartRegion(north, SimulatedNode::rollBackDisk);
        pair.awaitStatus(south, status -> status.peer().state() == CustodyState.ACTIVE);
        standDownNorth(JobAction.RESEED);

        checkUnknownClientsAreStale(north);
    }

    @Test
    @ExpectedToFail(value = "neither region has a trace of the lost entries", withExceptions = AssertionError.class)
    void activeRegionRestoredFromOldMediaRefusesItsFormerClient() {
        pair.scheduler.runFor(Duration.ofSeconds(1));
        north.region().listNodes().forEach(SimulatedNode::saveDisk);
        attachDisk(EXPORT_NAME).writeDenseRange(0, 1);

        pair.restartRegion(north, SimulatedNode::rollBackDisk);

        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "@1", "@1/7"})
    void activeRegionRefusesItsFormerClientIfThePeerHasSeenLaterEntries(String suffix) {
        saveMediaAndMirrorWrite(EXPORT_NAME + suffix);

        pair.restartRegion(north, SimulatedNode::rollBackDisk);

        ModelDisk reconnected = attachDisk(EXPORT_NAME + suffix);
        assertThat(reconnected.tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
        checkClearAdmitsOnlyNewConnection(north, reconnected, EXPORT_NAME + suffix);
    }

    @Test
    void firstWriteAfterARestartWaitsForThePeersCheck() {
        saveMediaAndMirrorWrite(EXPORT_NAME);
        north.region().listNodes().forEach(SimulatedNode::crash);
        north.region().listNodes().forEach(SimulatedNode::rollBackDisk);
        pair.cutLink();
        north.region().listNodes().forEach(SimulatedNode::start);
        pair.scheduler.schedule(Duration.ofSeconds(2), pair.link::healPartitions);

        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "@1", "@1/7"})
    void regionFromOldMediaAcceptsNoFormerClientDuringACut(String suffix) {
        saveMediaAndMirrorWrite(EXPORT_NAME + suffix);
        pair.cutLink();

        pair.restartRegion(north, SimulatedNode::rollBackDisk);

        assertThat(attachDisk(EXPORT_NAME + suffix).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().fenced()).contains("old media");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePeerOrAClearAdmitsTheSameConnectionAfterARestartDuringACut(boolean isCleared) {
        pair.cutLink();
        pair.restartRegion(north, _ -> {});
        ModelDisk server = attachDisk(EXPORT_NAME + "@1");
        assertThat(server.tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);

        if (isCleared) {
            north.clearAttachments(GROUP_NAME);
        } else {
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(10));
        }

        assertThat(server.tryWrite()).isNull();
    }

    @Test
    void writeAfterARestartOnlyWaitsThroughAShortCut() {
        pair.cutLink();
        pair.restartRegion(north, _ -> {});
        pair.scheduler.schedule(Duration.ofSeconds(30), pair.link::healPartitions);

        assertThat(attachDisk(EXPORT_NAME + "@1").tryWrite()).isNull();
    }

    @Test
    void clientOfThePeerCannotWriteAfterATakeoverUntilAClear() {
        attachMirroredClient();
        pair.cutLink();
        pair.restartRegion(south, _ -> {});
        south.forceTakeover(GROUP_NAME);
        assertThat(south.operator().getLatestResult().message()).contains("192.0.2.1:4711 (disk data) in region north");

        var moved = new ClientConnection(south, 0, "198.51.100.1", "");
        assertThat(moved.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);

        moved.closeSocket();
        south.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(south, 0, "198.51.100.1", "").writeByte(0))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientOfThePeerThatHasSentDisconnectBlocksNoWrite(boolean endsBeforeCut) {
        ClientConnection client = attachMirroredClient();
        if (endsBeforeCut) {
            client.sendDisconnect();
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        if (!endsBeforeCut) {
            client.sendDisconnect();
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(10));
        }

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closedConnectionOfThePeerBlocksWritesOnlyUntilItsOwnAreMirrored(boolean isMirrored) {
        ClientConnection client = attachMirroredClient();
        pair.runJob(north, JobAction.PAUSE_MIRROR);
        assertThat(client.writeByte(0)).isNull();
        client.closeSocket();
        if (isMirrored) {
            pair.runJob(north, JobAction.RESUME_MIRROR);
            pair.awaitMirrored();
        }
        pair.scheduler.runFor(Duration.ofMillis(500));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0))
                .isEqualTo(isMirrored ? null : DiskError.STALE_CLIENTS);
    }

    @Test
    @ExpectedToFail(value = "no message can tell the standby of that client", withExceptions = AssertionError.class)
    void clientThatAttachedToThePeerDuringACutCannotWriteAfterATakeover() {
        pair.cutLink();
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
        south.forceTakeover(GROUP_NAME);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientOfTheOtherSideOfASplitCannotWriteUntilAClear(boolean isStoodDown) {
        splitWithClients("192.0.2.2", isStoodDown);
        pair.restartRegion(north, _ -> {});

        var moved = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(moved.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().fenced()).contains("192.0.2.1");
        var own = new ClientConnection(north, 0, "192.0.2.2", "");
        assertThat(own.writeByte(0)).isNull();

        own.sendDisconnect();
        moved.closeSocket();
        north.clearAttachments(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void clearOnTheSideThatStoodDownAdmitsItsClientsInTheSurvivor() {
        splitWithClients("192.0.2.2", true);

        completeJob(south, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().fenced()).isNull();
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void survivorsClientFollowsAPlannedFailoverToTheSideThatStoodDown() {
        splitWithClients("192.0.2.2", true);
        south.clearAttachments(GROUP_NAME);

        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(south, 0, "192.0.2.2", "").writeByte(0)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientCannotFollowAPlannedFailoverOntoRestoredContent(boolean isRestoredFirst) {
        JobTarget backup = createBackup();
        attachMirroredClient();
        if (isRestoredFirst) {
            completeJob(north, JobAction.RESTORE_IN_PLACE, backup);
            pair.awaitMirrored();
        }
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        if (!isRestoredFirst) {
            pair.awaitMirrored(south, GROUP_NAME);
            completeJob(south, JobAction.RESTORE_IN_PLACE, backup);
        }

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(new ClientConnection(south, 0, "192.0.2.2", "").writeByte(0)).isNull();
    }

    @Test
    void restoreNamesThePeersClientsThatItFences() {
        JobTarget backup = createBackup();
        attachMirroredClient();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored(south, GROUP_NAME);

        assertThat(completeJob(south, JobAction.RESTORE_IN_PLACE, backup).message())
                .contains("192.0.2.1", "custody attachment clear");
    }

    @Test
    @ExpectedToFail(
            value = "no surviving node has a record of the client or the name",
            withExceptions = AssertionError.class)
    void clientOfALostRegionCannotWriteToANewGroupWithTheNameOfItsUnmirroredOne() {
        var creation = new GroupRequest.ApplySpec(Deployment.createSpec("lost", 60_000, true), false);
        ExportName export = ExportName.parseName("lost/data");
        pair.cutLink();
        north.region().placeGroup("lost");
        north.awaitReply("lost", creation);
        assertThat(new ClientConnection(north, 0, "192.0.2.1", null, export).writeByte(0))
                .isNull();
        north.region().listNodes().forEach(SimulatedNode::crash);

        south.region().placeGroup("lost");
        south.awaitReply("lost", creation);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", null, export).writeByte(0))
                .isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void standbyHearsOfAClientWhileTheMirrorIsPaused() {
        pair.runJob(north, JobAction.PAUSE_MIRROR);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
        pair.scheduler.runFor(Duration.ofSeconds(6));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void clientThatHasJustSentDisconnectWritesOnTheOtherSideOfASplit() {
        south.forceTakeover(GROUP_NAME);
        var first = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(new ClientConnection(north, 0, "192.0.2.2", "").writeByte(0)).isNull();
        pair.awaitStatus(south, status -> status.clientEntries().fenced() != null);

        first.sendDisconnect();

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void clientThatWasClearedAfterATakeoverStaysAdmittedWhenTheLinkReturns() {
        attachMirroredClient();
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        south.clearAttachments(GROUP_NAME);

        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void closedConnectionDoesNotAdmitAClientThatReturnsFromTheOtherSide() {
        new ClientConnection(north, 0, "192.0.2.1", "").closeSocket();
        pair.scheduler.runFor(Duration.ofSeconds(1));

        splitWithClients("192.0.2.2", true);

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void cutJustAfterTheDisconnectOfAToolLeavesNoFence() {
        south.forceTakeover(GROUP_NAME);
        pair.awaitStatus(north, GroupReply.Status::splitBrainRisk);
        var tool = new ClientConnection(south, 0, "192.0.2.1", "");
        assertThat(tool.writeByte(0)).isNull();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.cutLink();
        tool.sendDisconnect();

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void clientOfTheOtherSideStaysFencedAfterThatRegionIsReplaced() {
        splitWithClients("192.0.2.2", true);
        south.region().listNodes().forEach(SimulatedNode::crash);
        Site.create(pair.scheduler, new RegionPair("south", "north", false), pair.link, List.of(), _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(30));
        pair.awaitMirrored();

        var moved = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(moved.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().fenced()).contains("192.0.2.1");

        moved.closeSocket();
        north.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    @ExpectedToFail(value = "it looks like a tool that has sent DISC", withExceptions = AssertionError.class)
    void clientCannotMoveToTheOtherSideOfASplitJustAfterItsAttach() {
        south.forceTakeover(GROUP_NAME);
        pair.awaitStatus(north, GroupReply.Status::splitBrainRisk);
        var client = new ClientConnection(south, 0, "192.0.2.1", "");
        assertThat(client.writeByte(0)).isNull();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        client.closeSocket();

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "it looks like a client that is about to reconnect", withExceptions = AssertionError.class)
    void connectionThatEndedWithItsNodeDoesNotAdmitAClientOfTheOtherSide() {
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").isAttached()).isTrue();
        pair.restartRegion(north, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        south.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @ParameterizedTest
    @CsvSource({"192.0.2.1, true, true", "192.0.2.1, false, false", "192.0.2.2, true, false"})
    void exemptionEndsWhenALaterWriterOfTheHostSendsDisconnect(String laterHost, boolean writes, boolean isFenced) {
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").isAttached()).isTrue();
        pair.restartRegion(north, _ -> {});
        var later = new ClientConnection(north, 0, laterHost, "");
        if (writes) {
            assertThat(later.writeByte(0)).isNull();
        }
        later.sendDisconnect();
        pair.restartRegion(north, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        south.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0))
                .isEqualTo(isFenced ? DiskError.STALE_CLIENTS : null);
    }

    @Test
    void writerWhoseNodeFailedBeforeTheHealReconnectsFromASharedHost() {
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
        north.region().listNodes().getFirst().crash();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(new ClientConnection(north, 1, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void replacedServerStaysFencedAfterAPlannedFailover() {
        attachMirroredClient();
        var successor = new ClientConnection(north, 1, "192.0.2.2", "");
        assertThat(successor.writeByte(0)).isNull();
        successor.sendDisconnect();

        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(south.awaitStatus(GROUP_NAME).clientEntries().fenced()).contains("192.0.2.1");
        assertThat(new ClientConnection(south, 0, "192.0.2.2", "").writeByte(0)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleClientOfThePeerIsFencedOnceAnotherHasWrittenItsDisk(boolean closesBeforeCut) {
        ClientConnection idle = attachMirroredClient();
        if (closesBeforeCut) {
            idle.closeSocket();
            pair.scheduler.runFor(Duration.ofSeconds(5));
        }
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        if (!closesBeforeCut) {
            idle.closeSocket();
        }
        assertThat(new ClientConnection(south, 1, "192.0.2.2", "@2").writeByte(0))
                .isNull();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        var moved = new ClientConnection(south, 0, "192.0.2.1", "");
        assertThat(moved.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);

        moved.sendDisconnect();
        completeJob(north, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(south.awaitStatus(GROUP_NAME).clientEntries().fenced()).isNull();
    }

    @Test
    void clientThatWasClearedAfterATakeoverIsNotFencedByALaterWriter() {
        attachMirroredClient();
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        south.clearAttachments(GROUP_NAME);

        assertThat(new ClientConnection(south, 1, "192.0.2.2", "").writeByte(0)).isNull();

        assertThat(south.awaitStatus(GROUP_NAME).clientEntries().fenced()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clearIsRefusedWhileAFencedClientIsConnectedInThePeer(boolean endsWithItsNode) {
        ClientConnection client = attachMirroredClient();
        pair.cutLink();
        assertThat(client.writeByte(0)).isNull();
        south.forceTakeover(GROUP_NAME);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        CommandResult refused = south.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE);
        assertThat(refused.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(refused.message()).contains("192.0.2.1");

        if (endsWithItsNode) {
            pair.restartRegion(north, _ -> {});
            pair.scheduler.runFor(Duration.ofSeconds(10));
        } else {
            client.closeSocket();
        }
        completeJob(south, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clearIsRefusedWhileAFencedClientIsConnectedInTheStandby(boolean isReplaced) {
        ClientConnection client = attachMirroredClient();
        if (isReplaced) {
            completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
            assertThat(new ClientConnection(south, 1, "192.0.2.2", "@2").writeByte(0))
                    .isNull();
        } else {
            pair.cutLink();
            assertThat(client.writeByte(0)).isNull();
            south.forceTakeover(GROUP_NAME);
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(10));
            completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(south.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.CLIENTS_ATTACHED);
    }

    @Test
    void survivorsClientIsNotStaleOnTheSideThatStoodDown() {
        attachMirroredClient();
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        completeJob(north, JobAction.TAKEOVER, JobTarget.NONE);
        completeJob(south, JobAction.RESYNC, JobTarget.NONE);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(south.awaitStatus(GROUP_NAME).clientEntries().stale()).isNull();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clearInTheStandbyDoesNotAdmitAClientThatHasMovedToTheActiveRegion(boolean isReplaced) {
        Site active = isReplaced ? south : north;
        if (isReplaced) {
            attachMirroredClient().closeSocket();
            completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
            assertThat(new ClientConnection(south, 1, "192.0.2.2", "@2").writeByte(0))
                    .isNull();
        } else {
            splitWithClients("192.0.2.2", true);
        }
        var moved = new ClientConnection(active, 0, "192.0.2.1", "");
        assertThat(moved.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);

        (isReplaced ? north : south).clearAttachments(GROUP_NAME);
        moved.closeSocket();
        pair.scheduler.runFor(Duration.ofSeconds(40));

        var reconnected = new ClientConnection(active, 0, "192.0.2.1", "");
        assertThat(reconnected.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        reconnected.closeSocket();
        active.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(active, 0, "192.0.2.1", "").writeByte(0))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void clientThatThePeerHasFencedCannotFollowAFailback(boolean isReplaced, boolean isConnected) {
        if (isReplaced) {
            attachMirroredClient().closeSocket();
            completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        } else {
            pair.cutLink();
            assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0))
                    .isNull();
            south.forceTakeover(GROUP_NAME);
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(10));
            completeJob(north, JobAction.RESYNC, JobTarget.NONE);
            // The connection ends with its node, so its entry counts as open.
            pair.restartRegion(north, _ -> {});
        }
        assertThat(new ClientConnection(south, 1, "192.0.2.2", "@2").writeByte(0))
                .isNull();
        var moved = new ClientConnection(south, 0, "192.0.2.1", "");
        assertThat(moved.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        if (!isConnected) {
            moved.closeSocket();
        }
        pair.awaitMirrored(south, GROUP_NAME);
        north.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, true, JobTarget.NONE);
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);

        var returned = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(returned.writeByte(0)).as("the write after the failback").isEqualTo(DiskError.STALE_CLIENTS);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        var later = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(later.writeByte(0)).as("a write 10 s later").isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().fenced()).contains("192.0.2.1");

        moved.closeSocket();
        returned.closeSocket();
        later.closeSocket();
        completeJob(north, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void failbackNamesTheHostsThatStayFenced() {
        fenceStoppedClientInSouth();

        CommandResult result = completeJob(south, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(result.message())
                .contains("192.0.2.1", "custody attachment clear %s --region north".formatted(GROUP_NAME))
                .doesNotContain("192.0.2.2");
        var guest = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(guest.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        guest.closeSocket();
        north.clearAttachments(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void dryRunOfFailbackNamesTheClearThatPreventsTheFence() {
        fenceStoppedClientInSouth();
        var status = south.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "preview", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);

        CommandResult preview = south.awaitReply(
                        GROUP_NAME, new GroupRequest.Change(attempt, JobAction.FAILOVER, JobTarget.NONE))
                .result();

        assertThat(preview.message())
                .contains("192.0.2.1", "custody attachment clear %s --region south".formatted(GROUP_NAME));
        south.clearAttachments(GROUP_NAME);
        assertThat(completeJob(south, JobAction.FAILOVER, JobTarget.NONE).message())
                .doesNotContain("fenced");
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    /** The client has the address 192.0.2.1. Only north's entries are cleared. */
    private void fenceStoppedClientInSouth() {
        attachMirroredClient().closeSocket();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        new ClientConnection(south, 1, "192.0.2.2", "@2").writeByte(0);
        var fenced = new ClientConnection(south, 0, "192.0.2.1", "");
        fenced.writeByte(0);
        fenced.closeSocket();
        pair.awaitMirrored(south, GROUP_NAME);
        north.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, true, JobTarget.NONE);
    }

    @Test
    void writerThatOnlyReadSinceAFailoverIsFencedByASuccessorAfterTheFailback() {
        failOverAndBackWithReadingClient();

        assertThat(new ClientConnection(north, 1, "192.0.2.2", "@3").writeByte(0))
                .isNull();

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void writerThatOnlyReadSinceAFailoverFollowsTheFailback() {
        failOverAndBackWithReadingClient();

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void replacedWriterStaysFencedAfterAFailoverAlthoughAnEarlierClearRemovedItsFirstEntry() {
        attachMirroredClient().closeSocket();
        new ClientConnection(north, 0, "192.0.2.1", "").readByte(0);
        north.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(north, 1, "192.0.2.2", "@1").writeByte(0))
                .isNull();
        pair.awaitMirrored();

        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void serverThatAnInstanceReplacedStaysFencedFromItsOtherDiskAfterAFailover() {
        ExportName logDisk = ExportName.parseName(GROUP_NAME + "/log");
        attachMirroredClient();
        new ClientConnection(north, 0, "192.0.2.1", null, logDisk).readByte(0);
        assertThat(new GuestConnections(north, north.region().listNodes().get(1), "@1/5").countWritableDisks())
                .isEqualTo(2);
        pair.awaitMirrored();

        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", null, logDisk).writeByte(0))
                .isNotNull();
    }

    @Test
    void clientOfTheLoserIsFencedAfterAResyncJustAfterAChangeOfPrimary() {
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        south.clearAttachments(GROUP_NAME);
        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.findPrimary(north).crash();
        north.awaitStatus(GROUP_NAME);
        pair.link.healPartitions();
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    private void failOverAndBackWithReadingClient() {
        attachMirroredClient().closeSocket();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        new ClientConnection(south, 0, "192.0.2.1", "").readByte(0);
        north.clearAttachments(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofMinutes(1));
    }

    @Test
    void successorWithItsPredecessorsAddressFollowsAFailback() {
        checkFailbackOfSuccessor(false);
    }

    @Test
    @ExpectedToFail(value = "the successor's earlier entry counts as fenced", withExceptions = AssertionError.class)
    void reconnectedSuccessorWithItsPredecessorsAddressFollowsAFailback() {
        checkFailbackOfSuccessor(true);
    }

    private void checkFailbackOfSuccessor(boolean reconnects) {
        var first = new ClientConnection(north, 0, "192.0.2.1", "CN=first", "");
        assertThat(first.writeByte(0)).isNull();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        first.closeSocket();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        if (reconnects) {
            var earlier = new ClientConnection(south, 0, "192.0.2.1", "CN=second", "");
            earlier.writeByte(0);
            earlier.closeSocket();
        }
        assertThat(new ClientConnection(south, 0, "192.0.2.1", "CN=second", "").writeByte(0))
                .isNull();
        pair.awaitMirrored(south, GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        completeJob(north, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "CN=second", "").writeByte(0))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rightfulClientFollowsAFailoverAndAFailback(boolean wasFenced) {
        attachMirroredClient().closeSocket();
        completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        if (wasFenced) {
            var successor = new ClientConnection(south, 1, "192.0.2.2", "@2");
            assertThat(successor.writeByte(0)).isNull();
            successor.sendDisconnect();
            var fenced = new ClientConnection(south, 0, "192.0.2.1", "");
            assertThat(fenced.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
            pair.scheduler.runFor(Duration.ofSeconds(10));
            fenced.closeSocket();
            completeJob(south, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
        }
        assertThat(new ClientConnection(south, 0, "192.0.2.1", "").writeByte(0)).isNull();
        pair.awaitMirrored(south, GROUP_NAME);
        completeJob(north, JobAction.CLEAR_ATTACHMENTS, JobTarget.NONE);
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    void splitStopsNoClientWithEpoch() {
        splitWithClients("192.0.2.2", true);

        assertThat(new ClientConnection(north, 0, "192.0.2.1", "@3").writeByte(0))
                .isNull();
    }

    @Test
    void survivorsClientReconnectsFromAnAddressThatBothSidesKnow() {
        splitWithClients("192.0.2.1", true);

        assertThat(new ClientConnection(north, 1, "192.0.2.1", "").writeByte(0)).isNull();
    }

    @Test
    @ExpectedToFail(value = "it looks like a client of the survivor", withExceptions = AssertionError.class)
    void clientOfTheLoserCannotWriteFromASharedOrAnotherAddress() {
        splitWithClients("192.0.2.1", true);

        assertThat(List.of("192.0.2.1", "198.51.100.1"))
                .allMatch(host -> new ClientConnection(north, 0, host, "").writeByte(0) != null);
    }

    /** South's client has the address 192.0.2.1. */
    private void splitWithClients(String northClientHost, boolean isSouthStoodDown) {
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        var southClient = new ClientConnection(south, 0, "192.0.2.1", "");
        assertThat(southClient.writeByte(0)).isNull();
        southClient.closeSocket();
        assertThat(new ClientConnection(north, 0, northClientHost, "").writeByte(0))
                .isNull();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        if (isSouthStoodDown) {
            completeJob(north, JobAction.TAKEOVER, JobTarget.NONE);
            completeJob(south, JobAction.RESYNC, JobTarget.NONE);
            pair.awaitMirrored();
            pair.scheduler.runFor(Duration.ofSeconds(10));
        }
    }

    @Test
    void managedServersAndNewEpochsNeedNoCommandAfterATakeover() {
        SimulatedHost.installHosts(south, GROUP_NAME);
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<ServerSpec> servers = List.of(
                new ServerSpec("db", 1, null, Map.of(), Map.of(), spec.listDisks()),
                new ServerSpec(
                        "app", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), List.of(new DiskSpec("app", 4096))));
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, servers, null), false));
        attachMirroredClient();
        north.region().listNodes().forEach(SimulatedNode::crash);
        pair.restartRegion(south, _ -> {});

        south.forceTakeover(GROUP_NAME);

        assertThat(new ClientConnection(south, 0, "192.0.2.1", "@2").writeByte(0))
                .isNull();
        pair.awaitStatus(south, status -> status.runningServers().contains("app"));
    }

    private ClientConnection attachMirroredClient() {
        var client = new ClientConnection(north, 0, "192.0.2.1", "");
        assertThat(client.writeByte(0)).isNull();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        return client;
    }

    @Test
    void rollbackDuringACutIsDetectedAfterTheLogHasGrownBack() {
        saveMediaAndMirrorWrite(EXPORT_NAME);
        pair.cutLink();
        pair.restartRegion(north, SimulatedNode::rollBackDisk);
        north.clearAttachments(GROUP_NAME);
        ModelDisk other = attachDisk(GROUP_NAME + "/log@1");
        for (int writeIndex = 0; writeIndex < 100; writeIndex++) {
            assertThat(other.tryWrite()).isNull();
        }

        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(other.tryWrite()).isEqualTo(DiskError.WRITER_FENCED);
        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void regionRecoveryDoesNotForgetAnUnclearedRecoveryWithDataLoss() {
        pair.cutLink();
        CatalogStore catalog = north.region().getCatalog();
        List<Placement> earlierPlacements = catalog.listPlacements();
        List<SimulatedNode> nodes = north.region().listNodes();
        nodes.forEach(SimulatedNode::crash);
        nodes.subList(0, 2).forEach(SimulatedNode::wipeDisk);
        nodes.forEach(SimulatedNode::start);
        var recovery = nodes.get(2)
                .recoverGroup(
                        catalog.listPlacements().getFirst(),
                        Set.of(nodes.get(0).getName(), nodes.get(1).getName()));
        north.awaitFullReplication();
        assertThat(recovery).isCompletedWithValue(true);
        assertThat(attachDisk(EXPORT_NAME + "@1").tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);

        nodes.forEach(SimulatedNode::crash);
        catalog.recoverRegion(earlierPlacements);
        nodes.forEach(SimulatedNode::start);

        assertThat(attachDisk(EXPORT_NAME + "@1").tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    private void saveMediaAndMirrorWrite(String exportName) {
        ModelDisk client = attachDisk(exportName);
        pair.scheduler.runFor(Duration.ofSeconds(1));
        north.region().listNodes().forEach(SimulatedNode::saveDisk);
        client.writeDenseRange(0, 1);
        pair.awaitMirrored();
    }

    @Test
    void acceptsWritesOnceTheStaleClientHasSentDisconnect() {
        ModelDisk client = replaceContentUnderClient(Replacement.FORCED_TAKEOVER);
        assertThat(north.operator().getLatestResult().message())
                .contains("custody attachment clear orders --region north");

        client.close();
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedWriteDoesNotDisturbAServerWithEpochOnTheSameGateway(boolean hasServerWritten) {
        replaceContentUnderClient(Replacement.FORCED_TAKEOVER);
        ModelDisk server = attachDisk(EXPORT_NAME + "@3");
        if (hasServerWritten) {
            assertThat(server.tryWrite()).isNull();
        }

        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);

        assertThat(server.tryWrite()).isNull();
    }

    @Test
    void overlappingRefusedWritesDoNotStarveAServerWithEpochOnTheSameGateway() {
        replaceContentUnderClient(Replacement.FORCED_TAKEOVER);
        ModelDisk server = attachDisk(EXPORT_NAME + "@3");
        assertThat(server.tryWrite()).isNull();
        ModelDisk reconnected = attachDisk(EXPORT_NAME);

        reconnected.repeatRefusedWrite();
        reconnected.repeatRefusedWrite();

        assertThat(server.tryWrite()).isNull();
    }

    @Test
    void acceptsWritesAfterAReleaseThatIsTakenBack() {
        attachDisk(EXPORT_NAME);
        pair.runJob(north, JobAction.RELEASE);
        pair.runJob(north, JobAction.TAKEOVER);

        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isNull();
    }

    @Test
    void clearKeepsTheEntryOfAnOpenConnection() {
        attachDisk(GROUP_NAME + "/log");
        pair.restartRegion(north, _ -> {});
        attachDisk(EXPORT_NAME);

        assertThat(north.clearAttachments(GROUP_NAME).message())
                .isEqualTo(
                        "cleared in north: local (disk log); may still be connected, and may write: local (disk data)");

        standDownNorth(JobAction.RESYNC);
        north.forceTakeover(GROUP_NAME);
        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void readOnlyExportFollowsWritesAndLeavesNoEntry() {
        JobTarget backup = createBackup();
        ModelDisk writer = attachDisk(EXPORT_NAME + "@3");
        writer.writeDenseRange(0, 1);
        writer.close();
        var reader = new ModelDisk(north, ExportName.parseName("read-only:" + EXPORT_NAME), writer.copyContent());

        assertThat(reader.tryWrite()).isEqualTo(DiskError.READ_ONLY);
        reader.checkAll();
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries()).isEqualTo(ClientEntries.NONE);
        assertThat(north.runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, false, backup)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void higherInstanceNumberFencesEveryOtherWriterFromItsAttach() {
        ModelDisk first = attachDisk(EXPORT_NAME + "@1/7");
        assertThat(first.tryWrite()).isNull();

        attachDisk(EXPORT_NAME + "@1/8");

        assertThat(first.tryWrite()).isEqualTo(DiskError.NOT_OWNER);
        pair.restartRegion(north, _ -> {});
        var reattach = new GroupRequest.Attach("data", 1L, null, null, 7L, null, null);
        assertThat(north.awaitReply(GROUP_NAME, reattach).error()).isEqualTo(DiskError.NOT_OWNER);
        assertThat(attachDisk(EXPORT_NAME).tryWrite()).isEqualTo(DiskError.NOT_OWNER);
        assertThat(attachDisk(EXPORT_NAME + "@1").tryWrite()).isEqualTo(DiskError.NOT_OWNER);
        assertThat(attachDisk(EXPORT_NAME + "@1/8").tryWrite()).isNull();
    }

    private void checkUnknownClientsAreStale(Site standby) {
        assertThat(south.runJob(GROUP_NAME, JobAction.FAILOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        completeJob(south, JobAction.RELEASE, JobTarget.NONE);
        completeJob(standby, JobAction.TAKEOVER, JobTarget.NONE);
        var reconnected = new ModelDisk(standby, ExportName.parseName(EXPORT_NAME), new byte[1]);
        assertThat(reconnected.tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);

        checkClearAdmitsOnlyNewConnection(standby, reconnected, EXPORT_NAME);
    }

    private static void checkClearAdmitsOnlyNewConnection(Site site, ModelDisk reconnected, String exportName) {
        assertThat(site.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(reconnected.tryWrite()).isEqualTo(DiskError.STALE_CLIENTS);

        reconnected.abort();
        site.clearAttachments(GROUP_NAME);

        assertThat(new ModelDisk(site, ExportName.parseName(exportName), new byte[1]).tryWrite())
                .isNull();
    }

    /** Returns the client, with north active again. */
    private ModelDisk replaceContentUnderClient(Replacement replacement) {
        JobTarget backup = replacement == Replacement.FORCED_RESTORE ? createBackup() : null;
        ModelDisk client = attachDisk(EXPORT_NAME);
        switch (replacement) {
            case RELEASE_AND_TAKEOVER -> {
                standDownNorth(JobAction.RESYNC);
                completeJob(south, JobAction.RELEASE, JobTarget.NONE);
                completeJob(north, JobAction.TAKEOVER, JobTarget.NONE);
            }
            case FORCED_TAKEOVER, TAKEOVER_AFTER_RESEED -> {
                standDownNorth(replacement == Replacement.FORCED_TAKEOVER ? JobAction.RESYNC : JobAction.RESEED);
                north.forceTakeover(GROUP_NAME);
            }
            case AUTOMATIC_TAKEOVER -> {
                pair.enableAutomaticTakeover(Duration.ofSeconds(10));
                standDownNorth(JobAction.RESYNC);
                pair.scheduler.runFor(Duration.ofSeconds(10));
                pair.cutLink();
                pair.awaitStatus(north, status -> status.state() == CustodyState.ACTIVE);
            }
            case TAKEOVER_AFTER_FAILOVER -> {
                completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
                north.forceTakeover(GROUP_NAME);
            }
            case FORCED_RESTORE -> completeJob(north, JobAction.RESTORE_IN_PLACE, backup);
        }
        return client;
    }

    private JobTarget createBackup() {
        String backupId = standDownNorth(JobAction.RESYNC);
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored();
        return JobTarget.selectBackup(backupId);
    }

    private String standDownNorth(JobAction action) {
        south.forceTakeover(GROUP_NAME);
        String backupId = completeJob(north, action, JobTarget.NONE).backupId();
        pair.awaitMirrored(south, GROUP_NAME);
        return backupId;
    }

    private ModelDisk attachDisk(String exportName) {
        return new ModelDisk(north, ExportName.parseName(exportName), new byte[1]);
    }
}
