package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.MirrorMessage.PlainChunkRequest;
import dev.custody.model.Extent;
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

/** Deltas that repeat a few incompressible blocks, over a link so slow that acknowledgements arrive during the transfer. */
class BlockReferenceTest {
    private static final int BLOCK_COUNT = 192;
    private static final int DISTINCT_BLOCK_COUNT = 23;
    private static final long LINK_BYTES_PER_SECOND = 30_000;

    private final byte[] content = new byte[BLOCK_COUNT * BLOCK_BYTES];
    private PairFixture pair;
    private long referenceCount;
    private long copyReferenceCount;
    private int plainRequestCount;

    @Test
    void mirrorsEqualBlocksOnce() {
        createPair(1);

        writeBlocks(pair.north);
        pair.awaitMirrored();

        assertThat(referenceCount).isGreaterThanOrEqualTo(BLOCK_COUNT - 2 * DISTINCT_BLOCK_COUNT);
        assertThat(plainRequestCount).isZero();
        checkContent(pair.south);
    }

    /** With a delay, the changes of both sides cross as peer branches; without, as a resync and a backup's copy. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void usesReferencesOnBothSidesOfSplit(int decisionDelaySeconds) {
        createPair(1);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        writeBlocks(pair.north);
        writeBlocks(pair.south);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.splitBrainRisk());
        pair.scheduler.runFor(Duration.ofSeconds(decisionDelaySeconds));

        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(referenceCount).isGreaterThan(BLOCK_COUNT);
        assertThat(copyReferenceCount > 0).isEqualTo(decisionDelaySeconds == 0);
        assertThat(plainRequestCount).isZero();
        checkContent(pair.north);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void survivesDamageOfReferencedBlock(boolean damagesSender) {
        createPair(1);
        writeBlocks(pair.north);
        awaitReferences(2 * DISTINCT_BLOCK_COUNT);

        StoredBlocks.flipBlockEverywhere(
                List.of(pair.findPrimary(damagesSender ? pair.north : pair.south)),
                Arrays.copyOf(content, BLOCK_BYTES));
        pair.awaitMirrored();

        assertThat(plainRequestCount == 0).isEqualTo(damagesSender);
        checkContent(pair.south);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resumesUnderLossAndCrashes(long seed) {
        createPair(seed);
        RandomGenerator random = pair.scheduler.getRandom();
        pair.link.setFaultProbabilities(0.02, 0.05, 0.05);

        Site site = seed % 2 == 0 ? pair.north : pair.south;
        writeBlocks(pair.north);
        awaitReferences(random.nextInt(1, 60));
        SimulatedNode primary = pair.findPrimary(site);
        primary.crash();
        pair.scheduler.runFor(Duration.ofMillis(random.nextInt(2) * 3_000L));
        long crashReferenceCount = referenceCount;
        primary.start();
        site.awaitFullReplication();
        pair.awaitMirrored();

        assertThat(referenceCount).as("references after the crash").isGreaterThan(crashReferenceCount);
        assertThat(plainRequestCount).isZero();
        checkContent(pair.south);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 10);
    }

    private void createPair(long seed) {
        pair = new PairFixture(seed, content.length);
        for (Site site : List.of(pair.north, pair.south)) {
            site.region().listNodes().forEach(node -> node.setLinkRate(LINK_BYTES_PER_SECOND));
        }
        pair.awaitMirrored();
        pair.link.setDropFilter(message -> {
            countMessage(message);
            return false;
        });
    }

    private void countMessage(Message message) {
        if (message instanceof DeltaChunk chunk) {
            long blockCount = Extent.countBlocks(chunk.payload().referencedExtents());
            referenceCount += blockCount;
            copyReferenceCount += chunk.delta().isBackupCopy() ? blockCount : 0;
        } else if (message instanceof PlainChunkRequest) {
            plainRequestCount++;
        }
    }

    private void awaitReferences(int blockCount) {
        long expectedCount = referenceCount + blockCount;
        pair.scheduler.runUntil(
                "chunks refer to earlier blocks", () -> referenceCount >= expectedCount, Site.RECOVERY_TIMEOUT);
    }

    private void writeBlocks(Site site) {
        pair.scheduler.getRandom().nextBytes(content);
        for (int blockIndex = DISTINCT_BLOCK_COUNT; blockIndex < BLOCK_COUNT; blockIndex++) {
            System.arraycopy(
                    content,
                    blockIndex % DISTINCT_BLOCK_COUNT * BLOCK_BYTES,
                    content,
                    blockIndex * BLOCK_BYTES,
                    BLOCK_BYTES);
        }
        pair.awaitWrite(pair.startWrite(site, 0, content.clone()));
    }

    private void checkContent(Site standby) {
        pair.cutLink();
        pair.runJob(standby, JobAction.TAKEOVER);
        new ModelDisk(standby, new ExportName(GROUP_NAME, GroupOracle.DISK_NAMES.getFirst(), null, null), content)
                .checkAll();
    }
}
