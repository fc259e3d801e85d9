package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.model.DriverType;
import dev.custody.model.GroupSpec;
import dev.custody.model.MachineSpec;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.RegionHosts.Host;
import dev.custody.model.ServerSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that a region can start a group's managed servers. A check returns null if it can. */
public record ServerCheck(RegionHosts region) {
    /** A host that is down passes, because it may be back before a server must start. */
    public @Nullable Refusal checkAppliedSpec(GroupSpec spec, @Nullable GroupSpec previousSpec) {
        Refusal refusal = checkEachHost(spec, this::checkDriver);
        if (refusal != null || previousSpec == null) {
            return refusal;
        }
        Map<String, ServerSpec> previousServers =
                previousSpec.servers().stream().collect(Collectors.toMap(ServerSpec::name, Function.identity()));
        return checkEachHost(
                spec, (server, host) -> checkSerialsKept(server, previousServers.get(server.name()), host));
    }

    /** Every refusal has the same reason, under which a request can be repeated. */
    @Nullable
    Refusal checkFailoverTarget(GroupSpec spec) {
        Refusal refusal = checkEachHost(spec, this::checkDriver);
        return refusal != null
                ? new Refusal(RefusalReason.SERVER_CANNOT_START, refusal.message())
                : checkEachHost(spec, this::checkLiveness);
    }

    private @Nullable Refusal checkEachHost(GroupSpec spec, BiFunction<ServerSpec, Host, @Nullable Refusal> check) {
        for (ServerSpec server : spec.servers()) {
            if (server.driver() == null) {
                continue;
            }
            List<Host> hosts = region.listPossibleHosts(server);
            String hostName = region.findHostName(server);
            if (hosts.isEmpty() && hostName != null) {
                return refuseStart(
                        RefusalReason.SERVER_CANNOT_START,
                        server,
                        hostName,
                        "the region has no such node. Next: correct hosts in the group file, and apply it");
            }
            for (Host host : hosts) {
                Refusal refusal = check.apply(server, host);
                if (refusal != null) {
                    return refusal;
                }
            }
        }
        return null;
    }

    private @Nullable Refusal checkDriver(ServerSpec server, Host host) {
        DriverType type = findDriverType(server, host);
        if (type == null) {
            return refuseStart(
                    RefusalReason.UNKNOWN_DRIVER,
                    server,
                    host.name(),
                    "it has driver %s, and the node defines only %s. Next: correct driver or hosts, or add the driver to the node's configuration"
                            .formatted(
                                    server.driver(),
                                    new TreeSet<>(host.driverTypes().keySet())));
        }
        try {
            type.checkServer(server);
            return null;
        } catch (IllegalArgumentException exception) {
            return refuseStart(
                    RefusalReason.SERVER_CANNOT_START,
                    server,
                    host.name(),
                    exception.getMessage() + ". Next: correct the group file, and apply it");
        }
    }

    private @Nullable Refusal checkLiveness(ServerSpec server, Host host) {
        return host.live() && !host.isShuttingDown()
                ? null
                : refuseStart(
                        RefusalReason.SERVER_CANNOT_START,
                        server,
                        host.name(),
                        host.live()
                                ? "the host is shutting down. Next: run `custody node stop-servers --cancel` there, or name another node in hosts"
                                : "the node is down. Next: start it, or name another node in hosts");
    }

    /** A guest finds its disks by their serials, which depend on the disks' order where names share a prefix. */
    private static @Nullable Refusal checkSerialsKept(ServerSpec server, @Nullable ServerSpec previous, Host host) {
        if (previous == null
                || previous.disks().equals(server.disks())
                || findDriverType(server, host) != DriverType.QEMU
                || previous.driver() == null) {
            return null;
        }
        Map<String, String> serials = MachineSpec.deriveSerials(server);
        for (var previousSerial : MachineSpec.deriveSerials(previous).entrySet()) {
            String serial = serials.get(previousSerial.getKey());
            if (serial != null && !serial.equals(previousSerial.getValue())) {
                return new Refusal(
                        RefusalReason.INVALID_SPEC_CHANGE,
                        "the serial of disk %s of server %s would change from %s to %s. Next: among the disks whose names start with the same 20 characters, keep the first one first"
                                .formatted(previousSerial.getKey(), server.name(), previousSerial.getValue(), serial));
            }
        }
        return null;
    }

    private static @Nullable DriverType findDriverType(ServerSpec server, Host host) {
        return host.driverTypes().get(Objects.requireNonNull(server.driver()));
    }

    private Refusal refuseStart(RefusalReason reason, ServerSpec server, String hostName, String cause) {
        return new Refusal(
                reason,
                "server %s cannot start on node %s of region %s: %s"
                        .formatted(server.name(), hostName, region.regionName(), cause));
    }
}
