package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.control.Region;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import dev.custody.model.Names;
import dev.custody.security.Role;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Listing, showing and downloading divergence backups. */
final class BackupRoutes {
    private final Region region;
    private final GroupFinder finder;
    private final GroupCalls calls;

    BackupRoutes(Region region, GroupFinder finder, GroupCalls calls) {
        this.region = region;
        this.finder = finder;
        this.calls = calls;
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createGet(
                        "/v1/backups",
                        call -> listBackups(call, GroupSelection.ALL, true),
                        "created_by",
                        "empty",
                        "cause"),
                Route.createQuery(
                        "/v1/backups/query",
                        Role.VIEWER,
                        call -> listBackups(call, call.readBody(GroupSelection.class), call.getFlag("ignore_missing")),
                        "ignore_missing",
                        "created_by",
                        "empty",
                        "cause"),
                Route.createGet("/v1/backups/{id}", call -> getBackup(call.getPathParameter("id"))),
                Route.createGet("/v1/backups/{id}/disks/{disk}/changes", this::listChanges, "offset", "since"),
                Route.createRawGet(
                        "/v1/backups/{id}/disks/{disk}/content",
                        Role.OPERATOR,
                        this::serveContent,
                        "offset",
                        "since",
                        "skip_lost"));
    }

    private BackupList listBackups(ApiCall call, GroupSelection groups, boolean ignoreMissing) {
        String cause = call.findQueryParameter("cause");
        var filter = new BackupSelection(
                Set.of(),
                call.findQueryParameter("created_by"),
                groups.selector(),
                call.getFlag("empty"),
                cause == null ? null : ApiException.validateInput(() -> BackupSelection.parseCause(cause)),
                null);
        BackupList list = new BackupFinder(region, finder, calls)
                .listBackups(
                        finder.selectBackupOwners(BackupFinder.omitSelector(groups), ignoreMissing),
                        filter,
                        GroupCalls.QUERY_TIMEOUT);
        if (!ignoreMissing && list.backups().isEmpty() && !groups.selector().isEmpty()) {
            // Throws if no group has the labels either.
            finder.selectBackupOwners(groups, false);
        }
        return list;
    }

    private BackupView getBackup(String backupId) {
        String groupName = Names.findGroupOfBackup(backupId);
        CallerScope.checkGroup(groupName);
        if (groupName == null || region.findPlacement(groupName) == null) {
            throw createUnknownBackupError(backupId);
        }
        var request = new GroupRequest.GetDetail(null, false, List.of(backupId));
        GroupReply.Detail detail = calls.joinAllPages(request, calls.readDetail(groupName, request));
        Backup backup = detail.backups().stream()
                .filter(label -> label.id().equals(Names.removeForkSuffix(backupId)))
                .findFirst()
                .orElseThrow(() -> createUnknownBackupError(backupId));
        Backup label = Names.isForkId(backupId) ? backup.describeFork() : backup;
        if (label == null) {
            throw new ApiException(ApiError.Code.UNKNOWN_BACKUP, backup.describeMissingFork(region.getName()));
        }
        return BackupFinder.describeLabel(label, backup, detail, region.getName());
    }

    private ApiException createUnknownBackupError(String backupId) {
        return new ApiException(
                ApiError.Code.UNKNOWN_BACKUP,
                "region %s has no backup \"%s\"; see `custody backup list`".formatted(region.getName(), backupId));
    }

    private BackupChanges listChanges(ApiCall call) {
        BackupView backup = getBackup(call.getPathParameter("id"));
        Attachment attachment = attachDisk(backup, call.getPathParameter("disk"));
        long sizeBytes = attachment.sizeBytes();
        long offset = call.getInteger("offset", 0, sizeBytes);
        String sinceBackupId = findEarlierBackupId(call, backup);
        if (sinceBackupId == null && backup.changeList() == Backup.ChangeList.WHOLE_DISKS && offset < sizeBytes) {
            return new BackupChanges(List.of(new BackupChanges.Range(offset, sizeBytes - offset)), sizeBytes);
        }
        GroupRequest<GroupReply.Allocation> request = sinceBackupId == null
                ? new GroupRequest.ListBackupChanges(attachment, offset)
                : new GroupRequest.ListAllocation(attachment, offset, sizeBytes - offset, sinceBackupId);
        GroupReply.Allocation changes = calls.callGroup(backup.group(), request, GroupCalls.COMMAND_TIMEOUT);
        if (changes.error() != null) {
            throw new ApiException(
                    ApiError.Code.INTERNAL_ERROR,
                    "backup \"%s\" cannot be read: %s".formatted(backup.id(), changes.error()));
        }
        return new BackupChanges(
                changes.dataRanges().stream()
                        .map(range -> new BackupChanges.Range(range.offset(), range.length()))
                        .toList(),
                changes.endOffset());
    }

    private void serveContent(Context context) throws IOException {
        ApiCall call = new ApiCall(context);
        BackupView backup = getBackup(call.getPathParameter("id"));
        Attachment attachment = attachDisk(backup, call.getPathParameter("disk"));
        long offset = call.getInteger("offset", 0, attachment.sizeBytes());
        String sinceBackupId = findEarlierBackupId(call, backup);
        boolean skipsLostBlocks = call.getFlag("skip_lost");
        long readerId = deriveReaderId(context);
        var claim = new GroupRequest.ListAllocation(attachment, 0, 0, sinceBackupId, readerId, false, false);
        if (calls.callGroup(backup.group(), claim, GroupCalls.COMMAND_TIMEOUT).error() != null) {
            throw createUnknownBackupError(
                    sinceBackupId == null ? backup.id() : backup.id() + "\" or \"" + sinceBackupId);
        }
        context.contentType(SparseStreamWriter.CONTENT_TYPE);
        // This avoids chunked encoding, which slows the JDK's client by a quarter. The stream has its own end marker.
        context.header("Connection", "close");
        boolean isComplete = new DiskStreamer(calls, backup.group(), attachment, sinceBackupId, skipsLostBlocks)
                .writeContent(offset, context.res().getOutputStream(), claim);
        // Any other download leaves the claim, because its reader may resume it or continue with the next disk.
        if (isComplete && backup.spec().listDisks().getLast().name().equals(call.getPathParameter("disk"))) {
            var claimEnd = new GroupRequest.ListAllocation(attachment, 0, 0, sinceBackupId, readerId, true, true);
            // A claim whose end is lost expires by itself.
            var _ = calls.startCall(backup.group(), claimEnd, GroupCalls.COMMAND_TIMEOUT);
        }
    }

    /** Returns the same ID on every node. It is odd, so it differs from the shared claim's. */
    private static long deriveReaderId(Context context) {
        String readerName = Objects.requireNonNullElse(context.header(SparseStreamWriter.READER_HEADER), context.ip());
        return UUID.nameUUIDFromBytes(readerName.getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits()
                | 1;
    }

    private @Nullable String findEarlierBackupId(ApiCall call, BackupView backup) {
        String backupId = call.findQueryParameter("since");
        if (backupId != null && !getBackup(backupId).group().equals(backup.group())) {
            throw ApiException.createInvalidRequest(
                    "since=%s is no backup of group %s".formatted(backupId, backup.group()));
        }
        return backupId;
    }

    private Attachment attachDisk(BackupView backup, String diskName) {
        List<String> diskNames =
                backup.spec().listDisks().stream().map(DiskSpec::name).toList();
        if (!diskNames.contains(diskName)) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_DISK,
                    "backup \"%s\" has no disk \"%s\"; its disks are %s".formatted(backup.id(), diskName, diskNames));
        }
        GroupReply.Attached reply = calls.callGroup(
                backup.group(), new GroupRequest.Attach(diskName, null, backup.id()), GroupCalls.COMMAND_TIMEOUT);
        if (reply.attachment() == null) {
            throw new ApiException(ApiError.Code.UNKNOWN_BACKUP, reply.message());
        }
        return reply.attachment();
    }
}
