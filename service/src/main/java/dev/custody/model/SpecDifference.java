package dev.custody.model;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A key of a group file whose value differs between two specs. A value is null where a spec lacks the key. */
public record SpecDifference(
        String key, @Nullable String oldValue, @Nullable String newValue) {
    private static final String HIDDEN = "hidden";

    /** A truncated text lacks the closing quote. */
    private static final String QUOTED_VALUE = "\"(?:[^\"\\\\]++|\\\\.)*+\"?";

    private static final Pattern PARAMETER_TEXT =
            Pattern.compile("(servers\\[[\\w.-]++]\\.parameters\\.[^:\"]++: )((?:unset|%1$s)(?: -> (?:unset|%1$s))?)"
                    .formatted(QUOTED_VALUE));

    /** The result is empty exactly if the specs are equal. The group's own keys come first. */
    public static List<SpecDifference> compareSpecs(@Nullable GroupSpec oldSpec, GroupSpec newSpec) {
        Map<String, String> oldValues = flattenSpec(oldSpec);
        Map<String, String> newValues = flattenSpec(newSpec);
        return Stream.concat(oldValues.keySet().stream(), newValues.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(oldValues.get(key), newValues.get(key)))
                .sorted(Comparator.comparing((String key) -> key.startsWith("servers"))
                        .thenComparing(key -> key.startsWith("labels")))
                .map(key -> new SpecDifference(key, oldValues.get(key), newValues.get(key)))
                .toList();
    }

    /** Like {@link #formatText}, without a parameter's values, which may be passwords. */
    public String formatAuditText() {
        return key.startsWith("servers[") && key.contains("].parameters.")
                ? "%s: %s -> %s"
                        .formatted(key, oldValue == null ? "unset" : HIDDEN, newValue == null ? "unset" : HIDDEN)
                : formatText();
    }

    /** Removes parameters' values from the {@link #formatText} of several differences, as releases up to 0.4.0 stored it. */
    public static String hideParameterValues(String detail) {
        return PARAMETER_TEXT
                .matcher(detail)
                .replaceAll(match ->
                        Matcher.quoteReplacement(match.group(1) + match.group(2).replaceAll(QUOTED_VALUE, HIDDEN)));
    }

    public String formatText() {
        return "%s: %s -> %s".formatted(key, quoteValue(oldValue), quoteValue(newValue));
    }

    /** Quotes keep a label's text from reading as a further difference. */
    private static String quoteValue(@Nullable String value) {
        return value == null ? "unset" : TextNode.valueOf(value).toString();
    }

    /** The record patterns stop compiling when a spec gains a component, which then needs a key here. */
    private static Map<String, String> flattenSpec(@Nullable GroupSpec spec) {
        if (!(spec
                instanceof
                GroupSpec(
                        var name,
                        var priority,
                        var rpoMillis,
                        var rpoPolicy,
                        var labels,
                        var servers,
                        var autoTakeoverMillis,
                        var splitMirroring,
                        var limits,
                        var recoveryPoints,
                        var startAfter,
                        var onIsolation))) {
            return Map.of();
        }
        Map<String, String> values = new LinkedHashMap<>();
        values.put("name", name);
        values.put("priority", Integer.toString(priority));
        values.put("rpo", Units.formatExactDuration(rpoMillis));
        values.put("rpo_policy", rpoPolicy.name().toLowerCase(Locale.ROOT));
        if (autoTakeoverMillis != null) {
            values.put("auto_takeover", Units.formatExactDuration(autoTakeoverMillis));
        }
        if (onIsolation != GroupSpec.OnIsolation.CONTINUE) {
            values.put("on_isolation", onIsolation.name().toLowerCase(Locale.ROOT));
        }
        values.put("split_mirroring", splitMirroring.toString());
        if (limits != null && limits.iops() != null) {
            values.put("limits.iops", limits.iops().toString());
        }
        if (limits != null && limits.bandwidthBytes() != null) {
            values.put("limits.bandwidth", Units.formatExactBytes(limits.bandwidthBytes()));
        }
        if (!recoveryPoints.isEmpty()) {
            values.put("recovery_points", PointSchedule.formatSchedules(recoveryPoints));
        }
        if (!startAfter.isEmpty()) {
            values.put("start_after", String.join(", ", startAfter));
        }
        labels.forEach((label, value) -> values.put("labels." + label, value));
        values.put("servers", servers.stream().map(ServerSpec::name).collect(Collectors.joining(", ")));
        servers.forEach(server -> flattenServer(server, values));
        return values;
    }

    private static void flattenServer(ServerSpec server, Map<String, String> values) {
        if (server instanceof ServerSpec(var name, var bootOrder, var driver, var parameters, var hosts, var disks)) {
            String prefix = "servers[" + name + "].";
            values.put(prefix + "boot_order", Integer.toString(bootOrder));
            if (driver != null) {
                values.put(prefix + "driver", driver);
            }
            hosts.forEach((region, host) -> values.put(prefix + "hosts." + region, host));
            values.put(prefix + "disks", String.join(", ", server.listDiskNames()));
            disks.forEach(disk ->
                    values.put(prefix + "disks[" + disk.name() + "].size", Units.formatExactBytes(disk.sizeBytes())));
            parameters.forEach((parameter, value) -> values.put(prefix + "parameters." + parameter, value));
        }
    }
}
