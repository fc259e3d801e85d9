package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.DigestRequest;
import dev.custody.api.model.PinRequest;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.security.Role;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** Pinning a snapshot and digesting its ranges, from which a client compares the two regions. */
record VerifyRoutes(GroupFinder finder, GroupCalls calls) {
    private static final Duration DIGEST_TIMEOUT = Duration.ofSeconds(45);

    /** A viewer is refused, because the digests of small ranges reveal their content. */
    List<Route> listRoutes() {
        return List.of(
                Route.createQuery(
                        "/v1/groups/{name}/pins",
                        Role.OPERATOR,
                        call -> pinSnapshot(getGroupName(call), call.readBody(PinRequest.class))),
                Route.createQuery(
                        "/v1/groups/{name}/digest",
                        Role.OPERATOR,
                        call -> digestRange(getGroupName(call), call.readBody(DigestRequest.class))));
    }

    private String getGroupName(ApiCall call) {
        return finder.findGroup(call.getPathParameter("name"), GroupCalls.COMMAND_TIMEOUT)
                .getName();
    }

    private PinnedSnapshot pinSnapshot(String groupName, PinRequest request) {
        GroupReply.Pinned pinned = calls.callGroup(
                groupName, new GroupRequest.PinSnapshot(request.snapshot()), GroupCalls.COMMAND_TIMEOUT);
        if (pinned.exceedsLimit()) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "group \"%s\" has reached its limit of pinned snapshots; a pin ends after 60 s without use"
                            .formatted(groupName));
        }
        return new PinnedSnapshot(pinned.snapshotId(), pinned.disks());
    }

    private RangeDigest digestRange(String groupName, DigestRequest request) {
        ApiCall.checkPresent("snapshot", request.snapshot());
        ApiCall.checkPresent("disk", request.disk());
        GroupReply.Digest digest = calls.callGroup(
                groupName,
                new GroupRequest.DigestRange(request.snapshot(), request.disk(), request.offset(), request.endOffset()),
                DIGEST_TIMEOUT);
        return switch (digest.error()) {
            case null ->
                new RangeDigest(HexFormat.of().formatHex(digest.sha256()), digest.endOffset(), digest.dataBytes());
            case CORRUPT_DATA -> new RangeDigest(null, request.endOffset(), 0);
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
}
