package dev.custody.servers.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A process as {@code /proc/PID/stat} describes it. {@link ProcessHandle} knows neither sessions nor zombies, and its
 * start time moves with the wall clock.
 *
 * @param startTicks clock ticks from the machine's boot to the process's start
 * @param zombie all its threads have exited, and so its ports and file locks are free
 */
public record ProcessStatus(long pid, long parentPid, long sessionId, long startTicks, boolean zombie, boolean paused) {
    private static final Path PROC_DIRECTORY = Path.of("/proc");

    // Indexes among the fields after the command name, which are fields 3, 4, 6, 20 and 22 in proc_pid_stat(5).
    private static final int STATE_INDEX = 0;
    private static final int PARENT_INDEX = 1;
    private static final int SESSION_INDEX = 3;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TIME_INDEX = 19;

    /** Returns null if there is no such process. */
    public static @Nullable ProcessStatus findProcess(long pid) throws IOException {
        String text = readProcessFile(pid, "stat");
        if (text.isEmpty()) {
            return null;
        }
        // The command name is in parentheses, and may itself contain spaces and parentheses.
        String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
        // The state is that of the first thread, which can exit before the others.
        String state = fields[STATE_INDEX];
        return new ProcessStatus(
                pid,
                Long.parseLong(fields[PARENT_INDEX]),
                Long.parseLong(fields[SESSION_INDEX]),
                Long.parseLong(fields[START_TIME_INDEX]),
                (state.equals("Z") || state.equals("X")) && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1,
                state.equals("T"));
    }

    static List<ProcessStatus> listLiveProcesses() throws IOException {
        List<ProcessStatus> processes = new ArrayList<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(PROC_DIRECTORY, "[0-9]*")) {
            for (Path directory : directories) {
                ProcessStatus process =
                        findProcess(Long.parseLong(directory.getFileName().toString()));
                if (process != null && !process.zombie()) {
                    processes.add(process);
                }
            }
        }
        return processes;
    }

    /** Returns an ID that changes when the machine reboots. */
    public static String readMachineBootId() throws IOException {
        return Files.readString(PROC_DIRECTORY.resolve("sys/kernel/random/boot_id"))
                .strip();
    }

    static UserPrincipal readCurrentUser() throws IOException {
        return Files.getOwner(PROC_DIRECTORY.resolve("self"));
    }

    /** Returns a link that opens the file behind one of the process's descriptors, even if it has been deleted. */
    Path getDescriptorPath(int descriptor) {
        return PROC_DIRECTORY.resolve(pid + "/fd/" + descriptor);
    }

    /** Returns a variable of the environment that the process started with, unless it has overwritten that memory. */
    @Nullable
    String findVariable(String name) throws IOException {
        return Stream.of(readProcessFile(pid, "environ").split("\0", -1))
                .filter(variable -> variable.startsWith(name + "="))
                .map(variable -> variable.substring(name.length() + 1))
                .findFirst()
                .orElse(null);
    }

    String readLimits() throws IOException {
        return readProcessFile(pid, "limits");
    }

    /** Returns an empty string if the process has exited or belongs to another user. Any other failure throws. */
    private static String readProcessFile(long pid, String fileName) throws IOException {
        Path directory = PROC_DIRECTORY.resolve(Long.toString(pid));
        try {
            return Files.readString(directory.resolve(fileName), StandardCharsets.ISO_8859_1);
        } catch (AccessDeniedException _) {
            return "";
        } catch (IOException exception) {
            // ESRCH, from a process that is exiting, has no exception class of its own.
            if (!Files.exists(directory)
                    || String.valueOf(exception.getMessage()).endsWith("No such process")) {
                return "";
            }
            throw exception;
        }
    }
}
