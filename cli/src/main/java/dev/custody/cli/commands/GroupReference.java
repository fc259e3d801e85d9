package dev.custody.cli.commands;

import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.Optional;
import java.util.function.BiFunction;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments of a query of one group. */
final class GroupReference {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    String name;

    @Mixin
    private RegionFilter regionFilter;

    /** {@code query} receives a region and the group's name. It is an error if no region holds the group. */
    <T> RegionResponses<T> findInRegions(ClusterClient cluster, BiFunction<ApiClient, String, Optional<T>> query) {
        return regionFilter.restrictClient(cluster).findInRegions("group " + name, region -> query.apply(region, name));
    }
}
