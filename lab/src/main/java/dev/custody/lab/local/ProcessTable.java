package dev.custody.lab.local;

import dev.custody.config.YamlFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops a cluster's nodes, link emulators and witness by name, and keeps {@code cluster.json} current. It caches
 * nothing, so any number of commands and threads may work on one cluster.
 */
final class ProcessTable {
    private static final int LOG_TAIL_LINE_COUNT = 30;

    /** A file lock excludes only other processes. */
    private static final Object UPDATE_MONITOR = new Object();

    @FunctionalInterface
    private interface StateUpdate {
        ClusterState applyTo(ClusterState state) throws IOException;
    }

    private final ClusterLayout layout;

    ProcessTable(ClusterLayout layout) {
        this.layout = layout;
    }

    ClusterState readState() {
        return YamlFiles.read(layout.getStateFile(), ClusterState.class);
    }

    @Nullable
    DetachedProcess findLiveProcess(String processName) throws IOException {
        DetachedProcess process = readState().findProcess(processName);
        return process != null && process.isAlive() ? process : null;
    }

    /** Throws, with the end of its log, if the process has exited. */
    void checkAlive(String processName) throws IOException {
        if (findLiveProcess(processName) == null) {
            throw createFailure(processName, "has exited");
        }
    }

    /** Does nothing if the process is alive. */
    void startProcess(String processName) throws IOException {
        List<String> command = buildCommand(processName);
        updateState(state -> findLiveProcess(processName) != null
                ? state
                : state.withProcess(
                        processName,
                        DetachedProcess.startProcess(command, layout.directory(), layout.getLogFile(processName))));
    }

    void killProcesses(List<String> processNames) throws IOException {
        DetachedProcess.killProcesses(listLiveProcesses(processNames));
        clearExitedProcesses(processNames);
    }

    void terminateProcesses(List<String> processNames, Duration gracePeriod) throws IOException {
        DetachedProcess.terminateProcesses(listLiveProcesses(processNames), gracePeriod);
        clearExitedProcesses(processNames);
    }

    IOException createFailure(String processName, String problem) throws IOException {
        Path logFile = layout.getLogFile(processName);
        List<String> lines = Files.exists(logFile)
                ? new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                        .lines()
                        .toList()
                : List.of();
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
        return new IOException(
                "%s %s. The end of %s:%n%s".formatted(processName, problem, logFile, String.join("\n", tail)));
    }

    private List<String> buildCommand(String processName) {
        Path configurationFile = layout.getConfigurationFile(processName);
        if (processName.equals(LocalWitness.NAME)) {
            return JavaCommands.buildCliCommand("witness", "run", "--config", configurationFile.toString());
        }
        return processName.equals(ClusterLayout.LINK_NAME) || LocalWitness.PROCESS_NAMES.contains(processName)
                ? JavaCommands.buildLinkCommand(configurationFile)
                : JavaCommands.buildNodeCommand(configurationFile, layout.getNodeJvmOptionsFile());
    }

    private List<DetachedProcess> listLiveProcesses(List<String> processNames) throws IOException {
        List<DetachedProcess> processes = new ArrayList<>();
        for (String processName : processNames) {
            DetachedProcess process = findLiveProcess(processName);
            if (process != null) {
                processes.add(process);
            }
        }
        return processes;
    }

    private void clearExitedProcesses(List<String> processNames) throws IOException {
        updateState(state -> {
            ClusterState newState = state;
            for (String processName : processNames) {
                newState = newState.withProcess(processName, findLiveProcess(processName));
            }
            return newState;
        });
    }

    private void updateState(StateUpdate update) throws IOException {
        synchronized (UPDATE_MONITOR) {
            try (FileChannel lockFile = FileChannel.open(
                            layout.getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lockFile.lock()) {
                YamlFiles.write(layout.getStateFile(), update.applyTo(readState()));
            }
        }
    }
}
