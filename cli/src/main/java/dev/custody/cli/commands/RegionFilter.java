package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The optional {@code --region} of a query. */
final class RegionFilter {
    @Option(names = "--region", paramLabel = "REGION", description = "Ask only this region.")
    private @Nullable String regionName;

    boolean isRegionChosen() {
        return regionName != null;
    }

    ClusterClient restrictClient(ClusterClient cluster) {
        return cluster.restrictToRegion(regionName);
    }
}
