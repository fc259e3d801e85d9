package dev.custody.model;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A server of a group.
 *
 * @param bootOrder lower values start first and stop last; equal values start together
 * @param driver the name of a driver in the node configuration, or null if the server is managed externally
 * @param hosts the node that runs the server, by region name; the default is the group's home node
 */
public record ServerSpec(
        @Wire(1) @Stored("name") String name,
        @Wire(2) @Stored("bootOrder") int bootOrder,
        @Wire(3) @Stored("driver") @Nullable String driver,
        @Wire(4) @Stored("parameters") Map<String, String> parameters,
        @Wire(5) @Stored("hosts") Map<String, String> hosts,
        @Wire(6) @Stored("disks") List<DiskSpec> disks) {
    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^A-Z0-9]");

    public String chooseHost(String region, String homeNode) {
        return hosts.getOrDefault(region, homeNode);
    }

    public ServerSpec withHost(String region, String host) {
        Map<String, String> newHosts = new TreeMap<>(hosts);
        newHosts.put(region, host);
        return new ServerSpec(name, bootOrder, driver, parameters, newHosts, disks);
    }

    public List<String> listDiskNames() {
        return disks.stream().map(DiskSpec::name).toList();
    }

    /** Parameters come through the API. The prefix keeps them from setting a variable such as LD_PRELOAD. */
    public Map<String, String> mapParametersToVariables() {
        Map<String, String> variables = new TreeMap<>();
        parameters.forEach((parameterName, value) -> {
            String variable = "CUSTODY_PARAMETER_"
                    + NON_ALPHANUMERIC
                            .matcher(parameterName.toUpperCase(Locale.ROOT))
                            .replaceAll("_");
            if (variables.put(variable, value) != null) {
                throw new IllegalArgumentException("two parameters map to the variable " + variable);
            }
        });
        return variables;
    }
}
