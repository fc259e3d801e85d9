package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.BufferLedger;
import dev.custody.simulation.NetworkFabric;
import dev.custody.storage.StorageOptions;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network has a constant delay, so the writes of one burst reach the primary in one loop turn. */
final class CombinedWritesTest {
    private static final int DISK_BYTES = 4 << 20;
    private static final long SESSION_ID = 8;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final NetworkFabric network = pair.north.region().getNetwork();
    private final SimulatedNode gateway = pair.listFollowers(pair.north).getFirst();
    private final GroupReply.Attached disk =
            pair.north.awaitReply(GROUP_NAME, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, null));
    private final byte[] expectedData = new byte[DISK_BYTES];
    private final List<CompletableFuture<GroupReply.Written>> replies = new ArrayList<>();
    private final Map<Long, Integer> dataBytesByEntryIndex = new TreeMap<>();
    private final Set<Integer> stripeIndexes = new HashSet<>();

    CombinedWritesTest() {
        pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.OpenWriter(disk.attachment(), 7, SESSION_ID, disk.writerSessionId()));
        network.setDelay(Duration.ofMillis(1), Duration.ofMillis(1));
        network.setDropFilter(this::recordEntries);
    }

    @Test
    void logsScatteredWritesAsOneEntry() {
        for (int blockIndex : List.of(9, 2, 3, 700, 0, 8)) {
            sendWrite(blockIndex * BLOCK_BYTES, BLOCK_BYTES);
        }

        awaitAndVerifyWrites();
        assertThat(dataBytesByEntryIndex).hasSize(1);
        assertThat(stripeIndexes).containsExactly(0);
    }

    @Test
    void startsANewEntryAtAnOverlap() {
        sendWrite(0, 2 * BLOCK_BYTES);
        sendWrite(5 * BLOCK_BYTES, BLOCK_BYTES);
        sendWrite(BLOCK_BYTES, 2 * BLOCK_BYTES);
        sendWrite(5 * BLOCK_BYTES, BLOCK_BYTES);

        awaitAndVerifyWrites();
        assertThat(dataBytesByEntryIndex).hasSize(2);
    }

    @Test
    void refusesAnInvalidWriteWithoutThoseBeforeIt() {
        sendWrite(0, BLOCK_BYTES);
        sendWrite(2 * BLOCK_BYTES, BLOCK_BYTES);
        var refused = sendRequest(3, DISK_BYTES, new byte[BLOCK_BYTES]);
        var _ = sendRequest(4, 0, new byte[BLOCK_BYTES]);

        awaitAndVerifyWrites();
        assertThat(refused.join().error()).isEqualTo(DiskError.OUT_OF_RANGE);
    }

    @Test
    void appliesNoWriteAgainWhenPartOfAnEntryIsResentToTheNextPrimary() {
        network.setDropFilter(
                message -> message instanceof GroupMessage.Response response && response.callId() % 2 == 0);
        for (int index = 0; index < 8; index++) {
            sendWrite(index * BLOCK_BYTES, BLOCK_BYTES);
        }
        pair.scheduler.runFor(Duration.ofMillis(50));
        assertThat(replies).filteredOn(CompletableFuture::isDone).hasSize(4);
        pair.findPrimary(pair.north).crash();
        network.setDropFilter(this::recordEntries);
        for (int index = 8; index < 12; index++) {
            sendWrite(index * BLOCK_BYTES, BLOCK_BYTES);
        }

        awaitAndVerifyWrites();
        assertThat(dataBytesByEntryIndex).hasSize(1);
    }

    @Test
    void sendsLargeWritesOffTheFirstStripe() {
        sendWrite(0, 1 << 20);

        awaitAndVerifyWrites();
        assertThat(stripeIndexes).containsExactly(1);
    }

    @Test
    void storesTheZeroBlocksOfALargeWriteAsARange() {
        sendWrite(0, 1 << 20);
        Arrays.fill(expectedData, BLOCK_BYTES, 1 << 20, (byte) 0);
        replies.add(sendRequest(2, 0, Arrays.copyOf(expectedData, 1 << 20)));

        awaitAndVerifyWrites();
        assertThat(dataBytesByEntryIndex.values()).containsExactly(1 << 20, BLOCK_BYTES);
    }

    @Test
    void recyclesEveryBufferWithoutFaults() {
        // An entry that is evicted from a small cache leaves its buffer to the garbage collector.
        pair.restartRegion(pair.north, node -> node.setStorageOptions(StorageOptions.DEFAULT));
        pair.north.awaitFullReplication();
        pair.cutLink();
        BufferLedger buffers = pair.scheduler.getBuffers();
        long initialOpenCount = buffers.countOpenBuffers();

        LongStream.range(1, 4).forEach(this::sendRandomBursts);

        awaitAndVerifyWrites();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(buffers.countAllocatedBuffers()).isGreaterThan(30);
        assertThat(buffers.countOpenBuffers()).isEqualTo(initialOpenCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void keepsTheOrderOfMixedWritesUnderMessageFaultsAndAFailover(long seed) {
        network.setFaultProbabilities(0.01, 0.05, 0.02);
        sendRandomBursts(seed);
        pair.findPrimary(pair.north).crash();
        sendRandomBursts(-seed);

        awaitAndVerifyWrites();
    }

    /** The writes often overlap, and an unaligned one reads the blocks of uncommitted entries. */
    private void sendRandomBursts(long seed) {
        var random = new SplittableRandom(seed);
        for (int index = 0; index < 100; index++) {
            int alignment = random.nextInt(8) == 0 ? 512 : BLOCK_BYTES;
            int maxLength = random.nextInt(50) == 0 ? 3 << 19 : random.nextInt(10) == 0 ? 256 << 10 : 16 << 10;
            sendWrite(
                    random.nextInt((512 << 10) / alignment) * alignment,
                    (1 + random.nextInt(maxLength / alignment)) * alignment);
            if (random.nextInt(10) == 0) {
                pair.scheduler.runFor(Duration.ofMillis(random.nextInt(20)));
            }
        }
    }

    private void sendWrite(int offset, int length) {
        byte[] data = new byte[length];
        pair.scheduler.getRandom().nextBytes(data);
        System.arraycopy(data, 0, expectedData, offset, length);
        replies.add(sendRequest(replies.size() + 1, offset, data));
    }

    private CompletableFuture<GroupReply.Written> sendRequest(long sequence, int offset, byte[] data) {
        var write = new GroupRequest.Write(disk.attachment(), SESSION_ID, sequence, offset, data.length, data);
        return gateway.getProcess().client().call(Names.deriveGroupId(GROUP_NAME), write, Duration.ofMinutes(10));
    }

    private void awaitAndVerifyWrites() {
        pair.scheduler.runUntil(
                "the writes are answered",
                () -> replies.stream().allMatch(CompletableFuture::isDone),
                Duration.ofMinutes(10));
        assertThat(replies).allMatch(reply -> reply.join().error() == null);
        var read = new GroupRequest.Read(disk.attachment(), 0, DISK_BYTES);
        assertThat(Arrays.mismatch(pair.north.awaitReply(GROUP_NAME, read).data(), expectedData))
                .isEqualTo(-1);
    }

    /** Drops nothing. */
    private boolean recordEntries(Message message) {
        if (message instanceof ReplicationBatch batch) {
            for (Message content : batch.messages()) {
                if (content instanceof AppendEntries append) {
                    append.entries().stream()
                            .filter(entry -> entry.blocks() != null)
                            .forEach(entry -> {
                                dataBytesByEntryIndex.put(
                                        entry.index(), entry.blocks().getDataByteCount());
                                stripeIndexes.add(batch.stripeIndex());
                            });
                }
            }
        }
        return false;
    }
}
