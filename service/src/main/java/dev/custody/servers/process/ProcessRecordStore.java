package dev.custody.servers.process;

import dev.custody.model.Cbor;
import dev.custody.model.Names;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files {@code DATA/servers/GROUP/SERVER.process}. They are renamed into place but never synced: a crash of the
 * machine, which could lose or tear one, also ends the process that it describes.
 */
final class ProcessRecordStore {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessRecordStore.class);
    private static final Cbor CODEC = new Cbor(List.of());
    private static final String RECORD_SUFFIX = ".process";

    private final Path rootDirectory;

    ProcessRecordStore(Path dataDirectory) {
        rootDirectory = dataDirectory.toAbsolutePath().resolve("servers");
    }

    Path getWorkingDirectory(ServerInstance instance) {
        return rootDirectory.resolve(Names.checkName("group", instance.groupName()));
    }

    Path getLogFile(ServerInstance instance) {
        return getServerFile(instance, ".log");
    }

    void writeRecord(ProcessRecord record) throws IOException {
        Files.createDirectories(getWorkingDirectory(record.instance()));
        Path temporaryFile = Files.write(getServerFile(record.instance(), ".tmp"), CODEC.encode(record));
        Files.move(temporaryFile, getServerFile(record.instance(), RECORD_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
    }

    void deleteRecord(ServerInstance instance) throws IOException {
        Files.deleteIfExists(getServerFile(instance, RECORD_SUFFIX));
    }

    List<ProcessRecord> readRecords() throws IOException {
        List<ProcessRecord> records = new ArrayList<>();
        for (Path groupDirectory : listDirectory(rootDirectory)) {
            for (Path file : listDirectory(groupDirectory)) {
                if (file.toString().endsWith(RECORD_SUFFIX)) {
                    readRecord(file, records);
                }
            }
        }
        return records;
    }

    private static void readRecord(Path file, List<ProcessRecord> records) throws IOException {
        try {
            ProcessRecord record = CODEC.decode(Files.readAllBytes(file), ProcessRecord.class);
            if (record.formatVersion() != ProcessRecord.FORMAT_VERSION) {
                throw new IOException("%s: formatVersion=%d, expected %d"
                        .formatted(file, record.formatVersion(), ProcessRecord.FORMAT_VERSION));
            }
            records.add(record);
        } catch (NoSuchFileException _) {
            LOG.debug("{} was deleted by the running node", file);
        } catch (UncheckedIOException exception) {
            LOG.warn("ignoring the torn process record {}: {}", file, exception.getMessage());
        }
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        }
    }

    private Path getServerFile(ServerInstance instance, String suffix) {
        return getWorkingDirectory(instance).resolve(Names.checkName("server", instance.serverName()) + suffix);
    }
}
