package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.delta.TransferOptions;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.replication.PayloadEncoding;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.EncodedPayload;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** South's followers fetch a delta's chunks encoded, and decode them against their own replicas. */
class EncodedPayloadTest {
    private static final int SMALL_DISK_BYTES = 192 * BLOCK_BYTES;
    private static final int LARGE_DISK_BYTES = 16 << 20;

    private PairFixture pair;
    private byte[] content;
    private int encodedCount;
    private int referenceCount;
    private int plainCount;

    @Test
    void mirrorsFasterThanASlowFollowerReceives() {
        mirrorBase(1, LARGE_DISK_BYTES, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        long bytesPerSecond = 1_000_000;
        pair.south
                .region()
                .getNetwork()
                .setInboundQueue(
                        pair.listFollowers(pair.south).getFirst().getName(),
                        new NetworkFabric.InboundQueue(bytesPerSecond, false));
        // Until the follower has measured its slower network, its window has room for the whole delta.
        pair.scheduler.getRandom().nextBytes(content);
        writeContent();
        pair.awaitMirrored();
        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        changeBlocks();
        long startMillis = pair.scheduler.getTimeMillis();

        pair.runJob(pair.north, JobAction.RESUME_MIRROR);
        pair.awaitMirrored();

        assertThat(pair.scheduler.getTimeMillis() - startMillis)
                .isLessThan(1000L * LARGE_DISK_BYTES / bytesPerSecond / 2);
        checkEveryReplica();
    }

    @Test
    void decodesEveryChunkThatItsSourcesAllow() {
        mirrorBase(1, SMALL_DISK_BYTES, SimulatedNode::assumeSaturatedLink);

        changeBlocks();
        pair.awaitMirrored();

        assertThat(encodedCount).isGreaterThan(SMALL_DISK_BYTES / BLOCK_BYTES / 2);
        assertThat(plainCount).isZero();
        checkEveryReplica();
    }

    @Test
    void resolvesReferencesToEarlierChunks() {
        mirrorBase(1, SMALL_DISK_BYTES, SimulatedNode::assumeSaturatedLink);
        pair.scheduler.getRandom().nextBytes(content);
        System.arraycopy(content, 0, content, SMALL_DISK_BYTES / 2, SMALL_DISK_BYTES / 2);
        pair.link.setDelay(Duration.ofMillis(5), Duration.ofMillis(5));

        pair.awaitWrite(pair.startWrite(pair.north, 0, content.clone()));
        pair.awaitMirrored();

        assertThat(referenceCount).isPositive();
        checkEveryReplica();
    }

    @Test
    void fetchesTheBlocksIfItsOwnBaseIsDamaged() {
        mirrorBase(1, SMALL_DISK_BYTES, SimulatedNode::assumeSaturatedLink);
        damageFirstBlock(pair.listFollowers(pair.south));

        changeBlocks();
        pair.awaitMirrored();

        assertThat(plainCount).isBetween(1, 2);
        checkEveryReplica();
    }

    @Test
    void fetchesTheBlocksIfTheEncodingNamesAnotherLayer() {
        mirrorBase(1, SMALL_DISK_BYTES, SimulatedNode::assumeSaturatedLink);
        pair.south.region().getNetwork().setMessageTransform(message -> {
            if (!(message instanceof EncodedPayload(var request, int stripeIndex, PayloadEncoding encoding))) {
                return message;
            }
            long layerId = encodedCount % 2 == 0 ? Long.MAX_VALUE : encoding.stagingLayerId();
            return new EncodedPayload(
                    request,
                    stripeIndex,
                    new PayloadEncoding(encoding.bytes(), layerId, encoding.baseExtents(), layerId, List.of()));
        });

        changeBlocks();
        pair.awaitMirrored();

        assertThat(plainCount).isPositive();
        checkEveryReplica();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void completesUnderDamageLossAndCrashes(long seed) {
        mirrorBase(seed, SMALL_DISK_BYTES, SimulatedNode::assumeSaturatedLink);
        RandomGenerator random = pair.scheduler.getRandom();
        damageFirstBlock(List.of(pair.south.region().chooseNode()));

        for (int deltaIndex = 0; deltaIndex < 3; deltaIndex++) {
            changeBlocks();
            int crashCount = encodedCount + random.nextInt(1, 40);
            pair.scheduler.runUntil("chunks are decoded", () -> encodedCount >= crashCount, Site.RECOVERY_TIMEOUT);
            pair.south.region().getNetwork().setFaultProbabilities(0.01, 0.05, 0.05);
            SimulatedNode node =
                    (deltaIndex == 1 ? pair.north : pair.south).region().chooseNode();
            node.crash();
            node.start();
            pair.awaitMirrored();
            pair.south.region().getNetwork().setFaultProbabilities(0, 0, 0);
            pair.north.awaitFullReplication();
            pair.south.awaitFullReplication();
            // A lost payload makes its follower use a fallback for 30 s.
            pair.scheduler.runFor(Duration.ofSeconds(35));
        }

        checkEveryReplica();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 8);
    }

    private void mirrorBase(long seed, int diskBytes, Consumer<SimulatedNode> configureNode) {
        pair = new PairFixture(seed, diskBytes);
        pair.restartRegion(pair.north, configureNode);
        pair.restartRegion(pair.south, configureNode);
        content = new byte[diskBytes];
        pair.scheduler.getRandom().nextBytes(content);
        writeContent();
        pair.awaitMirrored();
        pair.south.region().getNetwork().setDropFilter(message -> {
            if (message instanceof EncodedPayload payload) {
                encodedCount++;
                referenceCount += payload.encoding().referencedExtents().size();
            } else if (message instanceof BulkPayload) {
                plainCount++;
            }
            return false;
        });
    }

    private void damageFirstBlock(List<SimulatedNode> nodes) {
        pair.scheduler.runFor(Duration.ofSeconds(10));
        StoredBlocks.flipBlockOutsideLog(nodes, Arrays.copyOf(content, BLOCK_BYTES));
    }

    private void changeBlocks() {
        for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
            content[offset + pair.scheduler.getRandom().nextInt(BLOCK_BYTES)]++;
        }
        writeContent();
    }

    private void writeContent() {
        for (int offset = 0; offset < content.length; offset += SMALL_DISK_BYTES) {
            int endOffset = Math.min(content.length, offset + SMALL_DISK_BYTES);
            pair.awaitWrite(pair.startWrite(pair.north, offset, Arrays.copyOfRange(content, offset, endOffset)));
        }
    }

    private void checkEveryReplica() {
        UUID snapshotId = pair.south
                .awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null))
                .snapshotId();
        byte[] expectedDigest = readDigest(pair.north, snapshotId, null);
        for (String nodeName : pair.south.region().listNodeNames()) {
            assertThat(readDigest(pair.south, snapshotId, nodeName))
                    .as("digest on node=%s", nodeName)
                    .isEqualTo(expectedDigest);
        }
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        new ModelDisk(pair.south, new ExportName(GROUP_NAME, GroupOracle.DISK_NAMES.getFirst(), null, null), content)
                .checkAll();
    }

    private byte[] readDigest(Site site, UUID snapshotId, String nodeName) {
        GroupReply.Digest digest = site.awaitReply(
                GROUP_NAME,
                new GroupRequest.DigestRange(
                        snapshotId, GroupOracle.DISK_NAMES.getFirst(), 0, content.length, nodeName));
        assertThat(digest.error()).isNull();
        return digest.sha256();
    }
}
