package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class FailoverTest {
    private static final int DISK_BYTES = 1 << 20;

    enum Fault {
        SOURCE_PRIMARY,
        TARGET_PRIMARY,
        SOURCE_REGION,
        TARGET_REGION,
        LINK
    }

    static Stream<Arguments> listFaults() {
        return Stream.of(Fault.values())
                .flatMap(fault -> IntStream.range(0, 16).mapToObj(seed -> Arguments.of(fault, seed)));
    }

    /** The delays cover a failover from before its dispatch until after its end. */
    @ParameterizedTest
    @MethodSource("listFaults")
    void losesNoWriteWhateverFailsMeanwhile(Fault fault, int seed) {
        PairFixture pair = new PairFixture(seed, DISK_BYTES);
        byte[] image = writeAndReadImage(pair, pair.north);
        submitFailover(pair.north);
        pair.scheduler.runFor(Duration.ofMillis(25L * seed));

        injectFault(pair, fault);
        pair.north.awaitJobs();
        if (pair.north.operator().getLatestResult().outcome() != Outcome.DONE) {
            assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
            pair.awaitMirrored();
            pair.runJob(pair.north, JobAction.FAILOVER);
        }

        checkHandover(pair, pair.north, pair.south, image);
    }

    @Test
    void failsBackAndRecordsEachStep() {
        PairFixture pair = new PairFixture();
        pair.runJob(pair.north, JobAction.FAILOVER);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        byte[] image = writeAndReadImage(pair, pair.south);

        pair.runJob(pair.south, JobAction.FAILOVER);

        checkHandover(pair, pair.south, pair.north, image);
        assertThat(pair.north.awaitDetail(GROUP_NAME).history())
                .extracting(event -> event.action() + " " + event.epoch() + " " + event.requestId())
                .containsExactly("create 1 apply", "failover 1 north-0", "takeover 3 south-0");
    }

    @Test
    void refusesAGroupThatIsUnreachablePausedOrSplit() {
        PairFixture pair = new PairFixture();
        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        checkRefusal(pair, RefusalReason.NOT_PROTECTED);
        pair.runJob(pair.north, JobAction.RESUME_MIRROR);

        pair.cutLink();
        checkRefusal(pair, RefusalReason.PEER_UNREACHABLE);

        pair.south.forceTakeover(GROUP_NAME);
        pair.link.healPartitions();
        checkRefusal(pair, RefusalReason.SPLIT_BRAIN_RISK);
    }

    @Test
    void refusesAGroupThatIsWithinItsObjectiveButFarBehind() {
        PairFixture pair = new PairFixture();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(35));

        checkRefusal(pair, RefusalReason.NOT_PROTECTED);
        assertThat(pair.north.operator().getLatestResult().message()).contains("above the limit of 30 s");
    }

    @Test
    void waitsForTheFinalSnapshotAndLetsTheSourceTakeCustodyBack() {
        PairFixture pair = new PairFixture();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        byte[] image = writeAndReadImage(pair, pair.north);
        submitFailover(pair.north);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.RELEASED);
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);

        pair.cutLink();
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.link.setDropFilter(_ -> false);
        pair.link.healPartitions();
        pair.awaitMirrored();

        assertThat(pair.north.operator().getResult(0).outcome()).isEqualTo(Outcome.FAILED);
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
        assertThat(readImage(pair.north)).isEqualTo(image);
    }

    @Test
    void doesNotTakeOverAfterAPlainRelease() {
        PairFixture pair = new PairFixture();
        pair.runJob(pair.north, JobAction.RELEASE);
        pair.scheduler.runFor(Duration.ofSeconds(40));

        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
    }

    private static void injectFault(PairFixture pair, Fault fault) {
        List<SimulatedNode> crashedNodes = switch (fault) {
            case SOURCE_PRIMARY -> List.of(pair.findPrimary(pair.north));
            case TARGET_PRIMARY -> List.of(pair.findPrimary(pair.south));
            case SOURCE_REGION -> pair.north.region().listNodes();
            case TARGET_REGION -> pair.south.region().listNodes();
            case LINK -> List.of();
        };
        crashedNodes.forEach(SimulatedNode::crash);
        if (fault == Fault.LINK) {
            pair.cutLink();
        }
        pair.scheduler.runFor(Duration.ofSeconds(15));
        pair.link.healPartitions();
        crashedNodes.forEach(SimulatedNode::start);
    }

    private static void submitFailover(Site source) {
        source.operator().submitJob(JobAction.FAILOVER, false, source.awaitStatus(GROUP_NAME));
    }

    private static void checkHandover(PairFixture pair, Site source, Site target, byte[] expectedImage) {
        CommandResult result = source.operator().getLatestResult();
        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        assertThat(result.downtimeMillis()).isPositive();
        Status targetStatus = target.awaitStatus(GROUP_NAME);
        assertThat(targetStatus.state()).isEqualTo(CustodyState.ACTIVE);
        assertThat(targetStatus.splitBrainRisk()).isFalse();
        assertThat(readImage(target)).isEqualTo(expectedImage);
        pair.awaitMirrored(target, GROUP_NAME);
        assertThat(source.awaitStatus(GROUP_NAME).backupCount()).isZero();
    }

    private static void checkRefusal(PairFixture pair, RefusalReason expectedReason) {
        pair.runJob(pair.north, JobAction.FAILOVER);
        assertThat(pair.north.operator().getLatestResult().reason()).isEqualTo(expectedReason);
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    private static byte[] writeAndReadImage(PairFixture pair, Site site) {
        pair.writeBytes(site, 20_000);
        return readImage(site);
    }

    private static byte[] readImage(Site site) {
        return site.readImage(GROUP_NAME, null);
    }
}
