package dev.custody.api.model;

import java.util.List;

/**
 * The response of {@code GET /v1/attachments}, sorted by group, disk and node.
 *
 * @param unreachableNodes the nodes whose clients are missing from the list because they did not answer
 */
public record AttachmentList(String region, List<Entry> attachments, List<String> unreachableNodes) {
    /**
     * One NBD connection.
     *
     * @param writable false for a backup's disk and for {@code read-only:GROUP/DISK}
     * @param export the name that the client used, without a managed server's instance ID
     */
    public record Entry(
            String group,
            String disk,
            String region,
            String node,
            String clientAddress,
            boolean writable,
            boolean managed,
            String export) {}
}
