package dev.custody.servers.process;

import java.time.Duration;
import java.util.List;

/** A probe or a hook from the node's configuration. {@code command} is executed without a shell. */
public record CommandDefinition(List<String> command, Duration timeout) {}
