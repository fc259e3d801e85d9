package dev.custody.servers.process;

import java.io.File;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a process in a session of its own, with no pipe to its parent and no signal from the parent's terminal. */
public final class ProcessSessions {
    private ProcessSessions() {}

    /** The process appends its standard output and error to {@code logFile}. */
    public static ProcessBuilder createProcessBuilder(List<String> command, Path workingDirectory, Path logFile) {
        // setsid(1) forks only if it leads a process group. A new child does not, so the command keeps this pid.
        List<String> sessionCommand = new ArrayList<>(List.of("setsid", "--"));
        sessionCommand.addAll(command);
        return new ProcessBuilder(sessionCommand)
                .directory(workingDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
    }
}
