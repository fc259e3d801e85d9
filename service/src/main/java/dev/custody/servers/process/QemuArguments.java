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

/** The arguments that give a QEMU virtual machine its disks, size, console and monitors. */
final class QemuArguments {
    /** Guests treat an I/O error as permanent, so requests wait through any restart of the gateway. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofDays(365);

    /** The free slots of the root PCI bus, beside a display and one network card. */
    private static final int MAX_ROOT_BUS_DISK_COUNT = 28;

    private static final int DISKS_PER_BRIDGE = 30;

    private QemuArguments() {}

    /** Names hold no comma, so they cannot add a property to an option. Other text is passed as JSON. */
    static List<String> createArguments(
            ServerInstance instance, ServerSpec server, URI gateway, Path gatewaySocket, Path monitorSocket) {
        List<String> arguments = new ArrayList<>(List.of(
                "-name",
                instance.groupName() + "/" + instance.serverName(),
                "-display",
                "none",
                "-qmp",
                "unix:%s,server=on,wait=off".formatted(monitorSocket.toString().replace(",", ",,")),
                "-qmp",
                "unix:%s.qmp,server=on,wait=off".formatted(instance.serverName()),
                "-chardev",
                "file,id=custody-console,append=on,path=%s.console".formatted(instance.serverName()),
                "-serial",
                "chardev:custody-console"));
        MachineSpec machine = MachineSpec.parseServer(server);
        if (machine.memoryMebibytes() != null) {
            arguments.addAll(List.of("-m", machine.memoryMebibytes() + "M"));
        }
        if (machine.cpuCount() != null) {
            arguments.addAll(List.of("-smp", machine.cpuCount().toString()));
        }
        List<String> diskNames = server.listDiskNames();
        boolean usesBridges = diskNames.size() > MAX_ROOT_BUS_DISK_COUNT;
        for (int diskIndex = 0; diskIndex < diskNames.size(); diskIndex++) {
            String diskName = diskNames.get(diskIndex);
            String nodeName = "custody-disk-" + diskIndex;
            ObjectNode blockDevice = describeExport(gateway, gatewaySocket, instance.formatExportName(diskName))
                    .put("node-name", nodeName);
            // QEMU gives bootindex 0 to the image of a -kernel option.
            String device = "virtio-blk-pci,drive=%s,serial=%s,bootindex=%d"
                    .formatted(nodeName, machine.serialsByDisk().get(diskName), diskIndex + 1);
            arguments.addAll(List.of("-blockdev", blockDevice.toString()));
            arguments.addAll(usesBridges ? createBridgedDevice(device, diskIndex) : List.of("-device", device));
        }
        return arguments;
    }

    /** A bridge precedes its first disk. Its slot 0 is reserved for the hot-plug controller. */
    private static List<String> createBridgedDevice(String device, int diskIndex) {
        int bridgeNumber = diskIndex / DISKS_PER_BRIDGE + 1;
        int slot = diskIndex % DISKS_PER_BRIDGE + 1;
        String bridgedDevice = "%s,bus=custody-bridge-%d,addr=0x%x".formatted(device, bridgeNumber, slot);
        return slot == 1
                ? List.of(
                        "-device",
                        "pci-bridge,id=custody-bridge-%1$d,chassis_nr=%1$d".formatted(bridgeNumber),
                        "-device",
                        bridgedDevice)
                : List.of("-device", bridgedDevice);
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
