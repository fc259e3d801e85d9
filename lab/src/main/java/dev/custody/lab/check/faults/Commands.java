package dev.custody.lab.check.faults;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs external programs. */
public final class Commands {
    private Commands() {}

    /** Returns the program's output, and throws unless it exits with 0. */
    public static String runCommand(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(
                    "command=%s failed with exitCode=%d: %s".formatted(List.of(command), exitCode, output));
        }
        return output;
    }
}
