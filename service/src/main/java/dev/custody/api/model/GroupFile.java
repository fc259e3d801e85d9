package dev.custody.api.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.custody.model.GroupSpec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group file.
 * Nothing in it is checked, so any component may be null, until {@link GroupFileValidator} has accepted it.
 */
public record GroupFile(@Nullable List<Group> groups) {
    /**
     * {@code activeRegion} matters only at creation. {@code rpo} and {@code autoTakeover} are durations such as {@code 60s}.
     * They can be given in milliseconds instead, so that a {@link GroupSpec} in a response can be applied again.
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Group(
            @Nullable String name,
            @Nullable String activeRegion,
            @Nullable Integer priority,
            @Nullable String rpo,
            GroupSpec.@Nullable RpoPolicy rpoPolicy,
            @Nullable Map<String, String> labels,
            @Nullable List<Server> servers,
            @Nullable String autoTakeover,
            @Nullable Long rpoMillis,
            @Nullable Long autoTakeoverMillis,
            @Nullable Boolean splitMirroring,
            @Nullable Limits limits,
            @Nullable List<Schedule> recoveryPoints,
            @Nullable List<String> startAfter,

            GroupSpec.@Nullable OnIsolation onIsolation) {
        public Group(
                @Nullable String name,
                @Nullable String activeRegion,
                @Nullable Integer priority,
                @Nullable String rpo,
                GroupSpec.@Nullable RpoPolicy rpoPolicy,
                @Nullable Map<String, String> labels,
                @Nullable List<Server> servers) {
            this(
                    name,
                    activeRegion,
                    priority,
                    rpo,
                    rpoPolicy,
                    labels,
                    servers,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null);
        }
    }

    /** Both apply per second. {@code bandwidth} is a size such as {@code 200MB}. {@code bandwidthBytes} can take its place. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Limits(
            @Nullable Long iops,
            @Nullable String bandwidth,
            @Nullable Long bandwidthBytes) {}

    /** {@code every} and {@code keep} are durations such as {@code 1h}. They can be given in milliseconds instead. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Schedule(
            @Nullable String every,
            @Nullable String keep,
            @Nullable Long everyMillis,
            @Nullable Long keepMillis,
            @Nullable Boolean quiesce) {}

    /** {@code hosts} names the node that runs the server, by region. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Server(
            @Nullable String name,
            @Nullable Integer bootOrder,
            @Nullable String driver,
            @Nullable Map<String, String> parameters,
            @Nullable Map<String, String> hosts,
            @Nullable List<Disk> disks) {}

    /** {@code size} is a size such as {@code 64GiB}. {@code sizeBytes} can take its place. {@code from} is a backup's export name, and matters only when the disk is created. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Disk(
            @Nullable String name,
            @Nullable String size,
            @Nullable Long sizeBytes,
            @Nullable String from) {
        public Disk(@Nullable String name, @Nullable String size) {
            this(name, size, null, null);
        }
    }
}
