package dev.custody.cli.commands;

import dev.custody.cli.client.MergedGroup;
import dev.custody.model.NameLists;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Names the groups whose automatic takeover would lose too much, and so is left to an operator. */
final class TakeoverLossReport {
    private TakeoverLossReport() {}

    /** Returns the seconds of writes that each such group's takeover may lose, by name. */
    static Map<String, Double> mapLossSeconds(List<MergedGroup> groups) {
        Map<String, Double> secondsByName = new TreeMap<>();
        for (MergedGroup group : groups) {
            for (MergedGroup.Side side : group.regions().values()) {
                if (side != null && side.takeoverLossSeconds() != null) {
                    secondsByName.put(group.name(), side.takeoverLossSeconds());
                }
            }
        }
        return secondsByName;
    }

    /** Returns lines that each start with a line break, or an empty string without such a group. */
    static String formatLines(List<MergedGroup> groups) {
        Map<String, Double> secondsByName = mapLossSeconds(groups);
        return secondsByName.isEmpty()
                ? ""
                : String.format(
                        Locale.ROOT,
                        "%nThe witness has lost the active region, but a takeover may lose up to %.0f s of writes, so it needs an operator: %s"
                                + "%nTo accept that: custody takeover GROUPS --region REGION",
                        Math.ceil(Collections.max(secondsByName.values())),
                        NameLists.abbreviateNames(List.copyOf(secondsByName.keySet())));
    }
}
