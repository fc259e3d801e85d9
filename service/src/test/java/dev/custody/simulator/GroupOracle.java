package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows every state that a group's disks may legally have, in either region, and what the standby must hold. */
final class GroupOracle {
    static final List<String> DISK_NAMES = List.of("data", "log");

    /** The checked part of each disk. One more sector, in the same block as its end, takes the writes that fence. */
    static final int CHECKED_BYTES = 4 * BLOCK_BYTES + 1024;

    static final int DISK_BYTES = CHECKED_BYTES + 512;

    private final String groupName;
    private final long rpoMillis;
    private final Map<ByteBuffer, Version> versionsByImage = new HashMap<>();
    private final Version initialVersion;
    private Version mirroredVersion;
    private Version restoredVersion;
    private int firstNumberAfterRestore;
    private String mirroredEvidence = "the initial state";
    private String enforcingRegionName = "";
    private long enforcementStartMillis = Long.MAX_VALUE;

    GroupOracle(String groupName, long rpoMillis) {
        this.rpoMillis = rpoMillis;
        this.groupName = groupName;
        this.initialVersion = addVersion(null, new byte[DISK_NAMES.size() * CHECKED_BYTES]);
        this.mirroredVersion = initialVersion;
    }

    String getGroupName() {
        return groupName;
    }

    Version getInitialVersion() {
        return initialVersion;
    }

    int countVersions() {
        return versionsByImage.size();
    }

    long getRpoMillis() {
        return rpoMillis;
    }

    /** From {@code startMillis} on, nothing has happened that may end enforcement. */
    void expectEnforcement(String regionName, long startMillis) {
        enforcingRegionName = regionName;
        enforcementStartMillis = startMillis;
    }

    void stopExpectingEnforcement() {
        enforcementStartMillis = Long.MAX_VALUE;
    }

    /**
     * The primary sent the reply to {@code version} no earlier than {@code replyMillis}. A region that has stood down
     * still answers a resent write, which claims nothing.
     */
    void recordAcknowledgement(String regionName, Version version, long replyMillis) {
        if (regionName.equals(enforcingRegionName) && replyMillis >= enforcementStartMillis) {
            recordMirrored(
                    version.findAcknowledgedBefore(replyMillis - rpoMillis),
                    "an acknowledgement under enforcement at %d ms".formatted(replyMillis));
        }
    }

    String getMirroredEvidence() {
        return mirroredEvidence;
    }

    /** Returns the newest version that is claimed to be in both regions. Every later state must include it. */
    Version getMirroredVersion() {
        return mirroredVersion;
    }

    void recordMirrored(Version claimed, String evidence) {
        Version version = removeReplacedWrites(claimed);
        if (version.includes(mirroredVersion)) {
            mirroredEvidence = evidence;
            mirroredVersion = version;
        }
        assertThat(mirroredVersion.includes(version))
                .as("%s: both %s and %s were reported as mirrored", groupName, version, mirroredVersion)
                .isTrue();
    }

    /** An operator is about to replace the disks by {@code restored}, and so gives up the mirrored writes that it lacks. */
    void recordRestore(Version restored) {
        restoredVersion = restored;
        firstNumberAfterRestore = versionsByImage.size();
        mirroredVersion = removeReplacedWrites(mirroredVersion);
    }

    private Version removeReplacedWrites(Version version) {
        return restoredVersion == null
                        || (version.includes(restoredVersion) && version.getNumber() >= firstNumberAfterRestore)
                ? version
                : version.findCommonAncestor(restoredVersion);
    }

    /** Returns null if another version already has this image. */
    Version addVersion(Version parent, byte[] image) {
        Version version = new Version(versionsByImage.size(), parent, image);
        return versionsByImage.putIfAbsent(ByteBuffer.wrap(image), version) == null ? version : null;
    }

    /** Checks a read that ran beside writes, and so may show each disk at a different version. */
    void checkNotStale(byte[] image, Version acknowledgedBefore) {
        for (int diskIndex = 0; diskIndex < DISK_NAMES.size(); diskIndex++) {
            ByteBuffer disk = ByteBuffer.wrap(image, diskIndex * CHECKED_BYTES, CHECKED_BYTES);
            assertThat(versionsByImage.entrySet().stream()
                            .anyMatch(entry -> entry.getValue().includes(acknowledgedBefore)
                                    && entry.getKey()
                                            .slice(disk.position(), CHECKED_BYTES)
                                            .equals(disk)))
                    .as("%s: a read of disk %d lacks acknowledged %s", groupName, diskIndex, acknowledgedBefore)
                    .isTrue();
        }
    }

    Version identifyImage(byte[] image, String source) {
        Version version = versionsByImage.get(ByteBuffer.wrap(image));
        assertThat(version)
                .as("%s: %s is not a crash-consistent state of the disks", groupName, source)
                .isNotNull();
        return version;
    }
}
