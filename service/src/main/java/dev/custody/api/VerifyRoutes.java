package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.DigestRequest;
import dev.custody.api.model.PinRequest;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.api.model.RebuildRequest;
import dev.custody.api.model.RebuildView;
import dev.custody.control.ChangeScope;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.security.Role;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Pinning a snapshot and digesting its ranges, from which a client compares all replicas, and rebuilding those that differ. */
record VerifyRoutes(GroupFinder finder, GroupCalls calls) {
    private static final Duration DIGEST_TIMEOUT = Duration.ofSeconds(45);

    private static final String DRY_RUN = "dry_run";

    /** A viewer is refused, because the digests of small ranges reveal their content. */
    List<Route> listRoutes() {
        return List.of(
                Route.createQuery(
                        "/v1/groups/{name}/pins",
                        Role.OPERATOR,
                        call -> pinSnapshot(findPlacement(call), call.readBody(PinRequest.class))),
                Route.createQuery(
                        "/v1/groups/{name}/digest",
                        Role.OPERATOR,
                        call -> digestRange(findPlacement(call), call.readBody(DigestRequest.class))),
                Route.createChange(
                        "/v1/groups/{name}/rebuild",
                        "rebuild_replicas",
                        RepeatPolicy.REPLAY_RESPONSE,
                        this::rebuildReplicas,
                        DRY_RUN));
    }

    private Placement findPlacement(ApiCall call) {
        return finder.findGroup(call.getPathParameter("name"), GroupCalls.COMMAND_TIMEOUT)
                .placement();
    }

    private PinnedSnapshot pinSnapshot(Placement placement, PinRequest request) {
        String groupName = placement.groupName();
        GroupReply.Pinned pinned = calls.callGroup(
                groupName, new GroupRequest.PinSnapshot(request.snapshot()), GroupCalls.COMMAND_TIMEOUT);
        if (pinned.exceedsLimit()) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "group \"%s\" has reached its limit of pinned snapshots; a pin ends after 60 s without use"
                            .formatted(groupName));
        }
        return new PinnedSnapshot(pinned.snapshotId(), pinned.disks(), listReplicaNodes(placement));
    }

    private RangeDigest digestRange(Placement placement, DigestRequest request) {
        String groupName = placement.groupName();
        ApiCall.checkPresent("snapshot", request.snapshot());
        ApiCall.checkPresent("disk", request.disk());
        if (request.node() != null && !listInSyncNodes(placement).contains(request.node())) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "node \"%s\" has no in-sync replica of group \"%s\"".formatted(request.node(), groupName));
        }
        GroupReply.Digest digest = calls.callGroup(
                groupName,
                new GroupRequest.DigestRange(
                        request.snapshot(), request.disk(), request.offset(), request.endOffset(), request.node()),
                DIGEST_TIMEOUT);
        return switch (digest.error()) {
            case null ->
                new RangeDigest(
                        HexFormat.of().formatHex(digest.sha256()),
                        digest.endOffset(),
                        digest.dataBytes(),
                        digest.replicaId());
            case CORRUPT_DATA -> new RangeDigest(null, request.endOffset(), 0, digest.replicaId());
            case UNKNOWN_SNAPSHOT ->
                throw new ApiException(
                        ApiError.Code.NOT_FOUND,
                        "snapshot %s of group \"%s\" is not pinned".formatted(request.snapshot(), groupName));
            case UNKNOWN_DISK ->
                throw new ApiException(
                        ApiError.Code.UNKNOWN_DISK,
                        "snapshot %s has no disk \"%s\"".formatted(request.snapshot(), request.disk()));
            default ->
                throw ApiException.createInvalidRequest(
                        "offset=%d and end_offset=%d: expected a nonempty range inside the disk that starts at a multiple of 4096"
                                .formatted(request.offset(), request.endOffset()));
        };
    }

    private RebuildView rebuildReplicas(ApiCall call) {
        boolean dryRun = call.getFlag(DRY_RUN);
        ChangeScope scope = ChangeScope.createForRebuild(call.getPathParameter("name"));
        call.checkNotSuperseded(scope);
        List<String> nodeNames = call.readBody(RebuildRequest.class).nodes();
        ApiCall.checkPresent("nodes", nodeNames);
        Placement placement = findPlacement(call);
        String groupName = placement.groupName();
        if (nodeNames.isEmpty() || !listReplicaNodes(placement).containsAll(nodeNames)) {
            throw ApiException.createInvalidRequest("nodes=%s: expected one or more of %s, which hold group \"%s\""
                    .formatted(nodeNames, listReplicaNodes(placement), groupName));
        }
        call.beginChange(scope);
        var request =
                new GroupRequest.RebuildReplicas(nodeNames.stream().distinct().toList(), dryRun, call.getRequestId());
        GroupReply.RebuildSources reply = calls.callGroup(groupName, request, GroupCalls.COMMAND_TIMEOUT);
        if (reply.lacksSpace()) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "group \"%s\" would keep one copy and accept no write, because a second does not fit on nodes=%s; free space there first"
                            .formatted(groupName, request.nodeNames()));
        }
        List<String> sourceNodes = reply.sourceNodes();
        if (sourceNodes.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "group \"%s\" has no intact in-sync replica outside nodes=%s to copy from"
                            .formatted(groupName, request.nodeNames()));
        }
        return new RebuildView(dryRun, groupName, request.nodeNames(), sourceNodes);
    }

    private static List<String> listInSyncNodes(Placement placement) {
        return placement.inSync().stream().map(NodeId::name).toList();
    }

    private static List<String> listReplicaNodes(Placement placement) {
        return Stream.concat(placement.replicas().stream(), listInSyncNodes(placement).stream())
                .distinct()
                .sorted()
                .toList();
    }
}
