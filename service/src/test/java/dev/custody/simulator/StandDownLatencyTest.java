package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.TransferOptions;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All split groups stand down at once, while their branches saturate the network of one losing node. */
final class StandDownLatencyTest {
    private static final int TOTAL_BYTES = 48 << 20;
    private static final long SLOW_BYTES_PER_SECOND = 5_000_000;

    /** Branches of 2 MiB are stored in the log, and those of 8 MiB in bulk files. Their rest needs about 5 s. */
    @ParameterizedTest
    @CsvSource({"24, false", "6, false", "24, true", "6, true"})
    void standsDownWithoutWaitingForBranches(int groupCount, boolean isFifo) {
        assertThat(measureStandDownMillis(groupCount, isFifo)).isLessThan(750);
    }

    private static long measureStandDownMillis(int groupCount, boolean isFifo) {
        int diskBytes = TOTAL_BYTES / groupCount;
        var pair = new PairFixture(1, diskBytes, false);
        pair.restartRegion(pair.north, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        pair.restartRegion(pair.south, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        List<String> groupNames = IntStream.range(0, groupCount)
                .mapToObj(index -> "group-" + index)
                .toList();
        groupNames.forEach(groupName -> SlowNodeResyncTest.createGroup(pair, groupName, true));
        pair.cutLink();
        for (String groupName : groupNames) {
            pair.south.forceTakeover(groupName);
            new ModelDisk(pair.south, groupName, null, new byte[diskBytes]).writeDenseRange(0, diskBytes);
        }
        List<Status> statuses = groupNames.stream().map(pair.north::awaitStatus).toList();
        var queue = new NetworkFabric.InboundQueue(SLOW_BYTES_PER_SECOND, isFifo);
        String slowNode = pair.north.region().listNodeNames().getLast();
        pair.link.setInboundQueue(slowNode, queue);
        pair.north.region().getNetwork().setInboundQueue(slowNode, queue);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(5));

        long startMillis = pair.scheduler.getTimeMillis();
        statuses.forEach(status -> pair.north.operator().submitJob(JobAction.RESYNC, false, status));
        pair.scheduler.runUntil("the stand-downs end", pair.north.operator()::isIdle, Duration.ofMinutes(1));

        assertThat(IntStream.range(0, groupCount)
                        .mapToObj(
                                index -> pair.north.operator().getResult(index).outcome()))
                .containsOnly(Outcome.DONE);
        return pair.scheduler.getTimeMillis() - startMillis;
    }
}
