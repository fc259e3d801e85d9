package dev.custody.servers.process;

import java.time.Duration;
import java.util.List;

/**
 * A process driver from the node's configuration.
 *
 * @param command the program and its arguments, executed without a shell
 * @param stopGrace the time between SIGTERM and SIGKILL
 */
public record ProcessDefinition(List<String> command, Duration stopGrace) {
    public static final Duration DEFAULT_STOP_GRACE = Duration.ofSeconds(10);

    public ProcessDefinition {
        if (command.isEmpty()) {
            throw new IllegalArgumentException("a process driver's command must not be empty");
        }
        command = List.copyOf(command);
    }
}
