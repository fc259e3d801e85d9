package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event loop that waits for the file system stalls all groups of its shard, and its heartbeats. */
final class EventLoopBlockingTest {
    private static final int DISK_BYTES = 1 << 20;
    private static final int DATA_BYTES = 64 * BLOCK_BYTES;
    private static final Duration FOLD_DURATION = Duration.ofMinutes(2);

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final ModelDisk disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);

    /** The stacks of the calls that could have blocked a loop. */
    private final Set<List<String>> blockingCalls = new HashSet<>();

    @BeforeEach
    void foldData() {
        disk.writeDenseRange(BLOCK_BYTES, DATA_BYTES);
        pair.scheduler.runFor(FOLD_DURATION);
        recordBlockingCalls();
    }

    @Test
    void readsWritesAndMirrorsWithoutBlocking() {
        // The volume reports some reads as cache misses, which go to a thread in any case.
        for (int count = 0; count < 5; count++) {
            disk.checkRange(0, 2 * BLOCK_BYTES);
            disk.checkRange(2 * DATA_BYTES, BLOCK_BYTES);
        }
        disk.writeDenseRange(3 * DATA_BYTES + 1, 100);
        for (int round = 0; round < 20; round++) {
            disk.writeRandomRanges(4);
            disk.checkRandomRange();
        }
        pair.scheduler.runFor(FOLD_DURATION);
        disk.checkAll();

        assertThat(blockingCalls).allMatch(EventLoopBlockingTest::isKnownIssue);
    }

    @Test
    void comparesWithForkWithoutBlocking() {
        divergeFromStandby();

        assertThat(pair.north
                        .awaitReply(GROUP_NAME, new GroupRequest.DiffWithFork())
                        .disks()
                        .getLast()
                        .differingBytes())
                .isEqualTo(DATA_BYTES);

        assertThat(blockingCalls).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "ChangeSize reads the indexes of runs on the loop", withExceptions = AssertionError.class)
    void countsDivergenceWithoutBlocking() {
        divergeFromStandby();

        pair.north.awaitStatus(GROUP_NAME);

        assertThat(blockingCalls).isEmpty();
    }

    /** The restart empties the cache of indexes. */
    private void divergeFromStandby() {
        pair.cutLink();
        disk.writeDenseRange(DATA_BYTES / 2, DATA_BYTES);
        pair.scheduler.runFor(FOLD_DURATION);
        pair.restartRegion(pair.north, _ -> {});
        blockingCalls.clear();
        recordBlockingCalls();
    }

    private void recordBlockingCalls() {
        for (Site site : List.of(pair.north, pair.south)) {
            for (SimulatedNode node : site.region().listNodes()) {
                SimulatedEventLoop loop = node.getProcess().loop();
                node.getVolume().setAccessListener(() -> {
                    if (loop.isOnLoopThread()) {
                        recordStack();
                    }
                });
            }
        }
    }

    private void recordStack() {
        List<String> stack = StackWalker.getInstance()
                .walk(frames -> frames.takeWhile(
                                frame -> !frame.getClassName().equals(SimulatedEventLoop.class.getName()))
                        .map(frame -> frame.getFileName().replace("java", frame.getMethodName()))
                        .toList());
        if (!stack.contains("InMemoryVolume.readIfCached")) {
            blockingCalls.add(stack);
        }
    }

    private static boolean isKnownIssue(List<String> stack) {
        return stack.contains("ChangeSize.countChanges") || stack.contains("DiskGroupLog.readEntries");
    }
}
