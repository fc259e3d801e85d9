package dev.custody.cli.commands;

import dev.custody.api.model.ServerList;
import dev.custody.cli.Table;
import dev.custody.model.HandoverStatus;
import dev.custody.model.ServerStatus;
import dev.custody.model.ServerStopText;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Both regions' servers. */
record ServerReport(List<ServerList> regions, List<String> unreachableRegions) {
    static boolean hasMoveSucceeded(ServerStatus server) {
        return server.handover() != null
                && server.handover().phase() == HandoverStatus.Phase.COMPLETED
                && server.condition() == null;
    }

    static String formatServer(ServerStatus server) {
        return "%s/%s: %s%s%s"
                .formatted(
                        server.group(),
                        server.name(),
                        formatHandover(server.handover()),
                        server.host() == null ? "" : "; on %s it is %s".formatted(server.host(), formatState(server)),
                        server.killedByRestart() ? "; " + ServerStopText.KILLED_PREFIX + server.name() : "");
    }

    String formatText() {
        Table table = new Table("SERVER", "REGION", "DRIVER", "HOST", "STATE", "LATEST MOVE");
        regions.forEach(list -> list.servers()
                .forEach(server -> table.addRow(
                        server.group() + "/" + server.name(),
                        list.region(),
                        server.driver() == null ? "-" : server.driver(),
                        server.host() == null ? "-" : server.host(),
                        formatState(server),
                        formatHandover(server.handover()))));
        return table.formatRows();
    }

    private static String formatState(ServerStatus server) {
        if (server.condition() == null) {
            return server.driver() == null ? "external" : "running";
        }
        return "%s (%s)"
                .formatted(
                        server.condition().state().name().toLowerCase(Locale.ROOT),
                        server.condition().message());
    }

    private static String formatHandover(@Nullable HandoverStatus handover) {
        if (handover == null) {
            return "-";
        }
        String kind = switch (handover.kind()) {
            case EXTERNAL -> "handover to";
            case LIVE -> "migration to";
            case RESTART -> "restart on";
        };
        String phase = switch (handover.phase()) {
            case PENDING -> " pending";
            case COMPLETED -> handover.kind() == HandoverStatus.Kind.RESTART ? "" : " completed";
            case CANCELLED -> " cancelled (%s)".formatted(handover.reason());
        };
        return kind + " " + handover.toNode() + phase;
    }
}
