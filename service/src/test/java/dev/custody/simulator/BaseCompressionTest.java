package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.MirrorMessage.PlainChunkRequest;
import dev.custody.model.JobAction;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deltas of incompressible blocks that differ from their base in a few bytes. */
class BaseCompressionTest {
    /** Enough for checkpoints to move the first blocks from the log to a run. */
    private static final int DISK_BYTES = 192 * BLOCK_BYTES;

    private final byte[] content = new byte[DISK_BYTES];
    private PairFixture pair;
    private long payloadBytes;
    private int baseChunkCount;
    private int plainRequestCount;

    @Test
    void mirrorsOnlyTheDifferences() {
        mirrorBase(1);

        changeBlocks(pair.north);
        pair.awaitMirrored();

        checkCompressedTransfer(pair.south);
    }

    /** With a delay, the changes of both sides cross as peer branches; without, as a resync and a backup's copy. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void compressesBothSidesOfSplitAgainstFork(int decisionDelaySeconds) {
        mirrorBase(1);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        changeBlocks(pair.north);
        changeBlocks(pair.south);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.splitBrainRisk());
        pair.scheduler.runFor(Duration.ofSeconds(decisionDelaySeconds));

        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        // Chunks have two blocks, and cross in both directions.
        assertThat(baseChunkCount).isGreaterThanOrEqualTo(DISK_BYTES / BLOCK_BYTES);
        checkCompressedTransfer(pair.north);
    }

    @Test
    void resendsPlainChunksIfStandbysBaseIsLost() {
        mirrorBase(1);
        damageFirstBlock(pair.south.region().listNodes());

        changeBlocks(pair.north);
        pair.awaitMirrored();

        assertThat(plainRequestCount).isPositive();
        checkContent(pair.south);
    }

    @Test
    void sendsPlainChunkIfSendersBaseIsLost() {
        mirrorBase(1);
        damageFirstBlock(pair.north.region().listNodes());

        changeBlocks(pair.north);
        pair.awaitMirrored();

        checkCompressedTransfer(pair.south);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void completesUnderDamageLossAndCrashes(long seed) {
        mirrorBase(seed);
        RandomGenerator random = pair.scheduler.getRandom();
        damageFirstBlock(List.of(pair.findPrimary(pair.south)));
        pair.link.setFaultProbabilities(0.02, 0.05, 0.05);

        for (int deltaIndex = 0; deltaIndex < 3; deltaIndex++) {
            changeBlocks(pair.north);
            int crashChunkCount = baseChunkCount + random.nextInt(1, 40);
            pair.scheduler.runUntil(
                    "chunks refer to the base", () -> baseChunkCount >= crashChunkCount, Site.RECOVERY_TIMEOUT);
            Site site = random.nextBoolean() ? pair.north : pair.south;
            SimulatedNode primary = pair.findPrimary(site);
            primary.crash();
            primary.start();
            site.awaitFullReplication();
            pair.awaitMirrored();
        }

        checkContent(pair.south);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 10);
    }

    private void mirrorBase(long seed) {
        pair = new PairFixture(seed, DISK_BYTES);
        pair.restartRegion(pair.north, SimulatedNode::assumeSaturatedLink);
        pair.restartRegion(pair.south, SimulatedNode::assumeSaturatedLink);
        pair.scheduler.getRandom().nextBytes(content);
        pair.awaitWrite(pair.startWrite(pair.north, 0, content.clone()));
        pair.awaitMirrored();
        pair.link.setDropFilter(message -> {
            countMessage(message);
            return false;
        });
    }

    private void countMessage(Message message) {
        if (message instanceof DeltaChunk chunk) {
            payloadBytes += chunk.payload().getByteCount();
            baseChunkCount += chunk.payload().baseExtents().isEmpty() ? 0 : 1;
        } else if (message instanceof PlainChunkRequest) {
            plainRequestCount++;
        }
    }

    private void damageFirstBlock(List<SimulatedNode> nodes) {
        pair.scheduler.runFor(Duration.ofSeconds(10));
        StoredBlocks.flipBlockOutsideLog(nodes, Arrays.copyOf(content, BLOCK_BYTES));
    }

    private void changeBlocks(Site site) {
        for (int offset = 0; offset < DISK_BYTES; offset += BLOCK_BYTES) {
            content[offset + pair.scheduler.getRandom().nextInt(BLOCK_BYTES)]++;
        }
        pair.awaitWrite(pair.startWrite(site, 0, content.clone()));
    }

    private void checkCompressedTransfer(Site standby) {
        assertThat(payloadBytes).isBetween(1L, DISK_BYTES / 10L);
        assertThat(plainRequestCount).isZero();
        checkContent(standby);
    }

    private void checkContent(Site standby) {
        pair.cutLink();
        pair.runJob(standby, JobAction.TAKEOVER);
        new ModelDisk(standby, new ExportName(GROUP_NAME, GroupOracle.DISK_NAMES.getFirst(), null, null), content)
                .checkAll();
    }
}
