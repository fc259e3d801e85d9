package dev.custody.control;

import dev.custody.control.ensemble.History;
import dev.custody.model.Cbor;
import dev.custody.model.RegionPair;
import dev.custody.model.Stored;
import dev.custody.replication.WaitingCopy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The layout of the configuration store. Values are {@link Cbor}. */
final class Znodes {
    static final int FORMAT_VERSION = 2;
    static final Cbor CBOR = new Cbor(List.of());

    /** Has one child, {@link #REGION_STATE}, with a {@link RegionState}. */
    static final String REGION = "/region";

    static final String REGION_STATE = "state";
    static final String REGION_STATE_PATH = REGION + "/" + REGION_STATE;

    /** Has a persistent {@link NodeRegistration} per node. */
    static final String NODES = History.NODES_PATH;

    /** Has an ephemeral {@link Liveness} per running node. */
    static final String LIVE = "/live";

    /** Has an empty child per node whose replicas are to be moved away. */
    static final String DRAINING = "/draining";

    /** Has a {@link MaintenanceWindow} per node for which an operator has suspended the repair delay. An expired one may remain. */
    static final String MAINTENANCE = "/maintenance";

    /** Has at most one child, without data. See {@link StopOrder}. */
    static final String STOP = "/stop";

    /** Has at most one child. See {@link ZooKeeperWitnessStore}. */
    static final String WITNESS = "/witness";

    /** Has a child per region recovery, named after its generation. See {@link RecoveryNodeList}. */
    static final String RECOVERY_NODES = "/recovery-nodes";

    /** Has a persistent child per node that stores copies without a placement. See {@link UnlistedCopies}. */
    static final String UNLISTED = "/unlisted";

    /** Has at most one child. See {@link ReplacementRecord}. */
    static final String REPLACED = "/replaced";

    /** Has an ephemeral {@link StorageReport} per running node. It has no cache; see {@link StorageReportReader}. */
    static final String REPORTS = "/reports";

    /** Holds the {@link UsageHistory}. It has no cache. */
    static final String USAGE = "/usage";

    /** Has the controller election's ephemeral sequential children, each holding its node's name. */
    static final String CONTROLLER = "/controller";

    /** Has buckets, which have a placement per group. Listing all groups at once would exceed ZooKeeper's 1 MiB limit. */
    static final String GROUPS = "/groups";

    private static final int GROUP_BUCKET_COUNT = 64;

    record RegionState(
            @Stored("formatVersion") int formatVersion,
            @Stored("name") String name,
            @Stored("id") UUID id,
            @Stored("peer") @Nullable RegionIdentity peer,
            @Stored("issuesOddEpochs") boolean issuesOddEpochs,
            @Stored("replacedPeerIds") List<UUID> replacedPeerIds,
            @Stored("featureLevel") int featureLevel) {
        RegionState {
            replacedPeerIds = Objects.requireNonNullElse(replacedPeerIds, List.of());
        }

        @Nullable
        RegionPair findPair() {
            return peer == null
                    ? null
                    : new RegionPair(
                            name,
                            peer.name(),
                            issuesOddEpochs,
                            Math.min(featureLevel, peer.featureLevel()),
                            listReplacedIds().size());
        }

        /** Lists the regions that this one or its peer has replaced. */
        List<UUID> listReplacedIds() {
            return peer == null
                    ? replacedPeerIds
                    : Stream.concat(replacedPeerIds.stream(), peer.replacedPeerIds().stream())
                            .distinct()
                            .toList();
        }

        RegionState withFeatureLevel(int level) {
            return new RegionState(formatVersion, name, id, peer, issuesOddEpochs, replacedPeerIds, level);
        }
    }

    /**
     * @param unreachableNodes those from which the node receives nothing on its node port
     * @param copyBytesByGroup unused; the records of 0.3.0 have it, and outlast an upgrade until their sessions expire
     * @param waitingCopies see {@link WaitingCopies}
     * @param failingDiskRank 0 for a healthy disk; otherwise above the ranks that were published when the disk was found failing
     * @param bootId like {@code hungDisk} and {@code shuttingDown}, null below feature level 2
     * @param hungDisk whether the node ignores replication, because a sync or a read does not return
     * @param shuttingDown whether {@code node stop-servers} is in effect
     */
    record Liveness(
            @Stored("availableBytes") long availableBytes,
            @Stored("unreachableNodes") List<String> unreachableNodes,
            @Stored("copyBytesByGroup") Map<UUID, Long> copyBytesByGroup,
            @Stored("waitingCopies") List<WaitingCopy> waitingCopies,
            @Stored("failingDiskRank") long failingDiskRank,
            @Stored("bootId") @Nullable Long bootId,
            @Stored("hungDisk") @Nullable Boolean hungDisk,
            @Stored("shuttingDown") @Nullable Boolean shuttingDown) {
        Liveness {
            unreachableNodes = Objects.requireNonNullElse(unreachableNodes, List.of());
            copyBytesByGroup = Objects.requireNonNullElse(copyBytesByGroup, Map.of());
            waitingCopies = Objects.requireNonNullElse(waitingCopies, List.of());
        }
    }

    record MaintenanceWindow(@Stored("endMillis") long endMillis) {}

    private Znodes() {}

    static List<String> listGroupBuckets() {
        return IntStream.range(0, GROUP_BUCKET_COUNT)
                .mapToObj(index -> GROUPS + "/" + index)
                .toList();
    }

    static String getGroupPath(String groupName) {
        return GROUPS + "/" + Math.floorMod(groupName.hashCode(), GROUP_BUCKET_COUNT) + "/" + groupName;
    }
}
