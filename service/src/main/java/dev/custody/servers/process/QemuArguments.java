package dev.custody.servers.process;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.model.MachineSpec;
import dev.custody.model.ServerSpec;
import dev.custody.security.NbdUrls;
import dev.custody.servers.ServerInstance;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The arguments that give a QEMU virtual machine its disks, size, console and monitors. */
final class QemuArguments {
    /** Guests treat an I/O error as permanent, so requests wait through any restart of the gateway. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofDays(365);

    /** The free slots of the root PCI bus, beside a display and one network card. */
    private static final int MAX_ROOT_BUS_DISK_COUNT = 28;

    /** Leaves half of the root bus to the devices of a template. */
    private static final int MAX_LIBVIRT_ROOT_BUS_DISK_COUNT = 16;

    private static final int DISKS_PER_BRIDGE = 30;

    /** Above the boot indexes that libvirt gives to the devices of a template. */
    private static final int LATE_BOOT_INDEX = 1000;

    private QemuArguments() {}

    /** Names hold no comma, so they cannot add a property to an option. Other text is escaped, or passed as JSON. */
    static List<String> createArguments(
            ServerInstance instance, ServerSpec server, URI gateway, Path gatewaySocket, Path monitorSocket) {
        List<String> arguments = new ArrayList<>(
                List.of("-name", instance.groupName() + "/" + instance.serverName(), "-display", "none"));
        arguments.addAll(createMonitor(monitorSocket));
        arguments.addAll(createMonitor(QemuTransferControl.getSocket(monitorSocket)));
        arguments.addAll(createMonitor(Path.of(instance.serverName() + ".qmp")));
        arguments.addAll(createConsole(instance, Path.of("")));
        MachineSpec machine = MachineSpec.parseServer(server);
        if (machine.memoryMebibytes() != null) {
            arguments.addAll(List.of("-m", machine.memoryMebibytes() + "M"));
        }
        if (machine.cpuCount() != null) {
            arguments.addAll(List.of("-smp", machine.cpuCount().toString()));
        }
        arguments.addAll(createDisks(
                instance,
                server,
                gateway,
                gatewaySocket,
                MAX_ROOT_BUS_DISK_COUNT,
                diskIndex -> diskIndex + 1,
                QemuArguments::formatProperties));
        return arguments;
    }

    /**
     * Returns what a domain's XML cannot express. QEMU creates the devices that are given as JSON last, so these must be JSON like
     * libvirt's, or they would take the slots of those. A null {@code consoleDirectory} adds no serial port.
     */
    static List<String> createLibvirtArguments(
            ServerInstance instance,
            ServerSpec server,
            URI gateway,
            Path gatewaySocket,
            Path monitorSocket,
            @Nullable Path consoleDirectory,
            int firstDiskBootIndex) {
        List<String> arguments = new ArrayList<>(createMonitor(monitorSocket));
        arguments.addAll(createMonitor(QemuTransferControl.getSocket(monitorSocket)));
        if (consoleDirectory != null) {
            arguments.addAll(createConsole(instance, consoleDirectory));
        }
        arguments.addAll(createDisks(
                instance,
                server,
                gateway,
                gatewaySocket,
                MAX_LIBVIRT_ROOT_BUS_DISK_COUNT,
                diskIndex -> diskIndex == 0 ? firstDiskBootIndex : LATE_BOOT_INDEX + diskIndex,
                ObjectNode::toString));
        return arguments;
    }

    /** Returns the name of the block node of the server's disk at {@code diskIndex}. */
    static String formatNodeName(int diskIndex) {
        return "custody-disk-" + diskIndex;
    }

    static String escapePath(Path path) {
        return path.toString().replace(",", ",,");
    }

    private static List<String> createMonitor(Path socket) {
        return List.of("-qmp", "unix:%s,server=on,wait=off".formatted(escapePath(socket)));
    }

    private static List<String> createConsole(ServerInstance instance, Path directory) {
        return List.of(
                "-chardev",
                "file,id=custody-console,append=on,path="
                        + escapePath(directory.resolve(instance.serverName() + ".console")),
                "-serial",
                "chardev:custody-console");
    }

    private static List<String> createDisks(
            ServerInstance instance,
            ServerSpec server,
            URI gateway,
            Path gatewaySocket,
            int maxRootBusCount,
            IntUnaryOperator getBootIndex,
            Function<ObjectNode, String> formatDevice) {
        List<String> arguments = new ArrayList<>();
        Map<String, String> serialsByDisk = MachineSpec.deriveSerials(server);
        List<String> diskNames = server.listDiskNames();
        for (int diskIndex = 0; diskIndex < diskNames.size(); diskIndex++) {
            String diskName = diskNames.get(diskIndex);
            String nodeName = formatNodeName(diskIndex);
            ObjectNode blockDevice = describeExport(gateway, gatewaySocket, instance.formatExportName(diskName))
                    .put("node-name", nodeName);
            arguments.addAll(List.of("-blockdev", blockDevice.toString()));
            // QEMU gives bootindex 0 to the image of a -kernel option.
            ObjectNode device = createObject()
                    .put("driver", "virtio-blk-pci")
                    .put("drive", nodeName)
                    .put("serial", serialsByDisk.get(diskName))
                    .put("bootindex", getBootIndex.applyAsInt(diskIndex));
            List<ObjectNode> devices =
                    diskNames.size() > maxRootBusCount ? addBridge(device, diskIndex) : List.of(device);
            devices.forEach(added -> arguments.addAll(List.of("-device", formatDevice.apply(added))));
        }
        return arguments;
    }

    /** A bridge precedes its first disk. Its slot 0 is reserved for the hot-plug controller. */
    private static List<ObjectNode> addBridge(ObjectNode device, int diskIndex) {
        int bridgeNumber = diskIndex / DISKS_PER_BRIDGE + 1;
        int slot = diskIndex % DISKS_PER_BRIDGE + 1;
        String bridgeId = "custody-bridge-" + bridgeNumber;
        device.put("bus", bridgeId).put("addr", "0x%x".formatted(slot));
        return slot == 1
                ? List.of(
                        createObject()
                                .put("driver", "pci-bridge")
                                .put("id", bridgeId)
                                .put("chassis_nr", bridgeNumber),
                        device)
                : List.of(device);
    }

    private static String formatProperties(ObjectNode device) {
        return device.propertyStream()
                .map(property -> (property.getKey().equals("driver") ? "" : property.getKey() + "=")
                        + property.getValue().asText())
                .collect(Collectors.joining(","));
    }

    /** QEMU keeps the credentials with which it started, so over TLS it could not reconnect after a rotation or expiry. */
    private static ObjectNode describeExport(URI gateway, Path gatewaySocket, String exportName) {
        ObjectNode export = createObject()
                .put("driver", "nbd")
                .put("export", exportName)
                .put("discard", "unmap")
                .put("reconnect-delay", RECONNECT_TIMEOUT.toSeconds());
        if (NbdUrls.findTlsDirectory(gateway) != null) {
            export.putObject("server").put("type", "unix").put("path", gatewaySocket.toString());
        } else {
            export.putObject("server")
                    .put("type", "inet")
                    .put("host", gateway.getHost().replaceAll("[\\[\\]]", ""))
                    .put("port", Integer.toString(gateway.getPort()));
        }
        return export;
    }

    private static ObjectNode createObject() {
        return JsonNodeFactory.instance.objectNode();
    }
}
