package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ServerChangeRequest;
import dev.custody.api.model.ServerList;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.NameLists;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Moves one node's managed servers, one at a time, each to the node with the fewest that accepts it. */
final class ServerDrain {
    private final MaintenanceClient client;
    private final String nodeName;
    private final String requestId;
    private final Map<String, Integer> serverCountsByNode = new HashMap<>();

    /** {@code action} is {@code MIGRATE} or {@code RESTART}. */
    record Move(String group, String server, ServerAction action, String toHost) {
        String formatText() {
            return "%s/%s: %s %s"
                    .formatted(group, server, action == ServerAction.MIGRATE ? "migrate to" : "restart on", toHost);
        }
    }

    ServerDrain(MaintenanceClient client, String nodeName, String requestId) {
        this.client = client;
        this.nodeName = nodeName;
        this.requestId = requestId;
    }

    /** Changes nothing. Throws unless every server can move. */
    List<Move> planMoves() {
        ServerList list = client.listServers(null);
        if (!list.unavailableGroups().isEmpty()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "groups %s did not answer, and may have servers on %s"
                            .formatted(NameLists.abbreviateNames(list.unavailableGroups()), nodeName));
        }
        client.listNodes().nodes().stream()
                .filter(node -> node.live()
                        && !node.draining()
                        && node.maintenanceEndMillis() == null
                        && !node.name().equals(nodeName))
                .forEach(node -> serverCountsByNode.put(node.name(), 0));
        list.servers().forEach(server -> serverCountsByNode.computeIfPresent(server.host(), (_, count) -> count + 1));
        return list.servers().stream()
                .filter(server -> nodeName.equals(server.host()))
                .map(this::planMove)
                .toList();
    }

    /** Throws at the first server that does not end up running on its new host. */
    void runMoves(List<Move> moves, Consumer<String> progressListener) {
        for (Move move : moves) {
            client.changeServer(
                    move.group(),
                    move.server(),
                    new ServerChangeRequest(requestId, move.action(), move.toHost()),
                    false);
            ServerStatus status = client.awaitServer(move.group(), move.server(), requestId);
            if (!ServerReport.hasMoveSucceeded(status)) {
                throw new CommandException(ServerReport.formatServer(status));
            }
            progressListener.accept(ServerReport.formatServer(status));
        }
    }

    private Move planMove(ServerStatus server) {
        List<String> candidates = serverCountsByNode.entrySet().stream()
                .sorted(Map.Entry.<String, Integer>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .toList();
        String refusal = "no other node is in service";
        for (ServerAction action : List.of(ServerAction.MIGRATE, ServerAction.RESTART)) {
            for (String candidate : candidates) {
                try {
                    client.changeServer(
                            server.group(), server.name(), new ServerChangeRequest(requestId, action, candidate), true);
                    serverCountsByNode.merge(candidate, 1, Integer::sum);
                    return new Move(server.group(), server.name(), action, candidate);
                } catch (ApiException exception) {
                    if (exception.getCode() != ApiError.Code.REFUSED) {
                        throw exception;
                    }
                    refusal = String.valueOf(exception.getMessage());
                }
            }
        }
        throw new CommandException(
                ExitCode.REFUSED, "no node accepts %s/%s: %s".formatted(server.group(), server.name(), refusal));
    }
}
