package dev.custody.servers.process;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.model.DiskSpec;
import dev.custody.model.ServerSpec;
import dev.custody.model.Units;
import dev.custody.security.NbdUrls;
import dev.custody.servers.ServerInstance;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The arguments that give a QEMU virtual machine its disks, size, console and monitors. */
final class QemuArguments {
    /** Guests treat an I/O error as permanent, so requests wait through any restart of the gateway. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofDays(365);

    private static final Pattern CPU_COUNT = Pattern.compile("[1-9][0-9]{0,3}");

    /** The limit of a virtio disk's serial number. */
    private static final int MAX_SERIAL_LENGTH = 20;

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
        server.parameters().forEach((name, value) -> arguments.addAll(convertParameter(name, value)));
        for (int diskIndex = 0; diskIndex < server.disks().size(); diskIndex++) {
            DiskSpec disk = server.disks().get(diskIndex);
            String nodeName = "custody-disk-" + diskIndex;
            ObjectNode blockDevice = describeExport(gateway, gatewaySocket, instance.formatExportName(disk.name()))
                    .put("node-name", nodeName);

            String serial = disk.name()
                    .substring(0, Math.min(MAX_SERIAL_LENGTH, disk.name().length()));
            arguments.addAll(List.of(
                    "-blockdev",
                    blockDevice.toString(),
                    "-device",
                    "virtio-blk-pci,drive=%s,serial=%s,bootindex=%d".formatted(nodeName, serial, diskIndex)));
        }
        return arguments;
    }

    /** Parameters come through the API, so only these two reach the command line, as numbers. */
    private static List<String> convertParameter(String name, String value) {
        if (name.equals("memory")) {
            return List.of("-m", (Units.parseBytes(value) >> 20) + "M");
        }
        if (name.equals("cpus") && CPU_COUNT.matcher(value).matches()) {
            return List.of("-smp", value);
        }
        throw new IllegalArgumentException(
                "parameter %s=\"%s\" is invalid for a qemu driver, which accepts memory (a size) and cpus (a count)"
                        .formatted(name, value));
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
