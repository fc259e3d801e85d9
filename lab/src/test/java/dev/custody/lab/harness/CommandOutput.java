package dev.custody.lab.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.Json;
import dev.custody.cli.Main;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The result of running {@code custody} or an external program. */
public record CommandOutput(List<String> command, int exitCode, String stdout, String stderr) {
    private static final Duration PROGRAM_TIMEOUT = Duration.ofMinutes(10);

    /** Runs {@code custody} in this JVM. */
    public static CommandOutput runCustody(String... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = Main.runCommand(new PrintWriter(stdout), new PrintWriter(stderr), arguments);
        return new CommandOutput(List.of(arguments), exitCode, stdout.toString(), stderr.toString());
    }

    /** Runs a program with empty input in {@code workingDirectory}, and kills it if it exceeds the timeout. */
    public static CommandOutput runProgram(Path workingDirectory, String... command)
            throws IOException, InterruptedException {
        Path stdoutFile = Files.createTempFile(workingDirectory, "stdout-", ".txt");
        Path stderrFile = Files.createTempFile(workingDirectory, "stderr-", ".txt");
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(stdoutFile.toFile())
                .redirectError(stderrFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(PROGRAM_TIMEOUT))
                    .as("%s exits within %s", List.of(command), PROGRAM_TIMEOUT)
                    .isTrue();
            return new CommandOutput(List.of(command), process.exitValue(), readText(stdoutFile), readText(stderrFile));
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            Files.delete(stdoutFile);
            Files.delete(stderrFile);
        }
    }

    public CommandOutput assertExitCode(int expectedExitCode) {
        assertThat(exitCode)
                .as("exit code of %s%nstdout: %s%nstderr: %s", command, stdout, stderr)
                .isEqualTo(expectedExitCode);
        return this;
    }

    public CommandOutput assertSuccess() {
        return assertExitCode(0);
    }

    public JsonNode parseJson() throws IOException {
        return Json.MAPPER.readTree(stdout);
    }

    private static String readText(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    }
}
