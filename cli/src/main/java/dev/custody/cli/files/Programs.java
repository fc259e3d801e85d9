package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Runs file system tools. Their input and their error messages pass through files in {@code directory}. */
record Programs(Path directory) {
    static final Pattern NO_MESSAGE = Pattern.compile("");

    interface OutputParser<T> {
        T parseOutput(InputStream stdout) throws IOException;
    }

    String readOutput(Set<Integer> expectedExitCodes, String... command) throws IOException {
        return runProgram(
                List.of(command),
                List.of(),
                expectedExitCodes,
                stdout -> new String(stdout.readAllBytes(), UTF_8).strip());
    }

    int readExitCode(String... command) throws IOException {
        return prepareProcess(List.of(command), directory.resolve("stderr"))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .onExit()
                .join()
                .exitValue();
    }

    <T> T runProgram(
            List<String> command, List<String> inputLines, Set<Integer> expectedExitCodes, OutputParser<T> parser)
            throws IOException {
        Path errorFile = directory.resolve("stderr");
        Process process = prepareProcess(command, errorFile)
                .redirectInput(
                        Files.write(directory.resolve("stdin"), inputLines).toFile())
                .start();
        try (InputStream stdout = process.getInputStream()) {
            T result = parser.parseOutput(stdout);
            if (!expectedExitCodes.contains(process.onExit().join().exitValue())) {
                throw createFailure(command.getFirst(), process, errorFile);
            }
            return result;
        } finally {
            process.destroy();
        }
    }

    /** Returns what the last program wrote to its standard error. */
    String readLastMessages() throws IOException {
        return readMessages(directory.resolve("stderr"));
    }

    /** Throws unless each line of {@link #readLastMessages} matches {@code expectedMessage}. */
    void checkLastMessages(String program, Pattern expectedMessage) throws IOException {
        for (String line : readLastMessages().lines().toList()) {
            if (!expectedMessage.matcher(line).matches()) {
                throw new IOException("%s reported an error: %s".formatted(program, line));
            }
        }
    }

    static String readMessages(Path errorFile) throws IOException {
        return new String(Files.readAllBytes(errorFile), UTF_8).strip();
    }

    static ProcessBuilder prepareProcess(List<String> command, Path errorFile) {
        var builder = new ProcessBuilder(command).redirectError(errorFile.toFile());
        builder.environment().put("LC_ALL", "C");
        return builder;
    }

    static IOException createFailure(String program, Process process, Path errorFile) throws IOException {
        return new IOException(
                "%s ended with exit_code=%d: %s".formatted(program, process.exitValue(), readMessages(errorFile)));
    }
}
