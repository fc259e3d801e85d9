package dev.custody.cli.commands;

import dev.custody.api.model.ServerChangeRequest;
import dev.custody.api.model.ServerChangeView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that changes one server. */
abstract class ServerChangeCommand extends MaintenanceCommand {
    @Mixin
    ServerReference server;

    /** A server runs in one region, and its migration must not depend on the standby. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    ApiClient selectRegion(ClusterClient cluster) {
        ApiClient region = server.locateRegion(cluster);
        if (changeOptions.hasExplicitRequestId()
                && !server.isRegionChosen()
                && cluster.listSilences().isEmpty()) {
            MovedRequestCheck.checkServerChange(
                    cluster.getPeerOf(region.getRegionName()),
                    changeOptions.getRequestId(),
                    server.getGroupName(),
                    server.getServerName());
        }
        return region;
    }

    final ServerChangeView sendChange(
            MaintenanceClient client, ServerAction action, @Nullable String nodeName, boolean dryRun) {
        return client.changeServer(
                server.getGroupName(), server.getServerName(), createRequest(action, nodeName), dryRun);
    }

    ServerChangeRequest createRequest(ServerAction action, @Nullable String nodeName) {
        return new ServerChangeRequest(changeOptions.getRequestId(), action, nodeName);
    }

    /** Returns an {@link ExitCode}. */
    final int runChange(MaintenanceClient client, ServerAction action, @Nullable String nodeName) {
        ServerChangeView accepted = sendChange(client, action, nodeName, changeOptions.dryRun);
        if (changeOptions.dryRun) {
            output.printResult(accepted, () -> markDryRun("the request would be accepted"));
            return ExitCode.DONE;
        }
        boolean waits = !changeOptions.noWait && (action == ServerAction.MIGRATE || action == ServerAction.RESTART);
        ServerStatus status = waits
                ? client.awaitServer(server.getGroupName(), server.getServerName(), changeOptions.getRequestId())
                : accepted.server();
        output.printResult(new ServerChangeView(false, status), () -> ServerReport.formatServer(status));
        return waits && !ServerReport.hasMoveSucceeded(status) ? ExitCode.ERROR : ExitCode.DONE;
    }
}
