package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.GroupMessage.RelayedChunk;
import dev.custody.group.rpc.GroupReply;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.replication.PayloadSharing;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resync from south to north whose chunks enter at all three replicas. */
class ChunkRelayTest {
    private static final int DELTA_BYTES = 2 << 20;

    private final List<PayloadSharing> sharings = new ArrayList<>();
    private final byte[] content = new byte[DELTA_BYTES];
    private PairFixture pair;
    private long sentBytes;
    private int ackCount;
    private int relayedCount;

    @BeforeEach
    void startResync() {
        startResync(1);
    }

    private void startResync(long seed) {
        pair = new PairFixture(seed, DELTA_BYTES);
        sharings.clear();
        sentBytes = 0;
        ackCount = 0;
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.scheduler.getRandom().nextBytes(content);
        pair.awaitWrite(pair.startWrite(pair.south, 0, content));
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.splitBrainRisk());
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.link.setDropFilter(message -> {
            if (message instanceof DeltaChunk chunk && chunk.sharing() != null) {
                sharings.add(chunk.sharing());
                sentBytes += chunk.payload().getByteCount();
            }
            if (message instanceof ChunkAcknowledgement ack && !ack.gap()) {
                ackCount++;
            }
            return false;
        });
        pair.scheduler.runUntil("chunks are shared", () -> sharings.size() > 20, Site.RECOVERY_TIMEOUT);
    }

    @Test
    void sendsEachChunkOnceAndAShareToEveryReplica() {
        checkResyncCompletes();

        assertThat(sentBytes).isLessThan((long) (DELTA_BYTES * 1.01));
        assertThat(sharings.stream().map(PayloadSharing::entryNode).distinct()).hasSize(3);
    }

    /** One short transfer can favor the node whose receipts arrive first, so the bound of a fifth applies to the sum of the seeds. */
    @Test
    void sendsOverAFifthToEveryReplicaOnUnlimitedPaths() {
        long[] totalChunkCounts = new long[3];
        for (long seed = 1; seed <= 24; seed++) {
            startResync(seed);
            pair.awaitMirrored(pair.south, PairFixture.GROUP_NAME);

            long[] chunkCounts = new long[3];
            for (PayloadSharing sharing : sharings) {
                chunkCounts[sharing.nodes().indexOf(sharing.entryNode())]++;
            }
            for (int nodeIndex = 0; nodeIndex < chunkCounts.length; nodeIndex++) {
                assertThat(chunkCounts[nodeIndex])
                        .as("chunks of nodeIndex=%d with seed=%d", nodeIndex, seed)
                        .isGreaterThan(sharings.size() / 10);
                totalChunkCounts[nodeIndex] += chunkCounts[nodeIndex];
            }
        }

        long totalChunkCount = Arrays.stream(totalChunkCounts).sum();
        assertThat(Arrays.stream(totalChunkCounts)).allMatch(chunkCount -> chunkCount > totalChunkCount / 5);
    }

    /** Shares follow the rates of the paths, so they are determined only while the paths limit the transfer. */
    @Test
    void sharesChunksEvenlyAmongEqualPaths() {
        for (String nodeName : pair.north.region().listNodeNames()) {
            pair.link.setInboundQueue(nodeName, new NetworkFabric.InboundQueue(100_000, false));
        }

        checkResyncCompletes();

        assertThat(sentBytes).isLessThan((long) (DELTA_BYTES * 1.01));
        assertThat(sharings.stream()
                        .collect(Collectors.groupingBy(PayloadSharing::entryNode))
                        .values())
                .hasSize(3)
                .allMatch(share -> share.size() > sharings.size() / 4);
    }

    @ParameterizedTest
    @ValueSource(classes = {RelayedChunk.class, BulkPayload.class})
    void completesWhileEveryRelayedMessageIsLost(Class<?> lostType) {
        pair.north.region().getNetwork().setDropFilter(lostType::isInstance);

        checkResyncCompletes();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void completesAfterAnEntryNodeCrashes(int nodeIndex) {
        String nodeName = sharings.getLast().nodes().get(nodeIndex);
        pair.north.region().listNodes().stream()
                .filter(node -> node.getName().equals(nodeName))
                .forEach(SimulatedNode::crash);

        pair.scheduler.runUntil(
                "most of the delta commits",
                () -> ackCount > DELTA_BYTES / BLOCK_BYTES / 3,
                Duration.ofSeconds(nodeIndex == 0 ? 8 : 5));
        checkResyncCompletes();

        assertThat(sharings.getLast().nodes()).hasSize(2).doesNotContain(nodeName);
    }

    /** The primary drops its waiting chunks after 10 s, and the late commits inflate the path's latency. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4})
    void resendsDroppedChunksAsSoonAsCommitsResume(long seed) {
        startResync(seed);
        pauseCommits(Duration.ofSeconds(30));

        assertThat(measureLongestAcknowledgementGap()).isLessThan(Duration.ofSeconds(2));
        checkResyncCompletes();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4})
    void detectsALostRelayedChunkInBoundedTimeAfterSlowCommits(long seed) {
        startResync(seed);
        pair.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof RelayedChunk && ++relayedCount == 1);
        pauseCommits(Duration.ofSeconds(9));

        assertThat(measureLongestAcknowledgementGap()).isLessThan(Duration.ofSeconds(6));
        assertThat(relayedCount).isPositive();
        checkResyncCompletes();
    }

    private void pauseCommits(Duration duration) {
        var store = pair.listFollowers(pair.north).getFirst().getProcess().store();
        store.setBacklogged(true);
        pair.scheduler.runFor(duration);
        store.setBacklogged(false);
    }

    /** Runs until the group is mirrored. */
    private Duration measureLongestAcknowledgementGap() {
        List<Long> ackMillis = new ArrayList<>(List.of(pair.scheduler.getTimeMillis()));
        pair.link.setDropFilter(message -> {
            if (message instanceof ChunkAcknowledgement) {
                ackMillis.add(pair.scheduler.getTimeMillis());
            }
            return false;
        });
        pair.awaitMirrored(pair.south, PairFixture.GROUP_NAME);
        return Duration.ofMillis(IntStream.range(1, ackMillis.size())
                .mapToLong(index -> ackMillis.get(index) - ackMillis.get(index - 1))
                .max()
                .orElseThrow());
    }

    /** Reads from a former follower, whose blocks came from shared payloads. */
    private void checkResyncCompletes() {
        pair.awaitMirrored(pair.south, PairFixture.GROUP_NAME);
        pair.cutLink();
        pair.north.region().listNodes().stream().filter(node -> !node.isAlive()).forEach(SimulatedNode::start);
        pair.north.awaitFullReplication();
        pair.findPrimary(pair.north).crash();
        pair.north.forceTakeover(PairFixture.GROUP_NAME);
        var reply = new CompletableFuture<GroupReply.Data>();
        var export = new ExportName(PairFixture.GROUP_NAME, GroupOracle.DISK_NAMES.getFirst(), null, null);
        SimulatedNode.NodeProcess process = pair.findPrimary(pair.north).getProcess();
        process.loop()
                .execute(() -> process.gateway()
                        .attachDisk(
                                export,
                                "local",
                                result -> ((AttachResult.Attached) result)
                                        .handle()
                                        .readData(0, DELTA_BYTES, reply::complete)));
        pair.scheduler.runUntil("the disk is read", reply::isDone, Site.RECOVERY_TIMEOUT);
        assertThat(reply.join().data()).isEqualTo(content);
    }
}
