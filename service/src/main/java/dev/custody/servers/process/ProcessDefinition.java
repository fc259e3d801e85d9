package dev.custody.servers.process;

import java.time.Duration;
import java.util.List;

/**
 * A driver from the node's configuration.
 *
 * @param command the program and its arguments, executed without a shell
 * @param stopGrace the time between the request to stop and SIGKILL
 */
public record ProcessDefinition(Type type, List<String> command, Duration stopGrace) {
    /** How a server learns of its disks, and is asked to stop. */
    public enum Type {
        /** Environment variables, and SIGTERM. */
        PROCESS(Duration.ofSeconds(10)),
        /** Arguments that are appended to the command, and the guest's power button. */
        QEMU(Duration.ofSeconds(90));

        private final Duration defaultStopGrace;

        Type(Duration defaultStopGrace) {
            this.defaultStopGrace = defaultStopGrace;
        }

        public Duration getDefaultStopGrace() {
            return defaultStopGrace;
        }
    }

    public ProcessDefinition {
        if (command.isEmpty()) {
            throw new IllegalArgumentException("a driver's command must not be empty");
        }
        command = List.copyOf(command);
    }
}
