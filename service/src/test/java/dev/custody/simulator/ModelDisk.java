package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One disk, attached through one node, with the content that its acknowledged writes imply. */
final class ModelDisk {
    private final Scheduler scheduler;
    private final SimulatedEventLoop loop;
    private final DiskHandle handle;
    private final byte[] expected;

    /** Attaches the group's last disk through the region's first node. */
    ModelDisk(Site site, String groupName, String backupId, byte[] initialContent) {
        this(site, new ExportName(groupName, GroupOracle.DISK_NAMES.getLast(), null, backupId), initialContent);
    }

    ModelDisk(Site site, ExportName export, byte[] initialContent) {
        scheduler = site.scheduler();
        expected = initialContent.clone();
        SimulatedNode.NodeProcess process = site.region().listNodes().getFirst().getProcess();
        loop = process.loop();
        AttachResult result = awaitCallback(callback -> process.gateway().attachDisk(export, "local", callback));
        assertThat(result).isInstanceOf(AttachResult.Attached.class);
        handle = ((AttachResult.Attached) result).handle();
    }

    void retainBackups(String sinceBackupId) {
        Boolean areStored = awaitCallback(callback -> handle.retainBackups(sinceBackupId, callback));
        assertThat(areStored).isTrue();
    }

    void close() {
        loop.execute(handle::closeHandle);
    }

    /** Ends the connection without DISC. */
    void abort() {
        loop.execute(handle::abortHandle);
    }

    byte[] copyContent() {
        return expected.clone();
    }

    /** Sends overlapping writes and zeroes of any alignment at once. A session applies them in order. */
    void writeRandomRanges(int writeCount) {
        RandomGenerator random = scheduler.getRandom();
        List<CompletableFuture<DiskError>> results = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            int alignment = random.nextBoolean() ? 1 : BLOCK_BYTES;
            int offset = random.nextInt(expected.length) / alignment * alignment;
            int length = Math.min(expected.length - offset, Math.ceilDiv(drawLength(), alignment) * alignment);
            byte[] data = new byte[length];
            if (random.nextInt(4) == 0) {
                results.add(startCall(callback -> handle.writeZeroes(offset, length, callback)));
            } else {
                random.nextBytes(data);
                results.add(startCall(callback -> handle.writeData(offset, data.clone(), callback)));
            }
            System.arraycopy(data, 0, expected, offset, length);
        }
        results.forEach(result -> assertThat(awaitResult(result)).isNull());
    }

    void writeDenseRange(int offset, int length) {
        byte[] data = new byte[length];
        scheduler.getRandom().nextBytes(data);
        writeBytes(offset, data);
    }

    void writeBytes(int offset, byte[] data) {
        System.arraycopy(data, 0, expected, offset, data.length);
        assertThat(this.<DiskError>awaitCallback(callback -> handle.writeData(offset, data, callback)))
                .isNull();
    }

    /** Returns once the write is submitted. The result is its error, or null. */
    CompletableFuture<DiskError> startDenseWrite(int offset, int length) {
        byte[] data = new byte[length];
        scheduler.getRandom().nextBytes(data);
        System.arraycopy(data, 0, expected, offset, length);
        return startCall(callback -> handle.writeData(offset, data, callback));
    }

    /** Keeps one more write in flight while they are refused for a stale client. */
    void repeatRefusedWrite() {
        loop.execute(() -> handle.writeData(0, new byte[] {1}, error -> {
            if (error == DiskError.STALE_CLIENTS) {
                repeatRefusedWrite();
            }
        }));
    }

    DiskError tryWrite() {
        return tryWrite(0);
    }

    DiskError tryWrite(int offset) {
        return awaitCallback(callback -> handle.writeData(offset, new byte[] {1}, callback));
    }

    DiskError tryWriteZeroes(int offset, int length) {
        DiskError error = awaitCallback(callback -> handle.writeZeroes(offset, length, callback));
        if (error == null) {
            Arrays.fill(expected, offset, offset + length, (byte) 0);
        }
        return error;
    }

    void checkRandomRange() {
        int offset = scheduler.getRandom().nextInt(expected.length);
        checkRange(offset, Math.min(expected.length - offset, drawLength()));
    }

    void checkAll() {
        checkRange(0, expected.length);
    }

    void checkRange(int offset, int length) {
        GroupReply.Allocation allocation = awaitCallback(callback -> handle.listAllocation(offset, length, callback));
        assertThat(allocation.error()).isNull();
        assertThat(allocation.endOffset()).isBetween(offset + 1L, (long) offset + length);
        byte[] holes = Arrays.copyOfRange(expected, offset, (int) allocation.endOffset());
        allocation
                .dataRanges()
                .forEach(range -> Arrays.fill(
                        holes, (int) range.offset() - offset, (int) (range.offset() + range.length()) - offset, (byte)
                                0));
        assertThat(Arrays.mismatch(holes, new byte[holes.length]))
                .as("first data in a hole after offset=%d", offset)
                .isEqualTo(-1);

        GroupReply.Data reply = awaitCallback(callback -> handle.readData(offset, length, callback));
        assertThat(reply.error()).isNull();
        assertThat(Arrays.mismatch(reply.data(), Arrays.copyOfRange(expected, offset, offset + length)))
                .as("first wrong byte after offset=%d", offset)
                .isEqualTo(-1);
    }

    private int drawLength() {
        return 1 + scheduler.getRandom().nextInt(1 << scheduler.getRandom().nextInt(10, 20));
    }

    private <T> T awaitCallback(Consumer<Consumer<T>> call) {
        return awaitResult(startCall(call));
    }

    private <T> CompletableFuture<T> startCall(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(result::complete));
        return result;
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        scheduler.runUntil("a disk request is answered", result::isDone, Site.RECOVERY_TIMEOUT);
        return result.join();
    }
}
