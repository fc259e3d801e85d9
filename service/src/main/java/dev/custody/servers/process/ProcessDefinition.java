package dev.custody.servers.process;

import dev.custody.model.DriverType;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A driver from the node's configuration.
 *
 * @param command the program and its arguments, executed without a shell
 * @param stopGrace the time between the request to stop and SIGKILL
 * @param template null unless libvirt starts the virtual machine; {@code command} is then {@code virsh} with its options
 */
public record ProcessDefinition(
        DriverType type,
        List<String> command,
        Duration stopGrace,
        @Nullable LibvirtTemplate template) {
    public ProcessDefinition(DriverType type, List<String> command, Duration stopGrace) {
        this(type, command, stopGrace, null);
    }

    public ProcessDefinition {
        if (command.isEmpty()) {
            throw new IllegalArgumentException("a driver's command must not be empty");
        }
        command = List.copyOf(command);
    }

    /** The stop grace is omitted, because it does not shape the server. */
    UUID computeDigest() {
        String text =
                String.join("\0", type.name(), template == null ? "" : template.xml(), String.join("\0", command));
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
