package dev.custody.group.rpc;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The clients of a region's gateways, sorted. The list is complete only if {@code unreachableNodes} is empty. */
public record RegionAttachments(List<Entry> entries, List<String> unreachableNodes) {
    public static final RegionAttachments NONE = new RegionAttachments(List.of(), List.of());

    /** A client, and the node to which it is connected. */
    public record Entry(String node, AttachedClient client) {
        private static final Comparator<Entry> ORDER = Comparator.<Entry, String>comparing(
                        entry -> entry.client.groupName())
                .thenComparing(entry -> entry.client.diskName())
                .thenComparing(Entry::node)
                .thenComparing(entry -> entry.client.address());

        public boolean hasConnectionId(long connectionId) {
            return client.externalClient() != null && client.externalClient().connectionId() == connectionId;
        }

        public String describeClient() {
            return "%s (disk %s, through %s)".formatted(client.address(), client.diskName(), node);
        }
    }

    public RegionAttachments {
        entries = entries.stream().sorted(Entry.ORDER).toList();
        unreachableNodes = unreachableNodes.stream().distinct().sorted().toList();
    }

    /** Returns whether a gateway has listed that connection of an {@link ExternalClient}. */
    public boolean containsConnection(long connectionId) {
        return entries.stream().anyMatch(entry -> entry.hasConnectionId(connectionId));
    }

    public RegionAttachments mergeWith(RegionAttachments other) {
        return new RegionAttachments(
                Stream.concat(entries.stream(), other.entries.stream()).toList(),
                Stream.concat(unreachableNodes.stream(), other.unreachableNodes.stream())
                        .toList());
    }
}
