package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.AttachmentList;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.RegionAttachments;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AttachmentRoutesTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void describesClientsAndNamesTheNodesThatDidNotAnswer() {
        api.createGroups("orders");
        var server = new AttachedClient("orders", "data", "orders/data@3", true, true, "local", null, null);
        var reader = new AttachedClient(
                "orders", "data", "backup:orders.e1-0000002a/data", false, false, "192.0.2.7:4711", null, null);
        api.attachments = new RegionAttachments(
                List.of(new RegionAttachments.Entry("north-2", reader), new RegionAttachments.Entry("north-1", server)),
                List.of("north-3"));

        AttachmentList list = api.get("/v1/attachments?group=orders", AttachmentList.class);

        assertThat(list.unreachableNodes()).containsExactly("north-3");
        assertThat(list.attachments())
                .containsExactly(
                        new AttachmentList.Entry(
                                "orders", "data", "north", "north-1", "local", true, true, "orders/data@3"),
                        new AttachmentList.Entry(
                                "orders",
                                "data",
                                "north",
                                "north-2",
                                "192.0.2.7:4711",
                                false,
                                false,
                                "backup:orders.e1-0000002a/data"));
    }

    @Test
    void refusesAnUnknownGroupInsteadOfListingNoClient() {
        api.expectError("GET", "/v1/attachments?group=absent", "", ApiError.Code.UNKNOWN_GROUP);
        api.expectError("GET", "/v1/attachments?group=a%2Fb", "", ApiError.Code.INVALID_REQUEST);
    }
}
