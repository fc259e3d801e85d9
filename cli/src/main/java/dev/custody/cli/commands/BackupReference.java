package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments of a command that reads one backup. */
final class BackupReference {
    @Parameters(paramLabel = "ID", description = "The backup's ID.")
    String id;

    @Mixin
    private RegionFilter regionFilter;

    ClusterClient restrictClient(ClusterClient cluster) {
        return regionFilter.restrictClient(cluster);
    }
}
