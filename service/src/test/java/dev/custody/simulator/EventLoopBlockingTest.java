package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

        assertThat(blockingCalls).isEmpty();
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
    void countsDivergenceWithoutBlocking() {
        divergeFromStandby();

        assertThat(pair.north.awaitStatus(GROUP_NAME).divergedBytes()).isEqualTo(DATA_BYTES);

        assertThat(blockingCalls).isEmpty();
    }

    @Test
    void repairsBlockWithoutBlocking() {
        byte[] block = new byte[BLOCK_BYTES];
        pair.scheduler.getRandom().nextBytes(block);
        pair.awaitWrite(pair.startWrite(pair.north, 0, block));
        pair.scheduler.runFor(FOLD_DURATION);
        StoredBlocks.flipBlockOutsideLog(List.of(pair.findPrimary(pair.north)), block);

        GroupReply.Attached attached = pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getFirst(), null, null));
        var read = new GroupRequest.Read(attached.attachment(), 0, BLOCK_BYTES);
        pair.north.awaitReply(GROUP_NAME, read);
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(pair.north.awaitReply(GROUP_NAME, read).data()).isEqualTo(block);
        assertThat(blockingCalls).isEmpty();
    }

    /** The later write to the same address is in a run whose index nothing has read. */
    @Test
    void looksUpLostBlockWithoutBlocking() {
        byte[] block = new byte[BLOCK_BYTES];
        pair.scheduler.getRandom().nextBytes(block);
        pair.cutLink();
        pair.awaitWrite(pair.startWrite(pair.north, 0, block));
        pair.scheduler.runFor(FOLD_DURATION);
        StoredBlocks.flipBlock(pair.north.region().listNodes(), block);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SOURCE_DAMAGED);
        pair.cutLink();
        pair.awaitWrite(pair.startWrite(pair.north, 0, block));
        pair.scheduler.runFor(FOLD_DURATION);

        pair.link.healPartitions();
        pair.scheduler.runFor(FOLD_DURATION);
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.PROTECTED);

        assertThat(blockingCalls).isEmpty();
    }

    /** The follower replays its own log, and the primary reads both archived and recent entries for it. */
    @Test
    void catchesUpWithoutBlocking() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        SimulatedNode follower = pair.north.region().listNodes().stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        pair.writeBytes(pair.north, BLOCK_BYTES);
        follower.crash();
        for (int count = 0; count < 2; count++) {
            pair.scheduler.runFor(Duration.ofSeconds(10));
            pair.writeBytes(pair.north, BLOCK_BYTES);
        }

        follower.start();
        recordBlockingCalls();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        UUID groupId = Names.deriveGroupId(GROUP_NAME);
        assertThat(follower.getProcess().store().openGroup(groupId).getAppliedIndex())
                .isEqualTo(primary.getProcess().store().openGroup(groupId).getAppliedIndex());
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
}
