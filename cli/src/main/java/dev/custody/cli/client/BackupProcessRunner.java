package dev.custody.cli.client;

import dev.custody.api.model.Json;
import dev.custody.config.Directories;
import dev.custody.model.Names;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

/** Runs an operator's command for one backup at a time. {@code ID.out} exists only once a run has succeeded, and is then durable. Thread-safe. */
public record BackupProcessRunner(Path directory, List<String> command) {
    private static final int MAX_SUMMARY_BYTES = 300;

    /** Creates {@code directory}, and refuses one that holds the results of another command. */
    public static BackupProcessRunner openDirectory(Path directory, List<String> command) throws IOException {
        Path commandFile = Directories.createDurably(directory).resolve("command.json");
        String commandJson = Json.MAPPER.writeValueAsString(command);
        String earlierJson = Files.exists(commandFile) ? Files.readString(commandFile) : "";
        if (earlierJson.isEmpty()) {
            Files.writeString(commandFile, commandJson, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        } else if (!earlierJson.equals(commandJson)) {
            throw new IOException("%s holds the results of the command %s; choose another --output-directory"
                    .formatted(directory, earlierJson));
        }
        return new BackupProcessRunner(directory, command);
    }

    public boolean hasSucceeded(String backupId) {
        return Files.exists(resolveFile(backupId, ".out"));
    }

    /** Returns {@link #readSummary}, and throws unless the process exits with 0. */
    public String runProcess(String backupId, Map<String, String> environment) throws IOException {
        Path partialFile = resolveFile(backupId, ".partial");
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectOutput(partialFile.toFile())
                .redirectError(resolveFile(backupId, ".err").toFile());
        builder.environment().putAll(environment);
        int exitCode = awaitExit(builder.start());
        if (exitCode != 0) {
            throw new IOException("exit code %d: %s".formatted(exitCode, readSummary(backupId)));
        }
        try (FileChannel channel = FileChannel.open(partialFile)) {
            channel.force(true);
        }
        Files.move(partialFile, resolveFile(backupId, ".out"), StandardCopyOption.ATOMIC_MOVE);
        return readSummary(backupId);
    }

    /** Returns the last line that the run wrote to its standard error. */
    public String readSummary(String backupId) throws IOException {
        Path errorFile = resolveFile(backupId, ".err");
        try (InputStream input = Files.newInputStream(errorFile)) {
            input.skipNBytes(Math.max(0, Files.size(errorFile) - MAX_SUMMARY_BYTES));
            return new String(input.readNBytes(MAX_SUMMARY_BYTES), StandardCharsets.UTF_8)
                    .strip()
                    .lines()
                    .reduce("no message", (_, line) -> line)
                    .replaceAll("\\p{Cc}", " ");
        }
    }

    private static int awaitExit(Process process) throws IOException {
        process.getOutputStream().close();
        try {
            return process.waitFor();
        } catch (InterruptedException _) {
            process.descendants().forEach(ProcessHandle::destroy);
            process.destroy();
            throw IncompleteException.createForInterrupt();
        }
    }

    private Path resolveFile(String backupId, String suffix) {
        return directory.resolve(Names.checkId("backup", backupId) + suffix);
    }
}
