package dev.custody.servers.process;

import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import dev.custody.model.Cbor;
import dev.custody.model.Names;
import dev.custody.model.ServerLogs;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files {@code DATA/servers/GROUP/SERVER.process}. They are never synced: a crash of the machine, which could lose
 * or tear one, also ends the process that it describes.
 *
 * <p>A server inherits an open descriptor of its record. If the data directory is wiped or replaced while the server
 * runs, the record therefore remains readable through {@code /proc}. The descriptor is open for reading and writing, which
 * tells it from that of a program which copies the file.
 */
final class ProcessRecordStore {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessRecordStore.class);
    private static final Cbor CODEC = new Cbor(List.of());
    private static final String RECORD_SUFFIX = ".process";

    /** The highest descriptor that a POSIX shell can redirect. */
    private static final int RECORD_DESCRIPTOR = 9;

    private final Path dataDirectory;
    private final Path rootDirectory;

    ProcessRecordStore(Path dataDirectory) {
        this.dataDirectory = dataDirectory.toAbsolutePath().normalize();
        rootDirectory = this.dataDirectory.resolve("servers");
    }

    Path getWorkingDirectory(ServerInstance instance) {
        return rootDirectory.resolve(Names.checkName("group", instance.groupName()));
    }

    ServerLogs readLogs(String groupName, String serverName) throws IOException {
        Path directory = rootDirectory.resolve(Names.checkName("group", groupName));
        String baseName = Names.checkName("server", serverName);
        return new ServerLogs(
                new ServerLogFile(directory.resolve(baseName + ".log")).readLatestOutput(),
                new ServerLogFile(directory.resolve(baseName + ".console")).readLatestOutput());
    }

    /** A failure is only logged, because it says nothing of the server. */
    void rotateLogs(ServerInstance instance) {
        for (String suffix : List.of(".log", ".console")) {
            try {
                new ServerLogFile(getServerFile(instance, suffix)).rotateIfLarge();
            } catch (IOException exception) {
                LOG.warn("cannot rotate {}: {}", getServerFile(instance, suffix), exception.toString());
            }
        }
    }

    Path getLogFile(ServerInstance instance) {
        return getServerFile(instance, ".log");
    }

    /** Returns a command line that opens the instance's record, and then replaces itself with {@code command}. */
    List<String> wrapCommand(ServerInstance instance, List<String> command) {
        String script = "exec \"$@\" %d<>\"$0\"".formatted(RECORD_DESCRIPTOR);
        List<String> wrapped = new ArrayList<>(List.of(
                "sh", "-c", script, getServerFile(instance, RECORD_SUFFIX).toString()));
        wrapped.addAll(command);
        return wrapped;
    }

    /** Stores a record without a leader in a new file, because a process may still hold the previous one open. */
    ProcessRecord createRecord(ServerInstance instance, ProcessRecord.@Nullable Driver driver) throws IOException {
        var record = new ProcessRecord(
                ProcessRecord.FORMAT_VERSION,
                dataDirectory.toString(),
                instance,
                ProcessStatus.readMachineBootId(),
                null,
                driver,
                null);
        Files.createDirectories(getWorkingDirectory(instance));
        Path temporaryFile = Files.write(getServerFile(instance, ".tmp"), CODEC.encode(record));
        Files.move(temporaryFile, getServerFile(instance, RECORD_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
        return record;
    }

    /** Overwrites the file that the server holds open, without truncating it: a record only grows. */
    void updateRecord(ProcessRecord record) throws IOException {
        Files.createDirectories(getWorkingDirectory(record.instance()));
        Files.write(
                getServerFile(record.instance(), RECORD_SUFFIX),
                CODEC.encode(record),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }

    void deleteRecord(ServerInstance instance) throws IOException {
        Files.deleteIfExists(getServerFile(instance, RECORD_SUFFIX));
    }

    /** Returns the records in the directory, followed by those of live instances that only a process still holds. */
    List<ProcessRecord> readRecords(ProcessScan scan) throws IOException {
        Map<UUID, ProcessRecord> records = new LinkedHashMap<>();
        for (Path groupDirectory : listDirectory(rootDirectory)) {
            for (Path file : listDirectory(groupDirectory)) {
                ProcessRecord record = file.toString().endsWith(RECORD_SUFFIX) && Files.isRegularFile(file)
                        ? readStoredRecord(file, scan)
                        : null;
                if (record != null) {
                    records.put(record.instance().instanceId(), record);
                }
            }
        }
        for (ProcessRecord record : scan.listInheritedRecords()) {
            if (record.dataDirectory().equals(dataDirectory.toString())) {
                // A file restored from old media can predate the stop request.
                records.merge(
                        record.instance().instanceId(),
                        record,
                        (stored, inherited) ->
                                stored.stopPhase() == null && inherited.stopPhase() != null ? inherited : stored);
            }
        }
        return List.copyOf(records.values());
    }

    static @Nullable ProcessRecord findInheritedRecord(ProcessStatus process) {
        Path descriptor = process.getDescriptorPath(RECORD_DESCRIPTOR);
        try {
            // The link's target ends in " (deleted)" once the file has no name. Another user's file is never trusted.
            boolean isRecord = Files.readSymbolicLink(descriptor).toString().contains(RECORD_SUFFIX)
                    && Files.isRegularFile(descriptor)
                    && Files.getOwner(descriptor).equals(ProcessStatus.readCurrentUser());
            ProcessRecord record = isRecord ? decodeRecord(descriptor, Files.readAllBytes(descriptor)) : null;
            // The link's permissions show the descriptor's access mode.
            boolean isInherited = record != null
                    && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                            .containsAll(Set.of(OWNER_READ, OWNER_WRITE));
            return isInherited ? record : null;
        } catch (IOException _) {
            // The process has exited, has no such descriptor, or belongs to another user or release.
            return null;
        }
    }

    /** An unreadable record is ignored unless its server still runs, because the node would then start a second one. */
    private static @Nullable ProcessRecord readStoredRecord(Path file, ProcessScan scan) throws IOException {
        byte[] content;
        try {
            content = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            LOG.debug("{} was deleted by the running node", file);
            return null;
        } catch (IOException exception) {
            for (ProcessStatus process : scan.listAllProcesses()) {
                if (holdsRecord(process, file)) {
                    throw new IOException(
                            "cannot read the record %s of the running process pid=%d; stop that server, and start the node again"
                                    .formatted(file, process.pid()),
                            exception);
                }
            }
            LOG.warn("ignoring the unreadable process record {}: {}", file, exception.toString());
            return null;
        }
        return decodeRecord(file, content);
    }

    private static boolean holdsRecord(ProcessStatus process, Path file) {
        try {
            return Files.isSameFile(process.getDescriptorPath(RECORD_DESCRIPTOR), file);
        } catch (IOException _) {
            // The process has exited, has no such descriptor, or belongs to another user.
            return false;
        }
    }

    private static @Nullable ProcessRecord decodeRecord(Path file, byte[] content) throws IOException {
        try {
            ProcessRecord record = CODEC.decode(content, ProcessRecord.class);
            if (record.formatVersion() != ProcessRecord.FORMAT_VERSION) {
                throw new IOException("%s: formatVersion=%d, expected %d"
                        .formatted(file, record.formatVersion(), ProcessRecord.FORMAT_VERSION));
            }
            return record;
        } catch (UncheckedIOException exception) {
            LOG.warn("ignoring the torn process record {}: {}", file, exception.getMessage());
        }
        return null;
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        }
    }

    Path getServerFile(ServerInstance instance, String suffix) {
        return getWorkingDirectory(instance).resolve(Names.checkName("server", instance.serverName()) + suffix);
    }
}
