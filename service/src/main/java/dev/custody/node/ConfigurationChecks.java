package dev.custody.node;

import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.model.Addresses;
import dev.custody.model.Names;
import dev.custody.model.Units;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Validates a node's configuration, and reports the first problem with the line of its key. */
final class ConfigurationChecks {

    private final Path file;
    private final NodeConfiguration configuration;
    private final Map<String, String> keyByAddress = new HashMap<>();

    private ConfigurationChecks(Path file, NodeConfiguration configuration) {
        this.file = file;
        this.configuration = configuration;
    }

    static void checkConfiguration(Path file, NodeConfiguration configuration) {
        ConfigurationChecks checks = new ConfigurationChecks(file, configuration);
        checks.checkNode();
        checks.checkEnsemble();
        checks.checkAuthentication();
    }

    private void checkNode() {
        checkKey("name", () -> Names.checkName("node", configuration.name()));
        checkKey("region", () -> Names.checkName("region", configuration.region()));
        String rack = configuration.rack();
        if (rack != null) {
            checkKey("rack", () -> Names.checkName("rack", rack));
        }
        checkKey("bind_host", () -> resolveHost(configuration.bindHost()));
        checkKey("advertised_host", () -> checkDialable(configuration.advertisedHost()));
        checkPort("api_port", configuration.advertisedHost(), configuration.apiPort());
        checkPort("nbd_port", configuration.advertisedHost(), configuration.nbdPort());
        checkPort("node_port", configuration.advertisedHost(), configuration.nodePort());
        checkPort("link_port", configuration.advertisedHost(), configuration.linkPort());
        checkKey("advertised_link_address", () -> Addresses.parseAddress(configuration.advertisedLinkAddress()));
        checkKey("repair_delay", () -> Units.parseDuration(configuration.repairDelay()));
        checkKey("max_hold_duration", () -> Units.parseDuration(configuration.maxHoldDuration()));
        checkKey(
                "scrub_interval",
                () -> checkCondition(
                        Units.parseDuration(configuration.scrubInterval()).isPositive(),
                        "expected a duration above 0"));
        checkKey(
                "link_rate",
                () -> checkCondition(
                        Units.parseBitsPerSecond(configuration.linkRate())
                                >= NodeConfiguration.MIN_LINK_BITS_PER_SECOND,
                        "expected at least 1mbit"));
        configuration.drivers().keySet().forEach(name -> checkKey("drivers", () -> Names.checkName("driver", name)));
        configuration.hooks().keySet().forEach(name -> checkKey("hooks", () -> Names.checkName("hook", name)));
    }

    private void checkAuthentication() {
        checkKey(
                "bind_host",
                () -> checkCondition(
                        configuration.tlsDirectory() != null
                                || resolveHost(configuration.bindHost()).isLoopbackAddress(),
                        "without TLS a node listens only on loopback; set tls_directory, whose files `custody credentials create` writes"));
    }

    private void checkEnsemble() {
        List<ZooKeeperMember> members = configuration.zookeeperMembers();
        checkKey(
                "zookeeper_members",
                () -> checkCondition(
                        members.size() == 3 || members.size() == 5,
                        "expected 3 or 5 members, found " + members.size()));
        Set<String> names = new HashSet<>();
        for (int index = 0; index < members.size(); index++) {
            ZooKeeperMember member = members.get(index);
            String prefix = "zookeeper_members/" + index + "/";
            checkKey(prefix + "name", () -> Names.checkName("node", member.name()));
            checkKey(prefix + "name", () -> checkCondition(names.add(member.name()), "the member is listed twice"));
            checkKey(prefix + "host", () -> checkMemberHost(member));
            checkPort(prefix + "client_port", member.host(), member.clientPort());
            checkPort(prefix + "quorum_port", member.host(), member.quorumPort());
            checkPort(prefix + "election_port", member.host(), member.electionPort());
            checkPort(prefix + "recovery_port", member.host(), member.recoveryPort());
        }
    }

    /** ZooKeeper binds the host that the ensemble names for it. Other members' hosts may not resolve yet. */
    private void checkMemberHost(ZooKeeperMember member) {
        if (member.name().equals(configuration.name())) {
            checkDialable(member.host());
            InetAddress bindAddress = resolveHost(configuration.bindHost());
            checkCondition(
                    bindAddress.isAnyLocalAddress() || bindAddress.equals(resolveHost(member.host())),
                    "this node listens only on bind_host=%s; set bind_host to %s"
                            .formatted(configuration.bindHost(), member.host()));
        }
    }

    private void checkPort(String key, String host, int port) {
        checkKey(key, () -> {
            String address = Addresses.formatAddress(host, port);
            Addresses.parseAddress(address);
            String otherKey = keyByAddress.putIfAbsent(address, key);
            checkCondition(otherKey == null, "%s is also used by %s".formatted(address, otherKey));
        });
    }

    private void checkKey(String key, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException problem) {
            throw YamlFiles.createValueError(file, "/" + key, String.valueOf(problem.getMessage()));
        }
    }

    private static void checkDialable(String host) {
        checkCondition(
                !resolveHost(host).isAnyLocalAddress(),
                "other nodes cannot connect to %s; set an address of this machine".formatted(host));
    }

    private static InetAddress resolveHost(String host) {
        checkCondition(!host.isBlank(), "the host is empty");
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException exception) {
            throw new IllegalArgumentException("host \"%s\" cannot be resolved".formatted(host), exception);
        }
    }

    private static void checkCondition(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
