package dev.custody.cli.commands;

import dev.custody.model.WitnessStatus;
import java.util.Map;

/** The lines on the regions' contact with the witness. */
final class WitnessReport {
    private WitnessReport() {}

    /** Returns an empty string for a pair without a witness. */
    static String formatLines(Map<String, WitnessStatus> statusesByRegion) {
        var text = new StringBuilder();
        statusesByRegion.forEach((region, status) -> {
            if (status.address() != null) {
                text.append(
                        "Witness %s from %s: %s.%n".formatted(status.address(), region, describeState(region, status)));
            }
        });
        if (statusesByRegion.values().stream()
                        .map(WitnessStatus::settingsVersion)
                        .distinct()
                        .count()
                > 1) {
            text.append("The regions have different witness settings. To complete the change: custody region pair%n"
                    .formatted());
        }
        return text.toString();
    }

    private static String describeState(String region, WitnessStatus status) {
        return switch (status.state()) {
            case NONE -> "not in use";
            case LEASED ->
                status.revokedRegion() == null
                        ? "reached"
                        : "reached; it has revoked the lease of " + status.revokedRegion();
            case AWAITING_PEER ->
                "reached, but it grants nothing until it has heard the peer. If the peer is down: custody witness reset --region "
                        + region;
            case UNREACHABLE ->
                "unreachable (%s), so %s takes over nothing automatically".formatted(status.problem(), region);
            case REFUSED -> "refused: " + status.problem();
            case NO_QUORUM ->
                status.problem() == null
                        ? "not contacted without a ZooKeeper quorum"
                        : "not contacted: " + status.problem();
        };
    }
}
