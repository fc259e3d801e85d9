package dev.custody.servers.process;

import java.nio.file.Path;

/** A live process of a managed server. {@code workingDirectory} also holds the server's log file. */
public record ManagedProcess(String groupName, String serverName, long epoch, long pid, Path workingDirectory) {}
