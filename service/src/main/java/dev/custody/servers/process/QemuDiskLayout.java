package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Reads the PCI address of each of a machine's disks. QEMU gives a device the next free slot, so the addresses depend on all that a
 * driver's command, its wrapper script or its template adds, and a migration matches devices by address alone.
 */
record QemuDiskLayout(QemuMonitor monitor) {
    /** Devices from the command line are below this path, in the QEMU object model. The root bus is not. */
    private static final String ADDED_DEVICE_PREFIX = "/machine/peripheral";

    /** {@code diskNames} are in the order of the machine's arguments. */
    String describeDisks(List<String> diskNames) throws IOException {
        Map<String, String> backendPathsByNode = new HashMap<>();
        for (JsonNode block : monitor.runCommand("query-block")) {
            backendPathsByNode.put(
                    block.path("inserted").path("node-name").asText(),
                    block.path("qdev").asText());
        }
        var description = new StringJoiner(" ");
        for (int diskIndex = 0; diskIndex < diskNames.size(); diskIndex++) {
            String backendPath = backendPathsByNode.get(QemuArguments.formatNodeName(diskIndex));
            if (backendPath == null) {
                throw new IOException("the machine has no device for disk=" + diskNames.get(diskIndex));
            }
            description.add(diskNames.get(diskIndex) + "=" + readAddress(getParentPath(backendPath)));
        }
        return description.toString();
    }

    /** Returns the device and function numbers of each bridge above the device, and then its own. */
    private String readAddress(String devicePath) throws IOException {
        String busPath = readProperty(devicePath, "parent_bus");
        String busAddress = busPath.startsWith(ADDED_DEVICE_PREFIX) ? readAddress(getParentPath(busPath)) : "";
        return busAddress + "/" + readProperty(devicePath, "addr");
    }

    private String readProperty(String objectPath, String propertyName) throws IOException {
        return monitor.runCommand("qom-get", Map.of("path", objectPath, "property", propertyName))
                .asText();
    }

    private static String getParentPath(String objectPath) {
        return objectPath.substring(0, objectPath.lastIndexOf('/'));
    }
}
