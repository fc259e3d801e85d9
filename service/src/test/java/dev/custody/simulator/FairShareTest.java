package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.replication.ReplicationMessage;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups with the same gateway and the same primary share its network and its memory. */
final class FairShareTest {
    private static final int MIB = 1 << 20;

    private final PairFixture pair = new PairFixture(1, Blocks.MAX_REQUEST_BYTES);
    private final SimulatedNode primary = pair.findPrimary(pair.north);
    private final SimulatedNode gateway = pair.listFollowers(pair.north).getFirst();
    private final NetworkFabric network = pair.north.region().getNetwork();

    /** Zeroes take credit and memory like any data, but almost no space in the simulated volumes. */
    private final byte[] largestData = new byte[Blocks.MAX_REQUEST_BYTES];

    private int groupCount;

    private final class Writer {
        final String groupName;
        final UUID groupId;
        final Attachment attachment;
        SimulatedNode readGateway = gateway;
        long sequence;
        long completedBytes;
        long maxLatencyMillis;

        Writer() {
            groupName = createGroupOnPrimary();
            groupId = Names.deriveGroupId(groupName);
            GroupReply.Attached disk = pair.north.awaitReply(
                    groupName, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, null));
            attachment = disk.attachment();
            pair.north.awaitReply(groupName, new GroupRequest.OpenWriter(attachment, 1, 1, disk.writerSessionId()));
        }

        CompletableFuture<GroupReply.Written> writeData(long offset, byte[] data) {
            return callGroup(new GroupRequest.Write(attachment, 1, ++sequence, offset, data.length, data));
        }

        void repeatRequest(boolean isWrite, int byteCount, int queueDepth) {
            byte[] data = new byte[byteCount];
            Arrays.fill(data, (byte) 1);
            IntStream.range(0, queueDepth).forEach(_ -> repeatRequest(isWrite, data));
        }

        private void repeatRequest(boolean isWrite, byte[] data) {
            long startMillis = pair.scheduler.getTimeMillis();
            CompletableFuture<? extends GroupReply> future =
                    isWrite ? writeData(0, data) : callGroup(new GroupRequest.Read(attachment, 0, data.length));
            var _ = future.thenAccept(reply -> {
                completedBytes += reply.error() == null ? data.length : 0;
                maxLatencyMillis = Math.max(maxLatencyMillis, pair.scheduler.getTimeMillis() - startMillis);
                repeatRequest(isWrite, data);
            });
        }

        private <R extends GroupReply> CompletableFuture<R> callGroup(GroupRequest<R> request) {
            return (request instanceof GroupRequest.Read ? readGateway : gateway)
                    .getProcess()
                    .client()
                    .call(groupId, request, Site.RECOVERY_TIMEOUT);
        }
    }

    /** In a FIFO queue, the light group would wait for over 1 s, and the deep queue would get four times the other's rate. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharesASlowNetworkEquallyAndServesALightGroupAtOnce(boolean isWrite) {
        var deep = new Writer();
        var shallow = new Writer();
        var light = new Writer();
        for (String nodeName : pair.north.region().listNodeNames()) {
            network.setInboundQueue(nodeName, new NetworkFabric.InboundQueue(16 * MIB, false));
        }

        deep.repeatRequest(isWrite, MIB / 2, 32);
        shallow.repeatRequest(isWrite, MIB / 4, 16);
        light.repeatRequest(isWrite, Blocks.BLOCK_BYTES, 1);
        pair.scheduler.runFor(Duration.ofSeconds(4));

        assertThat(shallow.completedBytes).isGreaterThan(24 * MIB).isCloseTo(deep.completedBytes, withinPercentage(15));
        assertThat(light.completedBytes).isGreaterThan(40 * Blocks.BLOCK_BYTES);
        assertThat(light.maxLatencyMillis).isLessThan(100);
    }

    @Test
    void servesTheLargestWriteBesideManyStalledGroupsAndThenCompletesTheirs() {
        List<Writer> stalledWriters = Stream.generate(Writer::new).limit(12).toList();
        var healthy = new Writer();
        stallGroups(stalledWriters);
        largestData[0] = 5;
        List<CompletableFuture<GroupReply.Written>> stalledWrites = new ArrayList<>();
        stalledWriters.forEach(writer -> stalledWrites.add(writer.writeData(0, largestData)));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        var healthyWrite = healthy.writeData(0, largestData);
        pair.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(healthyWrite).as("the stalled groups hold all memory").isNotDone();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(healthyWrite).isCompletedWithValue(new GroupReply.Written(null));
        assertThat(stalledWrites).noneMatch(CompletableFuture::isDone);

        // This write must keep the rest of its block, which is now only in the log.
        Writer evicted = stalledWriters.getFirst();
        stalledWrites.add(evicted.writeData(1, new byte[] {6}));
        pair.scheduler.runFor(Duration.ofMillis(100));
        stallGroups(List.of());
        pair.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(stalledWrites)
                .allMatch(write -> write.isDone() && write.join().error() == null);
        assertThat(pair.north
                        .awaitReply(evicted.groupName, new GroupRequest.Read(evicted.attachment, 0, 3))
                        .data())
                .containsExactly(5, 6, 0);
    }

    @ParameterizedTest
    @CsvSource({"200, , 4096, 819200", ", 2000000, 524288, 2000000", "200, 1000000, 16384, 1000000"})
    void holdsTheLimitsForAReaderAndAWriterOnTwoGateways(
            Long iops, Long bandwidthBytes, int requestBytes, long expectedBytesPerSecond) {
        var writer = new Writer();
        var spec = new GroupSpec(
                writer.groupName,
                5,
                60_000,
                GroupSpec.RpoPolicy.REPORT,
                Map.of(),
                pair.north.awaitDetail(writer.groupName).spec().servers(),
                null,
                true,
                new GroupSpec.Limits(iops, bandwidthBytes),
                List.of(),
                List.of(),
                GroupSpec.OnIsolation.CONTINUE);
        pair.north.awaitReply(writer.groupName, new GroupRequest.ApplySpec(spec, false));
        writer.readGateway = primary;

        writer.repeatRequest(true, requestBytes, 8);
        writer.repeatRequest(false, requestBytes, 8);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(writer.completedBytes).isCloseTo(10 * expectedBytesPerSecond, withinPercentage(5));
        assertThat(pair.north.awaitStatus(writer.groupName).rates().bytesPerSecond())
                .isCloseTo(expectedBytesPerSecond, withinPercentage(15));
        assertThat((writer.sequence - 8) * requestBytes)
                .as("written bytes")
                .isCloseTo(writer.completedBytes / 2, withinPercentage(25));
    }

    @ParameterizedTest
    @CsvSource({"1, 256, 1, 32", "12, 1, 32, 16"})
    void servesAWriteBesideStalledGroupsBeforeTheirMemoryIsReclaimed(
            int stalledGroupCount, int queueDepth, int stalledWriteMib, int healthyWriteMib) {
        List<Writer> stalledWriters =
                Stream.generate(Writer::new).limit(stalledGroupCount).toList();
        var healthy = new Writer();
        stallGroups(stalledWriters);
        byte[] stalledData = new byte[stalledWriteMib * MIB];
        for (Writer writer : stalledWriters) {
            for (int index = 0; index < queueDepth; index++) {
                var _ = writer.writeData(0, stalledData);
            }
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));

        var healthyWrite = healthy.writeData(0, new byte[healthyWriteMib * MIB]);
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(healthyWrite).isCompletedWithValue(new GroupReply.Written(null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesBackTheGrantsOfACrashedOrPausedGateway(boolean isPaused) {
        List<Writer> writers = Stream.generate(Writer::new).limit(7).toList();
        network.setDropFilter(GroupMessage.WriteGrant.class::isInstance);
        for (Writer writer : writers) {
            var _ = writer.writeData(0, largestData);
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));
        if (isPaused) {
            gateway.getProcess().loop().pause();
        } else {
            gateway.crash();
        }
        network.setDropFilter(_ -> false);

        Writer writer = writers.getFirst();
        var write = primary.getProcess()
                .client()
                .call(
                        writer.groupId,
                        new GroupRequest.Write(writer.attachment, 1, 1, 0, largestData.length, largestData),
                        Site.RECOVERY_TIMEOUT);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(write).isCompletedWithValue(new GroupReply.Written(null));
    }

    @Test
    void appliesLargeAndSmallWritesInOrderOnALossyNetwork() {
        var writer = new Writer();
        network.setFaultProbabilities(0.03, 0.05, 0.05);
        byte[] expectedData = new byte[MIB];
        List<CompletableFuture<GroupReply.Written>> writes = new ArrayList<>();
        var random = pair.scheduler.getRandom();
        for (int index = 0; index < 200; index++) {
            byte[] data = new byte[1 + random.nextInt(random.nextBoolean() ? MIB / 2 : Blocks.BLOCK_BYTES)];
            random.nextBytes(data);
            int offset = random.nextInt(MIB / 2);
            System.arraycopy(data, 0, expectedData, offset, data.length);
            writes.add(writer.writeData(offset, data));
            pair.scheduler.runFor(Duration.ofMillis(random.nextInt(100)));
        }

        pair.scheduler.runUntil(
                "all writes are answered",
                () -> writes.stream().allMatch(CompletableFuture::isDone),
                Site.RECOVERY_TIMEOUT);

        assertThat(writes).allMatch(write -> write.join().error() == null);
        assertThat(pair.north
                        .awaitReply(writer.groupName, new GroupRequest.Read(writer.attachment, 0, MIB))
                        .data())
                .isEqualTo(expectedData);
    }

    private void stallGroups(List<Writer> writers) {
        network.setDropFilter(message -> message instanceof ReplicationMessage
                && writers.stream()
                        .anyMatch(writer ->
                                writer.groupId.equals(message.getFlow().groupId())));
    }

    private String createGroupOnPrimary() {
        String groupName;
        do {
            groupName = "group-" + groupCount++;
            pair.north.region().placeGroup(groupName);
            var spec = new GroupSpec(
                    groupName,
                    5,
                    60_000,
                    GroupSpec.RpoPolicy.REPORT,
                    Map.of(),
                    pair.north.awaitDetail(PairFixture.GROUP_NAME).spec().servers());
            pair.north.awaitReply(groupName, new GroupRequest.ApplySpec(spec, false));
        } while (!pair.north
                .region()
                .getCatalog()
                .getPlacement(Names.deriveGroupId(groupName))
                .primary()
                .name()
                .equals(primary.getName()));
        return groupName;
    }
}
