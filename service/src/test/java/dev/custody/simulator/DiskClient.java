package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.GroupOracle.CHECKED_BYTES;
import static dev.custody.simulator.GroupOracle.DISK_NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import dev.custody.simulation.EqualChecksums;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The only writer of one group in one region. Whenever the region is active it attaches, checks that none of its
 * acknowledged writes is missing, and writes, reads and polls the status until something fails.
 */
final class DiskClient {
    private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(300);

    /** A reply crosses the region's network once, which may reorder it. */
    private static final long MAX_REPLY_DELAY_MILLIS = 305;

    private record SentWrite(int imageOffset, byte[] data, boolean isZeroing) {}

    private final Scheduler scheduler;
    private final SimulatedRegion region;
    private final GroupOracle oracle;
    private final String groupName;
    private final ClientChecks checks;
    private final AbandonedConnections abandoned;
    private final List<Version> unanswered = new ArrayList<>();
    private Version acknowledged;

    private boolean writing = true;
    private long verifiedReadCount;
    private long attachedEpoch;

    /** The primary sent its newest reply to a write no earlier than this. */
    private long newestReplyMillis;

    private DiskSet disks;

    DiskClient(Scheduler scheduler, SimulatedRegion region, String groupName, GroupOracle oracle, ClientChecks checks) {
        this.scheduler = scheduler;
        this.region = region;
        this.oracle = oracle;
        this.groupName = groupName;
        this.checks = checks;
        this.abandoned = new AbandonedConnections(scheduler);
        this.acknowledged = oracle.getInitialVersion();
        runWatchdog();
    }

    Version getAcknowledged() {
        return acknowledged;
    }

    long getVerifiedReadCount() {
        return verifiedReadCount;
    }

    List<Version> listUnanswered() {
        return List.copyOf(unanswered);
    }

    long getAttachedEpoch() {
        return attachedEpoch;
    }

    void resumeWriting() {
        writing = true;
    }

    void stopWriting() {
        writing = false;
    }

    /** Abandons the connection with whatever it has in flight, as after a client's timeout. */
    void disconnect() {
        if (disks != null) {
            abandoned.abandonOrClose(disks, 0.5);
            disks = null;
        }
    }

    /** Attaches once {@code detail}, of an active region, is known. A stale one only makes the attach fail. */
    private void connect(Detail detail) {
        Status status = detail.status();
        disks = new DiskSet(region.chooseNode().getProcess(), () -> disks = null);
        DiskSet current = disks;
        Consumer<Version> checkImage = checks.beginAttach(detail, acknowledged, listUnanswered());
        current.attachDisks(
                groupName,
                status.epoch(),
                null,
                () -> current.fenceOtherWriters(() -> current.readImage(image -> {
                    Version found = oracle.identifyImage(image, region.getName());
                    checkImage.accept(found);
                    found.acknowledge(scheduler.getTimeMillis());
                    acknowledged = found;
                    unanswered.clear();
                    verifiedReadCount++;
                    attachedEpoch = status.epoch();
                    runNextOperation(current);
                })));
    }

    private void runNextOperation(DiskSet current) {
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(writing ? 600 : 1_000)), () -> {
            if (!current.equals(disks)) {
                return;
            }
            checkReportedLag(current);
            readThroughRandomNode();
            if (writing && scheduler.getRandom().nextInt(4) > 0) {
                writeBurst(current);
                return;
            }
            current.readImage(image -> {
                assertThat(oracle.identifyImage(image, region.getName()))
                        .as("read in %s", region.getName())
                        .isEqualTo(acknowledged);
                verifiedReadCount++;
                runNextOperation(current);
            });
        });
    }

    /** Pipelines writes to one disk, whose session keeps their order, so the versions form one line. */
    private void writeBurst(DiskSet current) {
        RandomGenerator random = scheduler.getRandom();
        int diskIndex = random.nextInt(DISK_NAMES.size());
        long sendMillis = scheduler.getTimeMillis();
        List<SentWrite> burst = new ArrayList<>();
        for (int remaining = 1 + random.nextInt(3); remaining > 0 || unanswered.isEmpty(); remaining--) {
            int alignment = List.of(1, 512, BLOCK_BYTES).get(random.nextInt(3));
            int offset = random.nextInt(CHECKED_BYTES / alignment) * alignment;
            int length =
                    Math.min(CHECKED_BYTES - offset, (1 + random.nextInt(2 * BLOCK_BYTES / alignment)) * alignment);
            boolean isZeroing = random.nextInt(6) == 0;
            byte[] data = new byte[length];
            if (!isZeroing) {
                random.nextBytes(data);
                EqualChecksums.embedChecksums(data, offset);
            }
            Version parent = unanswered.isEmpty() ? acknowledged : unanswered.getLast();
            byte[] image = parent.copyImage();
            System.arraycopy(data, 0, image, diskIndex * CHECKED_BYTES + offset, length);
            Version version = oracle.addVersion(parent, image);
            if (version != null) {
                unanswered.add(version);
                Runnable scheduleLateWrites = abandoned.prepareLateWrites(current, diskIndex);
                burst.add(new SentWrite(diskIndex * CHECKED_BYTES + offset, data, isZeroing));
                int sentCount = burst.size();
                current.write(
                        diskIndex,
                        offset,
                        length,
                        isZeroing ? null : data,
                        () -> {
                            scheduleLateWrites.run();
                            handleAcknowledgement(current, version, sendMillis);
                        },
                        () -> allowLaterZeroing(parent, burst.subList(sentCount, burst.size())));
            }
        }
    }

    /** A write that is refused for lack of space fails the writes with data behind it. Zeroing goes on, or is refused for a partial block. */
    private void allowLaterZeroing(Version parent, List<SentWrite> laterWrites) {
        for (int index = 0; index < laterWrites.size(); index++) {
            SentWrite write = laterWrites.get(index);
            if (!write.isZeroing()) {
                continue;
            }
            byte[] image = parent.copyImage();
            System.arraycopy(write.data(), 0, image, write.imageOffset(), write.data().length);
            Version version = oracle.addVersion(parent, image);
            if (version != null) {
                unanswered.add(version);
                allowLaterZeroing(version, laterWrites.subList(index + 1, laterWrites.size()));
            }
        }
    }

    private void handleAcknowledgement(DiskSet current, Version version, long sendMillis) {
        long nowMillis = scheduler.getTimeMillis();
        version.acknowledge(nowMillis);
        // A paused gateway can hold a reply for any time.
        boolean wasGatewayPaused = current.getProcess().loop().getResumeMillis() >= sendMillis;
        long replyMillis = wasGatewayPaused ? sendMillis : Math.max(sendMillis, nowMillis - MAX_REPLY_DELAY_MILLIS);
        newestReplyMillis = Math.max(newestReplyMillis, replyMillis);
        oracle.recordAcknowledgement(region.getName(), version, replyMillis);
        if (unanswered.contains(version)) {
            acknowledged = version;
            unanswered.removeIf(version::includes);
            if (unanswered.isEmpty()) {
                runNextOperation(current);
            }
        }
    }

    /** The node may be a deposed primary that does not know it yet. */
    private void readThroughRandomNode() {
        Version acknowledgedBefore = acknowledged;
        DiskSet reader = new DiskSet(region.chooseNode().getProcess(), () -> {});
        reader.attachDisks(
                groupName,
                attachedEpoch,
                null,
                () -> reader.readImage(image -> {
                    abandoned.abandonOrClose(reader, 0.1);
                    oracle.checkNotStale(image, acknowledgedBefore);
                }));
    }

    /** Turns the status into claims that the oracle checks at every later takeover and stand-down. */
    private void checkReportedLag(DiskSet current) {
        long requestMillis = scheduler.getTimeMillis();
        long replyMillis = newestReplyMillis;
        long epoch = attachedEpoch;
        Version version = acknowledged;
        SimulatedNode.NodeProcess process = current.getProcess();
        process.client()
                .call(Names.deriveGroupId(groupName), new GroupRequest.GetStatus(), Duration.ofSeconds(5))
                .thenAccept(status -> scheduler.schedule(Duration.ZERO, () -> {
                    if (status.epoch() == epoch && status.peerBranch() != null) {
                        recordBranchClaim(status, version, requestMillis);
                    }
                    if (status.epoch() == epoch && status.ageSeconds() != null) {
                        recordClaims(status, version, requestMillis, replyMillis);
                    }
                }));
    }

    private void recordBranchClaim(Status status, Version version, long requestMillis) {
        assertThat(status.splitBrainRisk() && status.protection() == Protection.PROTECTED)
                .as("a peer branch counts as protection in %s", status)
                .isFalse();
        Double ageSeconds = status.peerBranch().ageSeconds();
        if (ageSeconds != null) {
            checks.recordBranchClaim(
                    status, version.findAcknowledgedBefore(requestMillis - Math.round(ageSeconds * 1000)));
        }
    }

    private void recordClaims(Status status, Version version, long requestMillis, long replyMillis) {
        long ageMillis = Math.round(status.ageSeconds() * 1000);
        long lagMillis = Math.round(status.lagSeconds() * 1000);
        if (status.protection() == Protection.PROTECTED) {
            assertThat(ageMillis).as("age of a protected group").isLessThanOrEqualTo(oracle.getRpoMillis());
        }
        checks.recordMirrored(
                status,
                version.findAcknowledgedBefore(
                        lagMillis == 0 ? requestMillis : Math.max(requestMillis - ageMillis, replyMillis - lagMillis)),
                "lagMillis=%d and ageMillis=%d at %d ms".formatted(lagMillis, ageMillis, requestMillis));
    }

    private void runWatchdog() {
        if (disks != null && disks.getProcess().loop().isKilled()) {
            disconnect();
        }
        if (disks == null) {
            region.callGroup(groupName, new GroupRequest.GetDetail(null))
                    .thenAccept(detail -> scheduler.schedule(Duration.ZERO, () -> {
                        if (disks == null
                                && detail.status().state() == CustodyState.ACTIVE
                                && !detail.status().deleted()) {
                            connect(detail);
                        }
                    }));
        }
        scheduler.schedule(WATCHDOG_INTERVAL, this::runWatchdog);
    }
}
