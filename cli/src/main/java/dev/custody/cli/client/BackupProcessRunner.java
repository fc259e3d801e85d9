package dev.custody.cli.client;

import dev.custody.api.model.Json;
import dev.custody.config.Directories;
import dev.custody.model.Digests;
import dev.custody.model.Names;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Runs an operator's command for one backup at a time. {@code ID.out} exists only once a run has succeeded, and is then durable.
 * {@code ID.sha256} has its digest, in the format of sha256sum. Thread-safe.
 */
public record BackupProcessRunner(Path directory, List<String> command) {
    private static final int MAX_SUMMARY_BYTES = 300;

    /** How long the output of a process that has exited may take to end. */
    private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration FAILED_OUTPUT_TIMEOUT = Duration.ofSeconds(1);

    /** Creates {@code directory}, and refuses one that holds the results of another command. */
    public static BackupProcessRunner openDirectory(Path directory, List<String> command) throws IOException {
        Path commandFile = Directories.createDurably(directory).resolve("command.json");
        String commandJson = Json.MAPPER.writeValueAsString(command);
        String earlierJson = Files.exists(commandFile) ? Files.readString(commandFile) : "";
        if (earlierJson.isEmpty()) {
            replaceFile(commandFile, commandJson);
        } else if (!earlierJson.equals(commandJson)) {
            throw new IOException("%s holds the results of the command %s; choose another --output-directory"
                    .formatted(directory, earlierJson));
        }
        return new BackupProcessRunner(directory, command);
    }

    /** Returns whether {@code ID.out} is what a successful run has stored. */
    public boolean hasSucceeded(String backupId) throws IOException {
        Path resultFile = resolveFile(backupId, ".out");
        Path digestFile = resolveFile(backupId, ".sha256");
        return Files.exists(resultFile)
                && Files.exists(digestFile)
                && Files.readString(digestFile, StandardCharsets.ISO_8859_1).equals(formatDigest(backupId, resultFile));
    }

    /** Keeps an {@code ID.out} that {@link #hasSucceeded} has rejected under another name, because an operator may have edited it. */
    public void renameUnverifiedResult(String backupId, Consumer<String> warningListener) throws IOException {
        Path resultFile = resolveFile(backupId, ".out");
        if (Files.exists(resultFile)) {
            Path keptFile = Files.move(resultFile, resolveFile(backupId, "." + UUID.randomUUID() + ".unverified"));
            warningListener.accept("%s has no matching %s.sha256, so its run is repeated; it is kept as %s"
                    .formatted(resultFile, backupId, keptFile));
        }
    }

    /** Returns {@link #readSummary}, and throws unless the process exits with 0. Its output then stays in {@code ID.partial}. */
    public String runProcess(String backupId, Map<String, String> environment) throws IOException {
        // The child of a killed command can still write to an earlier run's files, so none is reused.
        try (DirectoryStream<Path> earlierFiles =
                Files.newDirectoryStream(directory, Names.checkId("backup", backupId) + ".{err,partial,*.tmp}")) {
            for (Path file : earlierFiles) {
                Files.deleteIfExists(file);
            }
        }
        Path outputFile = Files.createFile(resolveFile(backupId, "." + UUID.randomUUID() + ".tmp"));
        try {
            storeOutput(backupId, environment, outputFile);
            try (FileChannel channel = FileChannel.open(outputFile)) {
                channel.force(true);
            }
            replaceFile(resolveFile(backupId, ".sha256"), formatDigest(backupId, outputFile));
            Files.move(outputFile, resolveFile(backupId, ".out"), StandardCopyOption.ATOMIC_MOVE);
            Directories.syncEntries(directory);
        } finally {
            if (Files.exists(outputFile)) {
                Files.move(outputFile, resolveFile(backupId, ".partial"), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        return readSummary(backupId);
    }

    /** Returns the last line that the run wrote to its standard error. */
    public String readSummary(String backupId) throws IOException {
        Path errorFile = resolveFile(backupId, ".err");
        if (!Files.exists(errorFile)) {
            return "no message";
        }
        try (InputStream input = Files.newInputStream(errorFile)) {
            input.skipNBytes(Math.max(0, Files.size(errorFile) - MAX_SUMMARY_BYTES));
            return new String(input.readNBytes(MAX_SUMMARY_BYTES), StandardCharsets.UTF_8)
                    .strip()
                    .lines()
                    .reduce("no message", (_, line) -> line)
                    .replaceAll("\\p{Cc}", " ");
        }
    }

    /** Many programs ignore write errors, so cat writes the file. */
    private void storeOutput(String backupId, Map<String, String> environment, Path outputFile) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectError(resolveFile(backupId, ".err").toFile());
        builder.environment().putAll(environment);
        List<Process> pipeline = ProcessBuilder.startPipeline(
                List.of(builder, new ProcessBuilder("cat").redirectOutput(outputFile.toFile())));
        Process process = pipeline.getFirst();
        Process writer = pipeline.getLast();
        try (InputStream writerErrors = writer.getErrorStream()) {
            process.getOutputStream().close();
            int exitCode = process.waitFor();
            boolean hasOutputEnded = writer.waitFor(exitCode == 0 ? OUTPUT_TIMEOUT : FAILED_OUTPUT_TIMEOUT);
            if (hasOutputEnded && writer.exitValue() != 0) {
                throw new IOException("the output cannot be stored in %s: %s"
                        .formatted(directory, new String(writerErrors.readAllBytes(), StandardCharsets.UTF_8).strip()));
            } else if (exitCode != 0) {
                throw new IOException("exit code %d: %s".formatted(exitCode, readSummary(backupId)));
            } else if (!hasOutputEnded) {
                throw new IOException(
                        "a background process still has the standard output open %d s after the command's exit"
                                .formatted(OUTPUT_TIMEOUT.toSeconds()));
            }
        } catch (InterruptedException _) {
            process.descendants().forEach(ProcessHandle::destroy);
            process.destroy();
            throw IncompleteException.createForInterrupt();
        }
    }

    private static String formatDigest(String backupId, Path file) throws IOException {
        MessageDigest digest = Digests.createSha256();
        try (var input = new DigestInputStream(Files.newInputStream(file), digest)) {
            input.transferTo(OutputStream.nullOutputStream());
        }
        return "%s  %s.out\n".formatted(HexFormat.of().formatHex(digest.digest()), backupId);
    }

    /** Unlike {@link dev.custody.config.TextFiles#replaceFile}, it leaves the permissions to the umask, so that another operator can resume. */
    private static void replaceFile(Path file, String content) throws IOException {
        Path temporaryFile = Path.of(file + "." + UUID.randomUUID() + ".tmp");
        try {
            Files.writeString(temporaryFile, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private Path resolveFile(String backupId, String suffix) {
        return directory.resolve(Names.checkId("backup", backupId) + suffix);
    }
}
