package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.Outcome;
import dev.custody.model.ServerSpec;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Changes specs, verifies snapshots, runs diffs and makes dry runs in both regions, beside the load and the jobs. */
final class Administrator {
    private static final Duration MAX_INTERVAL = Duration.ofMillis(1_500);

    private record SnapshotDisk(UUID snapshotId, String diskName) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final List<Site> sites;
    private final List<String> groupNames;
    private final Map<SnapshotDisk, byte[]> digests = new HashMap<>();
    private final ReleasePredictionOracle predictions;
    private final Map<String, SimulatedNode.NodeProcess> gatewaysByAddedDisk;
    private int addedDiskCount;
    private boolean stopped;

    Administrator(Deployment deployment, List<String> groupNames) {
        this.scheduler = deployment.scheduler;
        this.predictions = new ReleasePredictionOracle(deployment);
        this.random = scheduler.getRandom();
        this.sites = deployment.sites;
        this.gatewaysByAddedDisk = deployment.gatewaysByAddedDisk;
        this.groupNames = groupNames;
    }

    void start() {
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, MAX_INTERVAL), () -> {
            if (!stopped) {
                SimulatedRegion region = sites.get(random.nextInt(sites.size())).region();
                String groupName = groupNames.get(random.nextInt(groupNames.size()));
                callGroup(region, groupName, new GroupRequest.GetDetail(null), detail -> runCommand(region, detail));
                start();
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** Call it after the faults have stopped. */
    void checkPredictions() {
        predictions.checkPredictedSplits();
    }

    private void runCommand(SimulatedRegion region, Detail detail) {
        Status status = detail.status();
        GroupSpec spec = status.deleted() ? null : detail.spec();
        switch (random.nextInt(6)) {
            case 0 -> changeSpec(region, spec);
            case 1 -> makeDryRun(region, status);
            case 2 -> checkDiff(region, status.name());
            case 3 -> checkAllocation(region, status, spec);
            default -> verifySnapshot(region, status.name());
        }
    }

    /** Grows the first disk and adds one of the maximum size. In a split, each side gives the number to another disk. */
    private void changeSpec(SimulatedRegion region, GroupSpec spec) {
        if (spec == null) {
            return;
        }
        String diskName = "added-" + addedDiskCount++;
        List<DiskSpec> disks = new ArrayList<>(spec.listDisks());
        disks.set(0, new DiskSpec(disks.getFirst().name(), disks.getFirst().sizeBytes() + 512));
        disks.add(new DiskSpec(diskName, Blocks.MAX_DISK_BYTES));
        ServerSpec server = new ServerSpec("db", 1, spec.servers().getFirst().driver(), Map.of(), Map.of(), disks);
        GroupSpec changed = Deployment.replaceServers(spec, List.of(server), spec.autoTakeoverMillis());
        callGroup(region, spec.name(), new GroupRequest.ApplySpec(changed, false), reply -> {
            if (reply.result().outcome() == Outcome.DONE) {
                attachDisk(region, new ExportName(spec.name(), diskName, null, null), this::useAddedDisk);
            }
        });
    }

    /** Checks that the disk shows nothing of one that had its number before a stand-down, then writes to its end. */
    private void useAddedDisk(DiskHandle disk) {
        byte[] data = new byte[BLOCK_BYTES + 1];
        long offset = Blocks.MAX_DISK_BYTES - data.length;
        disk.readData(offset, data.length, reply -> {
            if (reply.error() == null) {
                assertThat(reply.data()).as("content of an added disk").isEqualTo(data);
            }
            random.nextBytes(data);
            disk.writeZeroes(1, Blocks.MAX_DISK_BYTES - 1, _ -> {});
            disk.writeData(offset, data, _ -> disk.closeHandle());
        });
    }

    /** {@link Operator#checkResults} fails if the request ID appears in the group's history. */
    private void makeDryRun(SimulatedRegion region, Status status) {
        var attempt = new GroupRequest.Attempt(
                "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "simulator", true);
        GroupRequest<GroupReply.Command> request = switch (random.nextInt(3)) {
            case 0 -> new GroupRequest.TakeOver(attempt, random.nextBoolean());
            case 1 -> new GroupRequest.Release(attempt);
            default -> new GroupRequest.StandDown(attempt, null, random.nextBoolean());
        };
        long startMillis = predictions.getWallClockMillis();
        callGroup(region, status.name(), request, reply -> {
            if (request instanceof GroupRequest.Release && reply.result().outcome() == Outcome.FAILED) {
                predictions.checkFailure(region, status, startMillis, reply.result());
            } else {
                assertThat(reply.result().outcome()).isIn(Outcome.DONE, Outcome.REFUSED);
            }
        });
    }

    private void checkDiff(SimulatedRegion region, String groupName) {
        callGroup(region, groupName, new GroupRequest.DiffWithFork(), diff -> {
            assertThat(diff.error()).isNull();
            diff.disks().forEach(disk -> assertThat(disk.differingBytes()).isBetween(0L, disk.divergedBytes()));
        });
    }

    /** Both ways to list a disk's data must make progress, and stay within the disk. */
    private void checkAllocation(SimulatedRegion region, Status status, GroupSpec spec) {
        if (spec == null) {
            return;
        }
        String diskName = spec.listDisks().getLast().name();
        callGroup(region, status.name(), new GroupRequest.Attach(diskName, null, null), attached -> {
            Attachment disk = attached.attachment();
            if (disk != null) {
                callGroup(
                        region,
                        status.name(),
                        new GroupRequest.ListAllocation(disk, 0, disk.sizeBytes()),
                        reply -> checkEndOffset(disk, reply.error(), reply.endOffset()));
                callGroup(
                        region,
                        status.name(),
                        new GroupRequest.ReadAllocated(disk, 0),
                        reply -> checkEndOffset(disk, reply.error(), reply.endOffset()));
            }
        });
    }

    private static void checkEndOffset(Attachment disk, DiskError error, long endOffset) {
        if (error != DiskError.NOT_ACTIVE) {
            assertThat(endOffset).as("endOffset with error=%s", error).isBetween(1L, disk.sizeBytes());
        }
    }

    /** A snapshot has one content, in both regions and whatever happens to the group while it is pinned. */
    private void verifySnapshot(SimulatedRegion region, String groupName) {
        callGroup(region, groupName, new GroupRequest.PinSnapshot(null), pinned -> {
            for (DiskSpec disk : pinned.disks()) {
                var request = new GroupRequest.DigestRange(pinned.snapshotId(), disk.name(), 0, disk.sizeBytes(), null);
                scheduler.schedule(
                        scheduler.drawDuration(Duration.ZERO, Duration.ofSeconds(10)),
                        () -> callGroup(region, groupName, request, digest -> checkDigest(request, digest)));
            }
        });
    }

    private void checkDigest(GroupRequest.DigestRange request, GroupReply.Digest digest) {
        assertThat(digest.error()).as("error of %s", request).isNull();
        var key = new SnapshotDisk(request.snapshotId(), request.diskName());
        assertThat(digest.sha256())
                .as("digest of %s", key)
                .isEqualTo(digests.computeIfAbsent(key, _ -> digest.sha256()));
    }

    private void attachDisk(SimulatedRegion region, ExportName export, Consumer<DiskHandle> onAttached) {
        SimulatedNode.NodeProcess process = region.chooseNode().getProcess();
        gatewaysByAddedDisk.put(export.diskName(), process);
        process.loop()
                .execute(() -> process.gateway().attachDisk(export, "local", result -> {
                    if (result instanceof AttachResult.Attached(DiskHandle handle)) {
                        onAttached.accept(handle);
                    }
                }));
    }

    /** Runs {@code onReply} as an event of its own, because a future would swallow a failed check. */
    private <R extends GroupReply> void callGroup(
            SimulatedRegion region, String groupName, GroupRequest<R> request, Consumer<R> onReply) {
        region.callGroup(groupName, request)
                .thenAccept(reply -> scheduler.schedule(Duration.ZERO, () -> onReply.accept(reply)));
    }
}
