package dev.custody.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the clients that a group's log lists because they may reconnect. A component is null if there is no such client.
 *
 * @param stale the clients from before the disks' content was replaced; {@code GROUP/DISK} refuses writes while there are any
 * @param current the clients of {@code GROUP/DISK} that have attached since then and not sent DISC, connected or not
 */
public record ClientEntries(
        @Wire(1) @Nullable String stale, @Wire(2) @Nullable String current) {
    public static final ClientEntries NONE = new ClientEntries(null, null);

    public static ClientEntries abbreviateLists(List<String> stale, List<String> current) {
        return new ClientEntries(
                stale.isEmpty() ? null : NameLists.abbreviateNames(stale),
                current.isEmpty() ? null : NameLists.abbreviateNames(current));
    }

    /** Returns null if there is no client of either kind. */
    public @Nullable String describeAllClients() {
        if (stale == null) {
            return current;
        }
        return current == null ? stale : stale + ", " + current;
    }
}
