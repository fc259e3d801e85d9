package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.PeerReport;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.replication.ReplicationMessage;
import dev.custody.simulation.NetworkFabric;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave a part of the link or of a region working. The group takes over automatically after 30 s. */
final class PartialLinkFaultTest {
    enum NodeFault {
        SENDER_WITHOUT_LINK,
        STANDBY_WITHOUT_LINK,
        CUT_BETWEEN_PRIMARIES,
        SENDER_RECEIVES_NOTHING,
        STANDBY_RECEIVES_NOTHING
    }

    private final PairFixture pair = new PairFixture();
    private final List<String> northNodes = pair.north.region().listNodeNames();
    private final List<String> southNodes = pair.south.region().listNodeNames();

    @BeforeEach
    void enableTakeover() {
        pair.enableAutomaticTakeover(Duration.ofSeconds(30));
    }

    @ParameterizedTest
    @EnumSource
    void staysProtectedWhenOneNodeLosesItsPathToThePeer(NodeFault fault) {
        long initialTerms = sumTerms();
        injectFault(fault);

        for (int remaining = 40; remaining > 0; remaining--) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
            pair.scheduler.runFor(Duration.ofSeconds(5));
            assertThat(pair.north.awaitStatus(GROUP_NAME).ageSeconds()).isLessThan(30);
        }

        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PROTECTED);
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
        assertThat(sumTerms() - initialTerms)
                .as("the role does not return to the faulty node")
                .isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysMirroredWhenOneNodeReceivesOnlyHeartbeats(boolean isSender) {
        String faultyNode = pair.findPrimary(isSender ? pair.north : pair.south).getName();
        (isSender ? southNodes : northNodes).forEach(node -> pair.link.dropMessages(node, faultyNode));

        for (int remaining = 40; remaining > 0; remaining--) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
            pair.scheduler.runFor(Duration.ofSeconds(5));
            assertThat(pair.north.awaitStatus(GROUP_NAME).ageSeconds()).isLessThan(55);
        }

        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysMirroredWhenOneNodeLosesLargePackets(boolean isSender) {
        long initialTerms = sumTerms();
        String faultyNode = pair.findPrimary(isSender ? pair.north : pair.south).getName();
        for (String peerNode : isSender ? southNodes : northNodes) {
            pair.link.dropBulkMessages(faultyNode, peerNode);
            pair.link.dropBulkMessages(peerNode, faultyNode);
        }

        for (int remaining = 60; remaining > 0; remaining--) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
            pair.scheduler.runFor(Duration.ofSeconds(5));
            assertThat(pair.north.awaitStatus(GROUP_NAME).ageSeconds()).isLessThan(55);
        }

        assertThat(sumTerms() - initialTerms)
                .as("the role does not return to the faulty node")
                .isLessThanOrEqualTo(4);
    }

    @Test
    void stopsHandingOverWhenTheWholeLinkLosesLargePackets() {
        northNodes.forEach(sender -> southNodes.forEach(receiver -> pair.link.dropBulkMessages(sender, receiver)));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(10));
        long terms = sumTerms();

        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(sumTerms()).isEqualTo(terms);
        assertThat(write).isNotDone();
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
    }

    @Test
    void holdsWritesWhileTheStandbysNewPrimaryAwaitsASlowCommit() {
        pair.enableAutomaticTakeover(Duration.ofHours(1));
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);

        pair.south.region().getNetwork().setDropFilter(PartialLinkFaultTest::carriesAppendAck);
        pair.findPrimary(pair.south).crash();
        pair.scheduler.runFor(Duration.ofSeconds(43));
        pair.south.region().getNetwork().setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(write).isNotDone();
    }

    /** A report must name backlogged followers too. A wrong MTU cuts the primary off inside its region, but not on the link. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void holdsWritesAfterTheStandbySlowlyReplacesItsPrimaryUnderLoad(boolean areFollowersBacklogged) {
        pair.enableAutomaticTakeover(Duration.ofHours(1));
        String faultyNode = pair.findPrimary(pair.south).getName();
        List<SimulatedNode> followers = pair.listFollowers(pair.south);
        List<String> followerNodes =
                followers.stream().map(SimulatedNode::getName).toList();
        NetworkFabric network = pair.south.region().getNetwork();
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        if (areFollowersBacklogged) {
            // The followers withhold their answers for this write's chunk while the last reports are sent.
            followers.forEach(node -> node.getProcess().store().setBacklogged(true));
            pair.writeBytes(pair.north, BLOCK_BYTES);
            assertThat(recordReports(faultyNode, Duration.ofSeconds(10)))
                    .isNotEmpty()
                    .allSatisfy(report -> assertThat(report.replicaNodes()).containsAll(followerNodes));
        }
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);

        network.setDropFilter(PartialLinkFaultTest::carriesAppendAck);
        network.partitionNodes(List.of(faultyNode), followerNodes);
        pair.scheduler.runFor(Duration.ofSeconds(43));
        network.setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofSeconds(18));
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(write).isNotDone();
        followers.forEach(node -> node.getProcess().store().setBacklogged(false));
        pair.link.setDropFilter(_ -> false);
        pair.awaitWrite(write);
    }

    /** The sender's new primary has no report that names the standby's replicas. */
    @Test
    void holdsWritesOnANewPrimaryWhileTheStandbySlowlyReplacesItsOwn() {
        pair.enableAutomaticTakeover(Duration.ofHours(1));
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));

        pair.south.region().getNetwork().setDropFilter(PartialLinkFaultTest::carriesAppendAck);
        pair.findPrimary(pair.south).crash();
        pair.findPrimary(pair.north).crash();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(33));
        assertThat(write).isNotDone();

        pair.scheduler.runFor(Duration.ofSeconds(17));
        assertThat(write).as("a standby that never answers counts as cut off").isDone();
    }

    /** Two of the standby's five nodes send heartbeats, and it cannot commit. The sender's primary changes every 30 s. */
    @Test
    void acknowledgesWritesWithoutStandbyQuorumWhilePrimariesChange() {
        checkWriteWhilePrimariesChange(List.of("south-stopped-1", "south-stopped-2"));
    }

    @Test
    void acknowledgesWritesWhilePrimariesChangeAndMostStandbyNodesRun() {
        checkWriteWhilePrimariesChange(List.of());
    }

    private void checkWriteWhilePrimariesChange(List<String> stoppedPeerNodeNames) {
        pair.enableAutomaticTakeover(Duration.ofHours(1));
        pair.north.region().addStoppedPeerNodes(stoppedPeerNodeNames);
        pair.restartRegion(pair.north, _ -> {});
        pair.awaitMirrored();
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);

        pair.south.region().getNetwork().setDropFilter(PartialLinkFaultTest::carriesAppendAck);
        pair.findPrimary(pair.south).crash();
        for (int crashCount = 0; crashCount < 4; crashCount++) {
            SimulatedNode primary = pair.findPrimary(pair.north);
            primary.crash();
            pair.scheduler.runFor(Duration.ofSeconds(4));
            primary.start();
            pair.scheduler.runFor(Duration.ofSeconds(26));
        }
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(write).isCompleted();
    }

    @ParameterizedTest
    @EnumSource(names = {"SENDER_WITHOUT_LINK", "STANDBY_WITHOUT_LINK"})
    void replacesAPrimaryWithoutLinkAndCatalog(NodeFault fault) {
        Site site = fault == NodeFault.SENDER_WITHOUT_LINK ? pair.north : pair.south;
        SimulatedNode faultyNode = pair.findPrimary(site);
        site.region().getCatalog().setConnected(faultyNode.getName(), false);
        injectFault(fault);

        pair.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(pair.findPrimary(site)).isNotEqualTo(faultyNode);

        // The preferred primary would not learn that the role has returned to it.
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(pair.findPrimary(site)).isNotEqualTo(faultyNode);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
    }

    @Test
    void keepsHoldingWritesWhileTheSenderHandsOver() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        SimulatedNode sender = pair.findPrimary(pair.north);
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);

        injectFault(NodeFault.SENDER_WITHOUT_LINK);
        pair.scheduler.runFor(Duration.ofSeconds(60));

        assertThat(write).isNotDone();
        assertThat(pair.findPrimary(pair.north)).isNotEqualTo(sender);
    }

    @Test
    void refusesUnforcedTakeoverOnANodeWithoutLink() {
        pair.scheduler.runFor(Duration.ofSeconds(10));
        injectFault(NodeFault.STANDBY_WITHOUT_LINK);
        pair.scheduler.runFor(Duration.ofMillis(3_100));

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    @ParameterizedTest
    @EnumSource
    void refusesUnforcedTakeoverJustAfterANodeFault(NodeFault fault) {
        pair.scheduler.runFor(Duration.ofSeconds(10));
        injectFault(fault);

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    @Test
    void refusesUnforcedTakeoverDuringAFailoverOfThePeer() {
        pair.findPrimary(pair.north).getProcess().loop().pause();

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    @Test
    void refusesUnforcedTakeoverWhileThePeerReplacesAPrimaryThatKeepsItsLink() {
        // No member can become the primary for 5 s, as during an election of ZooKeeper's leader.
        NetworkFabric network = pair.north.region().getNetwork();
        network.partitionNodes(northNodes, northNodes);
        pair.scheduler.schedule(Duration.ofSeconds(7), network::healPartitions);
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    @Test
    void refusesUnforcedTakeoverWhileThePeersCommitsStall() {
        pair.north.region().getNetwork().setDropFilter(PartialLinkFaultTest::carriesAppendAck);

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    @Test
    void standsDownToAPeerThatAnswersLateAfterAHeal() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.link.setDropFilter(MirrorMessage.class::isInstance);
        pair.link.healPartitions();
        pair.scheduler.schedule(Duration.ofSeconds(10), () -> pair.link.setDropFilter(_ -> false));

        assertThat(pair.north
                        .runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void takesOverWithoutForceFromAPrimaryWithoutQuorum() {
        pair.listFollowers(pair.north).forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, -1, -2, -3, -4, -5, -6, -7, -8, -10, -12})
    void keepsHoldingWritesWhenOneNodeInEachRegionLosesItsLink(int standbyDelaySeconds) {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);

        injectFault(standbyDelaySeconds >= 0 ? NodeFault.SENDER_WITHOUT_LINK : NodeFault.STANDBY_WITHOUT_LINK);
        pair.scheduler.runFor(Duration.ofSeconds(Math.abs(standbyDelaySeconds)));
        injectFault(standbyDelaySeconds >= 0 ? NodeFault.STANDBY_WITHOUT_LINK : NodeFault.SENDER_WITHOUT_LINK);
        pair.scheduler.runFor(Duration.ofSeconds(90));

        assertThat(write).isNotDone();
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
        pair.link.setDropFilter(_ -> false);
        pair.awaitWrite(write);
        pair.awaitMirrored();
    }

    @Test
    void reportsNoResyncWhileTheStandbyLacksItsQuorum() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.RESYNCING);
        pair.listFollowers(pair.north).forEach(node -> node.getProcess().loop().pause());
        pair.scheduler.runFor(Duration.ofSeconds(15));

        for (int remaining = 90; remaining > 0; remaining--) {
            assertThat(pair.south.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PEER_UNREACHABLE);
            pair.scheduler.runFor(Duration.ofMillis(500));
        }
    }

    @Test
    void handsNothingOverOnAFlappingLink() {
        long initialTerms = sumTerms();
        for (int seconds = 1; seconds < 20; seconds++) {
            pair.cutLink();
            pair.scheduler.runFor(Duration.ofSeconds(seconds));
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(20 - seconds));
        }

        assertThat(sumTerms()).isEqualTo(initialTerms);
    }

    @Test
    void endsEnforcementWhenOnlyThePeersQueriesArrive() {
        pair.enableAutomaticTakeover(Duration.ofHours(1));
        // The standby's new primary repeats its query until it has an answer.
        pair.findPrimary(pair.south).crash();
        pair.writeBytes(pair.north, BLOCK_BYTES);
        northNodes.forEach(sender -> southNodes.forEach(receiver -> pair.link.dropMessages(sender, receiver)));
        pair.scheduler.runFor(Duration.ofSeconds(65));

        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PEER_UNREACHABLE);
        pair.writeBytes(pair.north, BLOCK_BYTES);
    }

    @Test
    void leavesProtectionWhenTheIdleStandbyLosesItsQuorum() {
        pair.listFollowers(pair.south).forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofSeconds(25));

        for (int remaining = 60; remaining > 0; remaining--) {
            Status status = pair.north.awaitStatus(GROUP_NAME);
            assertThat(status.protection()).isEqualTo(Protection.PEER_UNREACHABLE);
            assertThat(status.peer().reachable()).isFalse();
            pair.scheduler.runFor(Duration.ofSeconds(2));
        }
    }

    @Test
    void takesOverFromAPrimaryWithoutQuorum() {
        pair.enableAutomaticTakeover(Duration.ofMinutes(2));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.listFollowers(pair.north).forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofSeconds(135));

        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesOverFromARegionThatIsLostNodeByNode(boolean isNewPrimaryAsked) {
        pair.findPrimary(pair.north).crash();
        // The new primary is lost before it has had an answer.
        pair.link.setDropFilter(message -> switch (message) {
            case MirrorMessage.CustodyAnswer answer ->
                answer.report().record().custody().isStandby();
            case MirrorMessage.CustodyQuery query ->
                !isNewPrimaryAsked && query.report().record().custody().isStandby();
            default -> false;
        });
        pair.scheduler.runFor(Duration.ofSeconds(6));
        pair.north.region().listNodes().stream().filter(SimulatedNode::isAlive).forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofSeconds(45));

        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    @Test
    void holdsWritesWhileAStandbyFollowerConfirmsNoEntry() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.south.region().getNetwork().setDropFilter(PartialLinkFaultTest::carriesAppendAck);
        pair.scheduler.runFor(Duration.ofSeconds(61));

        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(60));
        assertThat(write).isNotDone();

        pair.south.region().getNetwork().setDropFilter(_ -> false);
        pair.awaitWrite(write);
    }

    static boolean carriesAppendAck(Message message) {
        return message instanceof ReplicationMessage.ReplicationBatch batch
                && batch.messages().stream().anyMatch(ReplicationMessage.AppendAck.class::isInstance);
    }

    /** Runs for {@code duration}, and returns the reports with which {@code primaryName} answered queries. */
    private List<PeerReport> recordReports(String primaryName, Duration duration) {
        List<PeerReport> reports = new ArrayList<>();
        pair.link.setDropFilter(message -> {
            if (message instanceof MirrorMessage.CustodyAnswer answer
                    && answer.report().replicaNodes().contains(primaryName)) {
                reports.add(answer.report());
            }
            return false;
        });
        pair.scheduler.runFor(duration);
        return reports;
    }

    private void injectFault(NodeFault fault) {
        String sender = pair.findPrimary(pair.north).getName();
        String standby = pair.findPrimary(pair.south).getName();
        switch (fault) {
            case SENDER_WITHOUT_LINK -> pair.link.partitionNodes(List.of(sender), southNodes);
            case STANDBY_WITHOUT_LINK -> pair.link.partitionNodes(northNodes, List.of(standby));
            case CUT_BETWEEN_PRIMARIES -> pair.link.partitionNodes(List.of(sender), List.of(standby));
            case SENDER_RECEIVES_NOTHING -> southNodes.forEach(node -> pair.link.blockRoute(node, sender));
            case STANDBY_RECEIVES_NOTHING -> northNodes.forEach(node -> pair.link.blockRoute(node, standby));
        }
    }

    private long sumTerms() {
        return pair.north.awaitStatus(GROUP_NAME).term()
                + pair.south.awaitStatus(GROUP_NAME).term();
    }
}
