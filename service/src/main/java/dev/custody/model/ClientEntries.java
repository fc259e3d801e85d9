package dev.custody.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the clients that a group's log lists because they may reconnect. A component is null if there is no such client.
 *
 * @param stale the clients from before the disks' content was replaced; {@code GROUP/DISK} refuses writes while there are any
 * @param current the clients of {@code GROUP/DISK} that have attached since then and not sent DISC, connected or not
 * @param fenced the other clients whose writes are refused until a clear, each with the reason. They cause no command's refusal
 */
public record ClientEntries(
        @Wire(1) @Nullable String stale,
        @Wire(2) @Nullable String current,
        @Wire(3) @Nullable String fenced) {
    public static final ClientEntries NONE = new ClientEntries(null, null, null);

    public static ClientEntries abbreviateLists(List<String> stale, List<String> current, List<String> fenced) {
        return new ClientEntries(abbreviateList(stale), abbreviateList(current), abbreviateList(fenced));
    }

    /** Returns null if there is no stale or current client. */
    public @Nullable String describeAllClients() {
        if (stale == null) {
            return current;
        }
        return current == null ? stale : stale + ", " + current;
    }

    private static @Nullable String abbreviateList(List<String> names) {
        return names.isEmpty() ? null : NameLists.abbreviateNames(names);
    }
}
