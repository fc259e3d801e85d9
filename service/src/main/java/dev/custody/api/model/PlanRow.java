package dev.custody.api.model;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.custody.model.Digests;
import dev.custody.model.PlannedCustody.Side;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * The choice of survivor for one split group, and the custody on which it was based.
 *
 * @param keep the surviving region
 * @param regions the state and epoch of both regions, by name
 */
public record PlanRow(String group, String keep, Map<String, Side> regions) {
    /** Appended to a plan's request ID, it gives the request ID of the plan's takeovers. */
    public static final String TAKEOVER_SUFFIX = ":takeover";

    public static GroupSelection selectGroups(List<PlanRow> rows) {
        return GroupSelection.selectNames(rows.stream().map(PlanRow::group).toList());
    }

    public String findLosingRegion() {
        return regions.keySet().stream()
                .filter(region -> !region.equals(keep))
                .findFirst()
                .orElseThrow();
    }

    public Side findSide(String region) {
        return requireNonNull(regions.get(region));
    }

    public boolean needsTakeover() {
        return findSide(keep).needsTakeoverAgainst(findSide(findLosingRegion()));
    }

    /** The digest does not depend on the order of the rows. It is stored with a job, so it must not change. */
    public static String digestRows(List<PlanRow> rows) {
        return HexFormat.of()
                .formatHex(Digests.computeSha256(
                        rows.stream().map(PlanRow::formatCanonically).sorted().collect(joining("\n"))));
    }

    private String formatCanonically() {
        return String.join(
                "/",
                group,
                keep,
                findSide(keep).formatText(),
                findLosingRegion(),
                findSide(findLosingRegion()).formatText());
    }
}
