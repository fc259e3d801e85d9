package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The parts of reports 5, 14 and 15 of docs/internals/field-reports.md that need a simulated clock or disk. */
final class FieldReportsTest {
    private static final int DISK_BYTES = 1 << 20;

    /** The nodes' heartbeats still arrive, so each group waits out its probe of the peer: the slowest case. */
    @Test
    void takesOver600GroupsWithinThreeSecondsWhilePeerDropsTheirMessages() {
        PairFixture pair = new PairFixture();
        List<String> names =
                IntStream.range(0, 600).mapToObj(index -> "group-" + index).toList();
        for (String name : names) {
            pair.north.region().placeGroup(name);
            pair.north
                    .region()
                    .callGroup(name, new GroupRequest.ApplySpec(Deployment.createSpec(name, 60_000, false), false));
        }
        pair.scheduler.runFor(Duration.ofSeconds(5));

        List<JobDefinition.Group> groups =
                names.stream().map(name -> new JobDefinition.Group(name, 1L, 0)).toList();
        var parameters = new JobParameters(JobAction.TAKEOVER, false, "all");
        var jobStore = pair.south.region().getJobStore();
        pair.link.setDropFilter(_ -> true);

        new JobSubmitter(jobStore)
                .submitJob(
                        "takeover",
                        parameters,
                        null,
                        () -> new JobDefinition("takeover", parameters, "test", 0, groups));
        pair.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(jobStore.findJob("takeover").groups()).allMatch(group -> group.getOutcome() == Outcome.DONE);
    }

    @Test
    void keepsForkAndOlderBackupThroughTenYearsOfSplit() {
        PairFixture pair = new PairFixture();
        ModelDisk north = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        north.writeRandomRanges(100);
        pair.awaitMirrored();
        pair.runJob(pair.south, JobAction.RESEED);
        String oldBackupId = pair.south.operator().getLatestResult().backupId();
        byte[] oldContent = north.copyContent();
        pair.awaitMirrored();
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        pair.writeBytes(pair.south, BLOCK_BYTES);
        north.writeRandomRanges(20);

        for (Site site : List.of(pair.north, pair.south)) {
            pair.restartRegion(site, _ -> {});
            site.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(Duration.ofDays(3_650)));
        }
        pair.scheduler.runFor(Duration.ofMinutes(10));
        long survivorEpoch = pair.south.awaitStatus(GROUP_NAME).epoch();
        var sentBlockCount = new AtomicLong();
        pair.link.setDropFilter(message -> {
            if (message instanceof DeltaChunk chunk && chunk.delta().epoch() == survivorEpoch) {
                sentBlockCount.addAndGet(chunk.payload().blocks().getDataBlockCount());
            }
            return false;
        });
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);

        assertThat(sentBlockCount).hasValue(1);
        new ModelDisk(pair.south, GROUP_NAME, oldBackupId, oldContent).checkAll();
        new ModelDisk(
                        pair.north,
                        GROUP_NAME,
                        pair.north.operator().getLatestResult().backupId(),
                        north.copyContent())
                .checkAll();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 8);
    }

    /** Each seed cuts the power of one region, or of both, at another point of mirroring the growth. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsGrownDiskThroughPowerLoss(long seed) {
        PairFixture pair = new PairFixture(seed, DISK_BYTES);
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        List<DiskSpec> disks = spec.listDisks().stream()
                .map(disk -> new DiskSpec(disk.name(), 2 * DISK_BYTES))
                .toList();
        GroupSpec grown = Deployment.replaceServers(
                spec, List.of(new ServerSpec("db", 1, null, Map.of(), Map.of(), disks)), null);
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(grown, false));
        ModelDisk disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[2 * DISK_BYTES]);
        disk.writeRandomRanges(40);
        if (seed % 2 == 0) {
            pair.awaitStatus(pair.north, status -> status.remainingBytes() > 0 || status.lagSeconds() == 0);
        }

        for (Site site : List.of(List.of(pair.north), List.of(pair.south), List.of(pair.north, pair.south))
                .get((int) (seed % 3))) {
            pair.restartRegion(site, _ -> {});
        }

        new ModelDisk(pair.north, GROUP_NAME, null, disk.copyContent()).checkAll();
        pair.awaitMirrored();
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        assertThat(pair.south.awaitDetail(GROUP_NAME).spec()).isEqualTo(grown);
        new ModelDisk(pair.south, GROUP_NAME, null, disk.copyContent()).checkAll();
    }
}
