package dev.custody.lab.bench;

import dev.custody.lab.nbd.NbdClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * The servers that keep writing to the surviving sides during the resync. Each group has one write outstanding, so a
 * crash-consistent snapshot of it holds a prefix of its writes.
 */
final class OngoingWrites implements Closeable {
    /** The times are those of {@link System#nanoTime}. */
    record Acknowledged(DiskWrite write, long sendNanos, long replyNanos) {}

    private final StormCluster cluster;
    private final StormParameters parameters;
    private final Map<String, List<Acknowledged>> writesByGroup = new ConcurrentHashMap<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final FutureTask<Void> writers;

    OngoingWrites(StormCluster cluster, StormParameters parameters, List<GroupWorkload> workloads) {
        this.cluster = cluster;
        this.parameters = parameters;
        List<GroupWorkload> writingGroups = parameters.writeBytesPerSecond() == 0 ? List.of() : workloads;
        this.writers = new FutureTask<>(() -> {
            ParallelTasks.runForEach(writingGroups, workloads.size(), this::writeUntilStopped);
            return null;
        });
    }

    void startWriters() {
        Thread.startVirtualThread(writers);
    }

    /** Returns the group's writes in order. Call it after {@link #close}. */
    List<Acknowledged> listWrites(GroupWorkload group) {
        return writesByGroup.getOrDefault(group.getName(), List.of());
    }

    /** Returns the group's writes that were acknowledged before {@code endNanos}. */
    List<DiskWrite> listWritesBefore(GroupWorkload group, long endNanos) {
        return listWrites(group).stream()
                .filter(acknowledged -> acknowledged.replyNanos() - endNanos < 0)
                .map(Acknowledged::write)
                .toList();
    }

    /** Waits for the outstanding writes, and throws if any write failed. */
    @Override
    public void close() throws IOException {
        stopSignal.countDown();
        ParallelTasks.awaitTask(writers);
    }

    private void writeUntilStopped(GroupWorkload group) throws IOException {
        List<Acknowledged> writes = new ArrayList<>();
        writesByGroup.put(group.getName(), writes);
        double bytesPerSecond = group.ongoingShare() * parameters.writeBytesPerSecond();
        long startNanos = System.nanoTime();
        double dueSeconds = 0;
        try (GroupDisks disks = cluster.openDisks(group, group.survivorRegion())) {
            while (true) {
                DiskWrite write = group.ongoingSource().drawWrite();
                dueSeconds += group.ongoingSource().drawPauseSeconds(write, bytesPerSecond);
                long waitNanos = Math.round(dueSeconds * 1e9) - (System.nanoTime() - startNanos);
                if (stopSignal.await(waitNanos, TimeUnit.NANOSECONDS)) {
                    return;
                }
                NbdClient disk = disks.connectDisk(write.diskIndex());
                byte[] data = write.generateData(parameters.data());
                long sendNanos = System.nanoTime();
                disk.write(write.offset(), data);
                writes.add(new Acknowledged(write, sendNanos, System.nanoTime()));
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while writing to group=" + group.getName());
        }
    }
}
