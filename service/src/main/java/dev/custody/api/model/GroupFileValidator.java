package dev.custody.api.model;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Blocks;
import dev.custody.model.DependencyGraph;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.PointSchedule;
import dev.custody.model.ServerSpec;
import dev.custody.model.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a {@link GroupFile} into specs. The CLI and the server both call it, so they accept the same files. */
public final class GroupFileValidator {
    public static final int MAX_GROUP_COUNT = 40_000;
    private static final int MAX_SERVER_COUNT = 1024;
    private static final int MAX_ENTRY_COUNT = 64;
    private static final int MAX_VALUE_LENGTH = 1024;
    private static final int MAX_SPEC_TEXT_LENGTH = 256 * 1024;
    public static final int MAX_RANK = 1_000_000;
    private static final int SECTOR_BYTES = 512;
    private static final int DEFAULT_PRIORITY = 5;
    private static final int DEFAULT_BOOT_ORDER = 1;
    private static final String DEFAULT_RPO = "60s";
    private static final Pattern INVALID_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cs}]");
    /** Above the silence of a failover within the peer region. */
    private static final Duration MIN_AUTO_TAKEOVER = Duration.ofSeconds(10);

    /** The largest request then delays the next one by about 30 s. */
    private static final String MIN_BANDWIDTH = "1MB";

    private static final int MAX_SCHEDULE_COUNT = 8;
    private static final Duration MIN_POINT_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MAX_POINT_RETENTION = Duration.ofDays(3_650);
    private static final Duration MIN_RPO = Duration.ofSeconds(1);
    private static final Duration MAX_DURATION = Duration.ofHours(24);

    /** {@code activeRegion} is null if the file omits it, which only an existing group may do. {@code sources} is by disk name. */
    public record ValidGroup(GroupSpec spec, @Nullable String activeRegion, Map<String, DiskSource> sources) {}

    private final Set<String> regionNames;

    public GroupFileValidator(Collection<String> regionNames) {
        this.regionNames = new TreeSet<>(regionNames);
    }

    /** Throws {@link IllegalArgumentException}, naming the group and the field, at the first fault in {@code file}. */
    public List<ValidGroup> validateFile(GroupFile file) {
        List<ValidGroup> groups =
                convertList("group", file.groups(), MAX_GROUP_COUNT, GroupFile.Group::name, this::convertGroup);
        checkArgument(!groups.isEmpty(), "groups: expected at least one group");
        createGraph(groups).checkChains();
        return groups;
    }

    public static DependencyGraph createGraph(Collection<ValidGroup> groups) {
        Map<String, List<String>> dependencies = new HashMap<>();
        groups.forEach(
                group -> dependencies.put(group.spec().name(), group.spec().startAfter()));
        return new DependencyGraph(dependencies);
    }

    private ValidGroup convertGroup(String name, GroupFile.Group group) {
        String activeRegion = group.activeRegion();
        String rpo = chooseQuantity("rpo", group.rpo(), group.rpoMillis(), "ms");
        String autoTakeover = chooseQuantity("auto_takeover", group.autoTakeover(), group.autoTakeoverMillis(), "ms");
        if (activeRegion != null) {
            checkRegion("active_region", activeRegion);
        }
        GroupSpec spec = new GroupSpec(
                Names.checkNewGroupName(name),
                checkRank("priority", requireNonNullElse(group.priority(), DEFAULT_PRIORITY), 1),
                addLocation("rpo", () -> parseMillis(requireNonNullElse(rpo, DEFAULT_RPO), MIN_RPO)),
                requireNonNullElse(group.rpoPolicy(), GroupSpec.RpoPolicy.ENFORCE),
                Labels.normalizeLabels(convertMap("labels", group.labels())),
                convertList("server", group.servers(), MAX_SERVER_COUNT, GroupFile.Server::name, this::convertServer),
                autoTakeover == null
                        ? null
                        : addLocation("auto_takeover", () -> parseMillis(autoTakeover, MIN_AUTO_TAKEOVER)),
                requireNonNullElse(group.splitMirroring(), true),
                group.limits() == null ? null : convertLimits(group.limits()),
                addLocation(
                        "recovery_points",
                        () -> convertSchedules(requireNonNullElse(group.recoveryPoints(), List.of()))),
                addLocation(
                        "start_after", () -> convertDependencies(requireNonNullElse(group.startAfter(), List.of()))),
                requireNonNullElse(group.onIsolation(), GroupSpec.OnIsolation.CONTINUE));
        checkGroupTotals(spec);
        Map<String, DiskSource> sources = new TreeMap<>();
        for (GroupFile.Server server : requireNonNull(group.servers())) {
            for (GroupFile.Disk disk : requireNonNullElse(server.disks(), List.<GroupFile.Disk>of())) {
                if (disk.from() != null) {
                    sources.put(requireNonNull(disk.name()), requireNonNull(DiskSource.parseExportName(disk.from())));
                }
            }
        }
        return new ValidGroup(spec, activeRegion, sources);
    }

    private static List<String> convertDependencies(List<String> names) {
        checkArgument(
                names.size() <= DependencyGraph.MAX_DEPENDENCY_COUNT,
                "%d entries exceed the limit of %d",
                names.size(),
                DependencyGraph.MAX_DEPENDENCY_COUNT);
        return names.stream().map(Names::checkNewGroupName).distinct().sorted().toList();
    }

    private static GroupSpec.@Nullable Limits convertLimits(GroupFile.Limits limits) {
        Long iops = limits.iops();
        checkArgument(
                iops == null || iops >= 1,
                "limits.iops: %s must be at least 1; omit it for no limit",
                String.valueOf(iops));
        String bandwidth = chooseQuantity("limits.bandwidth", limits.bandwidth(), limits.bandwidthBytes(), "B");
        Long bandwidthBytes =
                bandwidth == null ? null : addLocation("limits.bandwidth", () -> parseBandwidth(bandwidth));
        return iops == null && bandwidthBytes == null ? null : new GroupSpec.Limits(iops, bandwidthBytes);
    }

    private static List<PointSchedule> convertSchedules(List<GroupFile.Schedule> entries) {
        checkArgument(
                entries.size() <= MAX_SCHEDULE_COUNT,
                "%d entries exceed the limit of %d",
                entries.size(),
                MAX_SCHEDULE_COUNT);
        List<PointSchedule> schedules = entries.stream()
                .map(GroupFileValidator::convertSchedule)
                .sorted(Comparator.comparingLong(PointSchedule::everyMillis))
                .toList();
        checkArgument(
                schedules.stream().map(PointSchedule::everyMillis).distinct().count() == schedules.size(),
                "two entries have the same value of every");
        checkArgument(
                schedules.stream().filter(PointSchedule::quiesce).count() <= 1, "only one entry can have quiesce");
        long pointCount =
                schedules.stream().mapToLong(PointSchedule::countPoints).sum();
        checkArgument(
                pointCount <= PointSchedule.MAX_POINT_COUNT,
                "the entries retain %d points, and the limit is %d; raise every, or lower keep",
                pointCount,
                PointSchedule.MAX_POINT_COUNT);
        return schedules;
    }

    private static PointSchedule convertSchedule(GroupFile.@Nullable Schedule entry) {
        String every = entry == null ? null : chooseQuantity("every", entry.every(), entry.everyMillis(), "ms");
        String keep = entry == null ? null : chooseQuantity("keep", entry.keep(), entry.keepMillis(), "ms");
        if (every == null || keep == null) {
            throw new IllegalArgumentException("each entry needs every and keep, as in {every: 1h, keep: 2d}");
        }
        var schedule = new PointSchedule(
                Units.parseDuration(every).toMillis(),
                Units.parseDuration(keep).toMillis(),
                Boolean.TRUE.equals(requireNonNull(entry).quiesce()));
        checkArgument(
                schedule.everyMillis() >= MIN_POINT_INTERVAL.toMillis(),
                "every: \"%s\" must be at least %ds",
                every,
                MIN_POINT_INTERVAL.toSeconds());
        checkArgument(
                schedule.keepMillis() >= schedule.everyMillis()
                        && schedule.keepMillis() <= MAX_POINT_RETENTION.toMillis(),
                "keep: \"%s\" is outside the range from every, which is %s, to %dd",
                keep,
                every,
                MAX_POINT_RETENTION.toDays());
        return schedule;
    }

    private static long parseBandwidth(String text) {
        long byteCount = Units.parseBytes(text);
        checkArgument(
                byteCount >= Units.parseBytes(MIN_BANDWIDTH),
                "%s must be at least %s; omit it for no limit",
                text,
                MIN_BANDWIDTH);
        return byteCount;
    }

    private ServerSpec convertServer(String name, GroupFile.Server server) {
        Map<String, String> hosts = convertMap("hosts", server.hosts());
        hosts.forEach((region, node) -> {
            checkRegion("hosts", region);
            Names.checkName("hosts: node", node);
        });
        return new ServerSpec(
                name,
                checkRank("boot_order", requireNonNullElse(server.bootOrder(), DEFAULT_BOOT_ORDER), 0),
                server.driver() == null ? null : Names.checkName("driver", server.driver()),
                convertMap("parameters", server.parameters()),
                hosts,
                convertList(
                        "disk",
                        server.disks(),
                        Blocks.MAX_DISK_COUNT,
                        GroupFile.Disk::name,
                        GroupFileValidator::convertDisk));
    }

    private static DiskSpec convertDisk(String name, GroupFile.Disk disk) {
        String size = chooseQuantity("size", disk.size(), disk.sizeBytes(), "B");
        checkArgument(
                disk.from() == null || DiskSource.parseExportName(disk.from()) != null,
                "from: \"%s\" is invalid, expected backup:ID/DISK or fork:ID/DISK",
                String.valueOf(disk.from()));
        return new DiskSpec(name, addLocation("size", () -> parseDiskBytes(size)));
    }

    /** Returns the quantity that was given either as {@code text} or as a {@code number} of {@code unit}. */
    private static @Nullable String chooseQuantity(
            String field, @Nullable String text, @Nullable Long number, String unit) {
        return number == null
                ? text
                : addLocation(field, () -> {
                    checkArgument(text == null, "given twice, also as %d %s; keep one", number, unit);
                    return number + unit;
                });
    }

    private static void checkGroupTotals(GroupSpec spec) {
        List<DiskSpec> disks = spec.listDisks();
        checkArgument(
                !disks.isEmpty() && disks.size() <= Blocks.MAX_DISK_COUNT,
                "servers: the group has %d disks, expected 1 to %d",
                disks.size(),
                Blocks.MAX_DISK_COUNT);
        Set<String> diskNames = new HashSet<>();
        for (DiskSpec disk : disks) {
            checkArgument(
                    diskNames.add(disk.name()),
                    "disk \"%s\" is defined twice: disk names are unique within a group",
                    disk.name());
        }
        // The spec travels in single log records and status replies.
        long textLength = spec.servers().stream()
                .flatMap(server -> server.parameters().entrySet().stream())
                .mapToLong(entry -> entry.getKey().length() + entry.getValue().length())
                .sum();
        checkArgument(
                textLength <= MAX_SPEC_TEXT_LENGTH,
                "parameters: %d characters in all servers exceed the limit of %d",
                textLength,
                MAX_SPEC_TEXT_LENGTH);
    }

    private static long parseMillis(String text, Duration minimum) {
        Duration duration = Units.parseDuration(text);
        checkArgument(
                duration.compareTo(minimum) >= 0 && duration.compareTo(MAX_DURATION) <= 0,
                "\"%s\" is outside the range %ds to %dh",
                text,
                minimum.toSeconds(),
                MAX_DURATION.toHours());
        return duration.toMillis();
    }

    private static long parseDiskBytes(@Nullable String text) {
        if (text == null) {
            throw new IllegalArgumentException("missing; expected a size such as 64GiB");
        }
        long sizeBytes = Units.parseBytes(text);
        checkArgument(
                sizeBytes > 0 && sizeBytes % SECTOR_BYTES == 0,
                "\"%s\" (%d bytes) is not a positive multiple of %d bytes",
                text,
                sizeBytes,
                SECTOR_BYTES);
        checkArgument(
                sizeBytes <= Blocks.MAX_DISK_BYTES,
                "\"%s\" exceeds the limit of %s",
                text,
                Units.formatBytes(Blocks.MAX_DISK_BYTES));
        return sizeBytes;
    }

    private void checkRegion(String field, String region) {
        addLocation(field, () -> {
            checkArgument(
                    regionNames.contains(region), "region \"%s\" is unknown, expected one of %s", region, regionNames);
            return region;
        });
    }

    private static int checkRank(String field, int value, int minimum) {
        return addLocation(field, () -> {
            checkArgument(
                    value >= minimum && value <= MAX_RANK,
                    "%d is outside the range %d to %d",
                    value,
                    minimum,
                    MAX_RANK);
            return value;
        });
    }

    private static Map<String, String> convertMap(String field, @Nullable Map<String, String> entries) {
        Map<String, String> sorted = new TreeMap<>(requireNonNullElse(entries, Map.of()));
        checkArgument(
                sorted.size() <= MAX_ENTRY_COUNT,
                "%s: %d entries exceed the limit of %d",
                field,
                sorted.size(),
                MAX_ENTRY_COUNT);
        sorted.forEach((key, value) -> {
            Names.checkName(field + ": key", key);
            checkArgument(
                    value != null
                            && value.length() <= MAX_VALUE_LENGTH
                            && !INVALID_CHARACTER.matcher(value).find(),
                    "%s: key \"%s\" needs a value of at most %d characters, without control characters or unpaired surrogates",
                    field,
                    key,
                    MAX_VALUE_LENGTH);
        });
        return Collections.unmodifiableMap(sorted);
    }

    /** Converts a list whose elements have unique names. */
    private static <T, R> List<R> convertList(
            String kind,
            @Nullable List<T> input,
            int maxCount,
            Function<T, @Nullable String> getName,
            BiFunction<String, T, R> convert) {
        List<T> elements = requireNonNullElse(input, List.of());
        checkArgument(
                elements.size() <= maxCount, "%ss: %d entries exceed the limit of %d", kind, elements.size(), maxCount);
        Set<String> names = new HashSet<>();
        List<R> converted = new ArrayList<>();
        for (T element : elements) {
            String pointer = "/" + kind + "s/" + converted.size();
            String name = addLocation(kind + "s[" + converted.size() + "]", pointer, () -> {
                checkArgument(element != null && getName.apply(element) != null, "name is missing");
                String validName = Names.checkName(kind, getName.apply(element));
                checkArgument(names.add(validName), "%s \"%s\" is defined twice", kind, validName);
                return validName;
            });
            converted.add(addLocation(kind + " \"" + name + "\"", pointer, () -> convert.apply(name, element)));
        }
        return List.copyOf(converted);
    }

    private static <T> T addLocation(String field, Supplier<T> conversion) {
        return addLocation(field, "/" + field, conversion);
    }

    private static <T> T addLocation(String location, String pointer, Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException exception) {
            throw new InvalidValueException(location, pointer, exception);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation library is not a dependency.
    private static void checkArgument(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new IllegalArgumentException(format.formatted(arguments));
        }
    }
}
