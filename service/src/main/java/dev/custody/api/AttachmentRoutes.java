package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.AttachmentList;
import dev.custody.control.Region;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.AttachmentLister;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.model.Names;
import java.util.List;

/** Listing the region's NBD clients. */
record AttachmentRoutes(Region region, AttachmentLister lister) {
    List<Route> listRoutes() {
        return List.of(Route.createGet("/v1/attachments", this::listAttachments, "group"));
    }

    private AttachmentList listAttachments(ApiCall call) {
        String groupName = call.findQueryParameter("group");
        CallerScope.checkGroup(groupName);
        if (groupName != null
                && region.findPlacement(ApiException.validateInput(() -> Names.checkName("group", groupName)))
                        == null) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_GROUP,
                    "unknown group in region %s: %s; see `custody group list`".formatted(region.getName(), groupName));
        }
        RegionAttachments attachments = lister.listAttachments(groupName).join();
        return new AttachmentList(
                region.getName(),
                attachments.entries().stream()
                        .filter(entry -> CallerScope.allowsGroup(entry.client().groupName()))
                        .map(this::describeEntry)
                        .toList(),
                attachments.unreachableNodes());
    }

    private AttachmentList.Entry describeEntry(RegionAttachments.Entry entry) {
        AttachedClient client = entry.client();
        return new AttachmentList.Entry(
                client.groupName(),
                client.diskName(),
                region.getName(),
                entry.node(),
                client.address(),
                client.writable(),
                client.managed(),
                client.exportName());
    }
}
