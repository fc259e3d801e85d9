package dev.custody.group.rpc;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks every gateway of the region for its clients. It may be called from any thread. */
public interface AttachmentLister {
    /** A null {@code groupName} selects all groups. A node that does not answer is named in the result. */
    CompletableFuture<RegionAttachments> listAttachments(@Nullable String groupName);
}
