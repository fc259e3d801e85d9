package dev.custody.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a test's set-up commands. A failure is no {@link AssertionError}, so it also fails a test that is expected to fail. */
public final class ShellScripts {
    private ShellScripts() {}

    /** Runs {@code script} with bash in {@code directory}, and returns its standard output. */
    public static String runScript(Path directory, String script, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("bash", "-ec", "PATH+=:/usr/sbin:/sbin\n" + script, "script"));
        command.addAll(List.of(arguments));
        Path outputFile = Files.createTempFile(directory, "script-", ".out");
        Path errorFile = Files.createTempFile(directory, "script-", ".err");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(
                    "script=%s ended with exit_code=%d: %s".formatted(script, exitCode, Files.readString(errorFile)));
        }
        return Files.readString(outputFile);
    }
}
