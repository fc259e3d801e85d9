package dev.custody.node;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.model.Addresses;
import dev.custody.model.DriverType;
import dev.custody.model.Units;
import dev.custody.servers.process.CommandDefinition;
import dev.custody.servers.process.FreezeDefinition;
import dev.custody.servers.process.LibvirtTemplate;
import dev.custody.servers.process.ProcessDefinition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration file, whose keys are these components in snake_case. docs/reference/configuration.md describes them.
 *
 * @param rack the failure domain; a group's replicas are placed in different ones
 * @param tlsDirectory null turns TLS off, which is allowed only on loopback
 * @param advertisedHost how the region's other nodes and clients reach this one
 * @param nodePort traffic within the region
 * @param linkPort traffic from the peer region
 * @param advertisedLinkAddress the HOST:PORT that the peer region dials
 * @param storage false for a gateway that holds no replica
 * @param zookeeperMembers the region's ensemble, identical on all its nodes; a node listed by name embeds a member
 * @param repairDelay how long a node may be absent before this node, as the controller, replaces its replicas
 * @param scrubInterval the pause before each pass that verifies all stored blocks
 * @param linkRate the most that the whole region sends to its peer, such as {@code 10gbit}
 * @param maxHoldDuration the longest hold that no request can end
 */
@JsonIgnoreProperties("skip_unchanged_blocks") // A key of 0.1.0. Compression against the base has its effect.
public record NodeConfiguration(
        String name,
        String region,
        @Nullable String rack,
        Path dataDirectory,
        Path tokensFile,
        @Nullable Path tlsDirectory,
        String bindHost,
        String advertisedHost,
        int apiPort,
        int nbdPort,
        int nodePort,
        int linkPort,
        String advertisedLinkAddress,
        boolean storage,
        List<ZooKeeperMember> zookeeperMembers,
        Map<String, Driver> drivers,
        Map<String, Hook> hooks,
        String repairDelay,
        String scrubInterval,
        String linkRate,
        String maxHoldDuration) {
    public static final String DEFAULT_REPAIR_DELAY = "5m";
    public static final String DEFAULT_SCRUB_INTERVAL = "6h";
    public static final String DEFAULT_LINK_RATE = "10gbit";
    public static final String DEFAULT_MAX_HOLD_DURATION = "90d";
    public static final long MIN_LINK_BITS_PER_SECOND = 1_000_000;
    private static final String DEFAULT_READY_TIMEOUT = "5m";
    private static final String DEFAULT_HOOK_TIMEOUT = "1m";
    private static final Duration MAX_COMMAND_TIMEOUT = Duration.ofHours(24);
    private static final String DEFAULT_BIND_HOST = "127.0.0.1";

    /** A server driver. {@code type} is {@code process}, {@code qemu} or {@code libvirt}, which has a {@code template}; {@code stopGrace} is a duration such as {@code 10s}. */
    public record Driver(
            String type,
            List<String> command,
            @Nullable String stopGrace,
            @Nullable List<String> readyCommand,
            @Nullable String readyTimeout,
            @Nullable List<String> freezeCommand,
            @Nullable List<String> thawCommand,
            @Nullable String template) {
        public Driver(String type, List<String> command, @Nullable String stopGrace) {
            this(type, command, stopGrace, null, null, null, null, null);
        }

        public Driver {
            if ((freezeCommand != null || thawCommand != null)
                    && (freezeCommand == null
                            || freezeCommand.isEmpty()
                            || thawCommand == null
                            || thawCommand.isEmpty())) {
                throw new IllegalArgumentException("freeze_command and thaw_command must both name a program");
            }
            if (readyCommand != null) {
                var _ = createCommand("ready_", readyCommand, requireNonNullElse(readyTimeout, DEFAULT_READY_TIMEOUT));
            } else if (readyTimeout != null) {
                throw new IllegalArgumentException("ready_timeout applies only together with ready_command");
            }
            if (type.equals("libvirt") != (template != null)) {
                throw new IllegalArgumentException(
                        "template is required with type libvirt, and applies to no other type");
            }
            if (template != null) {
                var _ = new LibvirtTemplate(template);
            }
            if (!List.of("process", "qemu", "libvirt").contains(type)) {
                throw new IllegalArgumentException(
                        "type=\"%s\" is unknown; expected process, qemu or libvirt".formatted(type));
            }
            if (command.isEmpty()) {
                throw new IllegalArgumentException("command must name a program");
            }
            if (stopGrace != null) {
                Units.parseDuration(stopGrace);
            }
        }

        @Nullable
        CommandDefinition findProbe() {
            return readyCommand == null
                    ? null
                    : createCommand("ready_", readyCommand, requireNonNullElse(readyTimeout, DEFAULT_READY_TIMEOUT));
        }

        @Nullable
        FreezeDefinition findFreeze() {
            return freezeCommand == null || thawCommand == null
                    ? null
                    : new FreezeDefinition(freezeCommand, thawCommand);
        }

        ProcessDefinition toDefinition() {
            DriverType driverType = type.equals("process") ? DriverType.PROCESS : DriverType.QEMU;
            return new ProcessDefinition(
                    driverType,
                    command,
                    stopGrace == null ? driverType.getDefaultStopGrace() : Units.parseDuration(stopGrace),
                    template == null ? null : new LibvirtTemplate(template));
        }
    }

    /** A command that runs once a group's servers are ready. It is killed after {@code timeout}, and repeated until it succeeds. */
    public record Hook(List<String> command, @Nullable String timeout) {
        public Hook {
            var _ = createCommand("", command, requireNonNullElse(timeout, DEFAULT_HOOK_TIMEOUT));
        }

        CommandDefinition toDefinition() {
            return createCommand("", command, requireNonNullElse(timeout, DEFAULT_HOOK_TIMEOUT));
        }
    }

    private static CommandDefinition createCommand(String keyPrefix, List<String> command, String timeoutText) {
        if (command.isEmpty()) {
            throw new IllegalArgumentException(keyPrefix + "command must name a program");
        }
        Duration timeout = Units.parseDuration(timeoutText);
        if (!timeout.isPositive() || timeout.compareTo(MAX_COMMAND_TIMEOUT) > 0) {
            throw new IllegalArgumentException("%stimeout=\"%s\" must be above 0 and at most %dh"
                    .formatted(keyPrefix, timeoutText, MAX_COMMAND_TIMEOUT.toHours()));
        }
        return new CommandDefinition(List.copyOf(command), timeout);
    }

    public Duration findLongestStopGrace() {
        return drivers.values().stream()
                .map(driver -> driver.toDefinition().stopGrace())
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** Reads and validates a file. Relative paths in it start at the file's directory. */
    public static NodeConfiguration load(Path file) {
        NodeConfiguration configuration = YamlFiles.read(file, NodeConfiguration.class);
        ConfigurationChecks.checkConfiguration(file, configuration);
        return configuration.resolvePaths(file.toAbsolutePath());
    }

    @JsonCreator
    static NodeConfiguration applyDefaults(
            @JsonProperty("name") String name,
            @JsonProperty("region") String region,
            @JsonProperty("rack") @Nullable String rack,
            @JsonProperty("data_directory") Path dataDirectory,
            @JsonProperty("tokens_file") Path tokensFile,
            @JsonProperty("tls_directory") @Nullable Path tlsDirectory,
            @JsonProperty("bind_host") @Nullable String bindHost,
            @JsonProperty("advertised_host") @Nullable String advertisedHost,
            @JsonProperty("api_port") int apiPort,
            @JsonProperty("nbd_port") int nbdPort,
            @JsonProperty("node_port") int nodePort,
            @JsonProperty("link_port") int linkPort,
            @JsonProperty("advertised_link_address") @Nullable String advertisedLinkAddress,
            @JsonProperty("storage") @Nullable Boolean storage,
            @JsonProperty("zookeeper_members") List<ZooKeeperMember> zookeeperMembers,
            @JsonProperty("drivers") @Nullable Map<String, Driver> drivers,
            @JsonProperty("hooks") @Nullable Map<String, Hook> hooks,
            @JsonProperty("repair_delay") @Nullable String repairDelay,
            @JsonProperty("scrub_interval") @Nullable String scrubInterval,
            @JsonProperty("link_rate") @Nullable String linkRate,
            @JsonProperty("max_hold_duration") @Nullable String maxHoldDuration) {
        String effectiveBindHost = requireNonNullElse(bindHost, DEFAULT_BIND_HOST);
        String effectiveAdvertisedHost = requireNonNullElse(advertisedHost, effectiveBindHost);
        return new NodeConfiguration(
                name,
                region,
                rack,
                dataDirectory,
                tokensFile,
                tlsDirectory,
                effectiveBindHost,
                effectiveAdvertisedHost,
                apiPort,
                nbdPort,
                nodePort,
                linkPort,
                requireNonNullElse(advertisedLinkAddress, Addresses.formatAddress(effectiveAdvertisedHost, linkPort)),
                requireNonNullElse(storage, true),
                zookeeperMembers,
                requireNonNullElse(drivers, Map.of()),
                requireNonNullElse(hooks, Map.of()),
                requireNonNullElse(repairDelay, DEFAULT_REPAIR_DELAY),
                requireNonNullElse(scrubInterval, DEFAULT_SCRUB_INTERVAL),
                requireNonNullElse(linkRate, DEFAULT_LINK_RATE),
                requireNonNullElse(maxHoldDuration, DEFAULT_MAX_HOLD_DURATION));
    }

    String formatAdvertisedAddress(int port) {
        return Addresses.formatAddress(advertisedHost, port);
    }

    private NodeConfiguration resolvePaths(Path file) {
        return new NodeConfiguration(
                name,
                region,
                rack,
                file.resolveSibling(dataDirectory),
                file.resolveSibling(tokensFile),
                tlsDirectory == null ? null : file.resolveSibling(tlsDirectory),
                bindHost,
                advertisedHost,
                apiPort,
                nbdPort,
                nodePort,
                linkPort,
                advertisedLinkAddress,
                storage,
                zookeeperMembers,
                drivers,
                hooks,
                repairDelay,
                scrubInterval,
                linkRate,
                maxHoldDuration);
    }
}
