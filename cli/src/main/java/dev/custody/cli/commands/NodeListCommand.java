package dev.custody.cli.commands;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.NodeList;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List the nodes of both regions.")
final class NodeListCommand extends ClusterCommand {
    record Entry(String region, @JsonUnwrapped NodeList.NodeView node) {}

    record Document(
            List<Entry> nodes,
            Map<String, EnsembleHealth> ensembles,
            Map<String, List<MissingReplica>> missingReplicas) {}

    @Mixin
    private RegionFilter regionFilter;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<NodeList> lists =
                reportFailures(regionFilter.restrictClient(cluster).queryRegions(ApiClient::listNodes));
        List<Entry> entries = lists.responses().values().stream()
                .flatMap(list -> list.nodes().stream().map(node -> new Entry(list.region(), node)))
                .toList();
        Map<String, EnsembleHealth> ensembles = new LinkedHashMap<>();
        lists.responses().forEach((regionName, list) -> ensembles.put(regionName, list.ensemble()));
        Map<String, List<MissingReplica>> missingReplicas = new LinkedHashMap<>();
        lists.responses().forEach((regionName, list) -> missingReplicas.put(regionName, list.missingReplicas()));
        output.printResult(
                new Document(entries, ensembles, missingReplicas),
                () -> formatRows(entries)
                        + lists.responses().values().stream()
                                .map(list -> RegionHealthReport.formatEnsemble(list.region(), list.ensemble())
                                        + RegionHealthReport.formatMissingReplicas(
                                                list.region(), list.missingReplicas()))
                                .collect(Collectors.joining()));
        return ExitCode.DONE;
    }

    private static String formatRows(List<Entry> entries) {
        Table table = new Table(
                "NODE", "REGION", "RACK", "STATE", "ROLE", "REPLICAS", "PRIMARIES", "USED", "FREE", "API", "NBD");
        for (Entry entry : entries) {
            NodeList.NodeView node = entry.node();
            table.addRow(
                    node.name(),
                    entry.region(),
                    Objects.requireNonNullElse(node.rack(), "-"),
                    Formats.formatEnum(node.state())
                            + (node.failingDisk() ? ", failing disk" : "")
                            + (node.draining() ? ", draining" : "")
                            + (node.maintenanceEndMillis() == null
                                    ? ""
                                    : ", maintenance until " + Formats.formatTime(node.maintenanceEndMillis())),
                    (node.storage() ? "storage" : "gateway") + (node.controller() ? ", controller" : ""),
                    node.replicaCount(),
                    node.primaryCount(),
                    Formats.formatBytes(
                            node.space() == null ? null : node.space().usedBytes()),
                    Formats.formatBytes(
                            node.space() == null ? null : node.space().freeBytes()),
                    node.apiUrl(),
                    node.nbdUrl());
        }
        return table.formatRows();
    }
}
