package dev.custody.lab.local;

import dev.custody.servers.process.ProcessSessions;
import dev.custody.servers.process.ProcessStatus;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A process that outlives the command that started it.
 *
 * @param processStart the machine's boot ID and the start time since that boot, so a reused pid is never signalled
 */
public record DetachedProcess(long pid, String processStart) {
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

    enum Signal {
        TERM,
        KILL,
        STOP,
        CONT
    }

    /** Returns null if the process exited at once. It gets its own session, and so no signal from the terminal. */
    static @Nullable DetachedProcess startProcess(List<String> command, Path workingDirectory, Path logFile)
            throws IOException {
        return findProcess(ProcessSessions.createProcessBuilder(command, workingDirectory, logFile)
                .start()
                .pid());
    }

    /** Returns the live process that has {@code pid} now, or null. */
    static @Nullable DetachedProcess findProcess(long pid) throws IOException {
        ProcessStatus status = ProcessStatus.findProcess(pid);
        return status == null || status.zombie()
                ? null
                : new DetachedProcess(pid, ProcessStatus.readMachineBootId() + "/" + status.startTicks());
    }

    /** Sends SIGTERM, then SIGKILL after {@code gracePeriod}, and returns when all the processes have exited. */
    static void terminateProcesses(Collection<DetachedProcess> processes, Duration gracePeriod) throws IOException {
        for (DetachedProcess process : processes) {
            process.sendSignal(Signal.TERM);
            if (process.isPaused()) {
                process.sendSignal(Signal.CONT);
            }
        }
        if (!Polling.waitUntil(gracePeriod, () -> haveAllExited(processes))) {
            killProcesses(processes);
        }
    }

    /** Sends SIGKILL to all the processes, and returns when they have exited. */
    static void killProcesses(Collection<DetachedProcess> processes) throws IOException {
        for (DetachedProcess process : processes) {
            process.sendSignal(Signal.KILL);
        }
        if (!Polling.waitUntil(KILL_TIMEOUT, () -> haveAllExited(processes))) {
            throw new IOException("one of %s is alive %s after SIGKILL".formatted(processes, KILL_TIMEOUT));
        }
    }

    public boolean isAlive() throws IOException {
        return equals(findProcess(pid));
    }

    boolean isPaused() throws IOException {
        ProcessStatus status = ProcessStatus.findProcess(pid);
        return status != null && status.paused() && isAlive();
    }

    /** Does nothing if the process has exited. */
    void sendSignal(Signal signal) throws IOException {
        if (!isAlive()) {
            return;
        }
        switch (signal) {
            case TERM -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
            case KILL -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
            case STOP, CONT -> sendSignalThroughShell(signal);
        }
    }

    /** Java has no API for other signals, and the shell's built-in kill exists where kill(1) is not installed. */
    private void sendSignalThroughShell(Signal signal) throws IOException {
        Process shell = new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signal.name(), Long.toString(pid))
                .redirectError(Redirect.DISCARD)
                .start();
        if (shell.onExit().join().exitValue() != 0 && isAlive()) {
            throw new IOException("cannot send SIG%s to pid=%d".formatted(signal, pid));
        }
    }

    private static boolean haveAllExited(Collection<DetachedProcess> processes) throws IOException {
        for (DetachedProcess process : processes) {
            if (process.isAlive()) {
                return false;
            }
        }
        return true;
    }
}
