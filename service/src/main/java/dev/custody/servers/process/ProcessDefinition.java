package dev.custody.servers.process;

import dev.custody.model.DriverType;
import java.time.Duration;
import java.util.List;

/**
 * A driver from the node's configuration.
 *
 * @param command the program and its arguments, executed without a shell
 * @param stopGrace the time between the request to stop and SIGKILL
 */
public record ProcessDefinition(DriverType type, List<String> command, Duration stopGrace) {
    public ProcessDefinition {
        if (command.isEmpty()) {
            throw new IllegalArgumentException("a driver's command must not be empty");
        }
        command = List.copyOf(command);
    }
}
