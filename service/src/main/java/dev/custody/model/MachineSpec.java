package dev.custody.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The virtual machine that a server describes. A null value leaves the choice to the driver's command. */
public record MachineSpec(
        @Nullable Long memoryMebibytes, @Nullable Integer cpuCount, Map<String, String> serialsByDisk) {
    /** A guest of QEMU 7.2 with SeaBIOS boots with this many disks, and does not with twice as many. */
    public static final int MAX_DISK_COUNT = 120;

    private static final Set<String> PARAMETER_NAMES = Set.of("memory", "cpus");
    private static final Pattern CPU_COUNT = Pattern.compile("[1-9][0-9]{0,3}");
    /** The limit of a virtio disk's serial number. */
    private static final int MAX_SERIAL_LENGTH = 20;

    private static final int SERIAL_HASH_LENGTH = 8;

    /** Parameters come through the API, so only these two reach a command line, as numbers. */
    public static MachineSpec parseServer(ServerSpec server) {
        for (String name : server.parameters().keySet()) {
            if (!PARAMETER_NAMES.contains(name)) {
                throw new IllegalArgumentException(
                        "parameter \"%s\" is unknown to a qemu or libvirt driver, which accepts memory and cpus"
                                .formatted(name));
            }
        }
        if (server.disks().size() > MAX_DISK_COUNT) {
            throw new IllegalArgumentException("%d disks exceed a virtual machine's limit of %d"
                    .formatted(server.disks().size(), MAX_DISK_COUNT));
        }
        String memory = server.parameters().get("memory");
        String cpus = server.parameters().get("cpus");
        return new MachineSpec(
                memory == null ? null : parseMebibytes(memory),
                cpus == null ? null : parseCpuCount(cpus),
                deriveSerials(server));
    }

    /** A disk's serial is the start of its name. If an earlier disk has that one, its end is a hash of the name. */
    public static Map<String, String> deriveSerials(ServerSpec server) {
        Map<String, String> serialsByDisk = new LinkedHashMap<>();
        Set<String> prefixes = new HashSet<>();
        for (String name : server.listDiskNames()) {
            String prefix = name.substring(0, Math.min(MAX_SERIAL_LENGTH, name.length()));
            serialsByDisk.put(name, prefixes.add(prefix) ? prefix : deriveHashedSerial(name));
        }
        return serialsByDisk;
    }

    /** No name contains a plus sign, and udev keeps it in a link's name. */
    private static String deriveHashedSerial(String diskName) {
        String hash = UUID.nameUUIDFromBytes(diskName.getBytes(UTF_8)).toString();
        return diskName.substring(0, MAX_SERIAL_LENGTH - SERIAL_HASH_LENGTH - 1) + "+"
                + hash.substring(0, SERIAL_HASH_LENGTH);
    }

    private static long parseMebibytes(String text) {
        long mebibytes;
        try {
            mebibytes = Units.parseBytes(text) >> 20;
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("parameter memory: " + exception.getMessage(), exception);
        }
        if (mebibytes == 0) {
            throw new IllegalArgumentException("parameter memory: \"%s\" is less than 1MiB".formatted(text));
        }
        return mebibytes;
    }

    private static int parseCpuCount(String text) {
        if (!CPU_COUNT.matcher(text).matches()) {
            throw new IllegalArgumentException("parameter cpus: \"%s\" is not a count from 1 to 9999".formatted(text));
        }
        return Integer.parseInt(text);
    }
}
