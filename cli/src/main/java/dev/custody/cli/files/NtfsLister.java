package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Reads NTFS's names and attributes with The Sleuth Kit's fiwalk. Only Windows can replay its journal. */
final class NtfsLister implements FileLister {
    private static final List<String> ATTRIBUTE_NAMES = List.of("inode", "seq", "filesize", "mtime", "ctime");
    private static final Set<String> OTHER_FIELD_NAMES = Set.of("filename", "name_type");

    /** Directories, and the entries that The Sleuth Kit invents. */
    private static final Set<String> SKIPPED_NAME_TYPES = Set.of("d", "v", "V");

    /** The system files have the first records, or are in {@code $Extend}. */
    private static final long FIRST_USER_RECORD = 16;

    /** The exit codes of ntfs-3g.probe for a hibernated volume, and for one that was not unmounted. */
    private static final Set<Integer> UNCLEAN_EXIT_CODES = Set.of(14, 15);

    /** The boot sector's field of two bytes, in little-endian order. */
    private static final int SECTOR_SIZE_OFFSET = 11;

    private static final Pattern SECTORS = Pattern.compile("(?s)Sector Size: (\\d+).*?Total Sector Range: 0 - (\\d+)");
    private static final Pattern GEOMETRY = Pattern.compile("(?s)Size of MFT Entries: (\\d+).*?Cluster Size: (\\d+)");

    /** The Sleuth Kit reports no error when it skips a directory beyond either limit. */
    private static final int MAX_DIRECTORY_DEPTH = 128;

    private static final int MAX_DIRECTORY_PATH_BYTES = 4095;

    /** Only the master file table has {@code extents}. */
    private record FileObject(
            String path, String nameType, long recordNumber, String attributes, List<Extent> extents) {}

    @Override
    public @Nullable String recoverImage(Programs programs, Path image) throws IOException {
        int exitCode = programs.readExitCode("ntfs-3g.probe", "--readwrite", image.toString());
        if (exitCode == 0) {
            return null;
        }
        return UNCLEAN_EXIT_CODES.contains(exitCode)
                ? "the ntfs journal holds changes, which only Windows can replay"
                : "the state of the ntfs journal is unknown, because ntfs-3g.probe ended with exit_code=" + exitCode;
    }

    /** Includes the backup boot sector, which follows the last sector. */
    @Override
    public long readSizeBytes(Programs programs, Path image) throws IOException {
        Matcher sectors = SECTORS.matcher(programs.readOutput(Set.of(0), "fsstat", image.toString()));
        if (!sectors.find()) {
            throw new IOException("fsstat printed no sector size and sector range");
        }
        return Long.parseLong(sectors.group(1)) * (Long.parseLong(sectors.group(2)) + 2);
    }

    /** After a resize to whole clusters, the backup boot sector is the partition's last sector. */
    @Override
    public long readTrailerBytes(Path image) throws IOException {
        try (var file = new RandomAccessFile(image.toFile(), "r")) {
            file.seek(SECTOR_SIZE_OFFSET);
            int sectorBytes = Short.toUnsignedInt(Short.reverseBytes(file.readShort()));
            byte[] firstSector = new byte[sectorBytes];
            byte[] lastSector = new byte[sectorBytes];
            file.seek(0);
            file.readFully(firstSector);
            file.seek(file.length() - sectorBytes);
            file.readFully(lastSector);
            return Arrays.equals(firstSector, lastSector) ? sectorBytes : 0;
        }
    }

    @Override
    public void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException {
        // Allocated files of any size, without content or digests, as XML. -I would skip every name that starts with $.
        List<String> command = List.of("fiwalk", "-O", "-G0", "-g", "-z", "-x", image.toString());
        List<FileObject> files = programs.runProgram(command, List.of(), Set.of(0), NtfsLister::parseDocument);
        List<Extent> tableExtents = files.stream()
                .filter(file -> file.path().equals("/$MFT"))
                .findFirst()
                .orElseThrow(() -> new IOException("fiwalk found no master file table"))
                .extents();
        Matcher geometry = GEOMETRY.matcher(programs.readOutput(Set.of(0), "fsstat", image.toString()));
        if (!geometry.find()) {
            throw new IOException("fsstat printed no sizes of records and clusters");
        }
        NtfsStreams streams = NtfsStreams.readTable(
                image, tableExtents, Integer.parseInt(geometry.group(1)), Long.parseLong(geometry.group(2)));
        for (FileObject file : files) {
            checkDirectoryLimits(file);
            if (!SKIPPED_NAME_TYPES.contains(file.nameType())
                    && file.recordNumber() >= FIRST_USER_RECORD
                    && !file.path().startsWith("/$Extend/")) {
                NtfsStreams.Content content = streams.describeContent(file.recordNumber());
                consumer.accept(new Entry(
                        file.path(),
                        file.attributes() + content.summary(),
                        content.sizeBytes(),
                        content.extents(),
                        null));
            }
        }
    }

    private static void checkDirectoryLimits(FileObject file) throws IOException {
        String path = file.path();
        if (!file.nameType().equals("d") || path.endsWith("/.") || path.endsWith("/..")) {
            return;
        }
        long depth = path.chars().filter(character -> character == '/').count();
        if (depth > MAX_DIRECTORY_DEPTH || path.length() > MAX_DIRECTORY_PATH_BYTES) {
            throw new IOException(
                    "fiwalk cannot read the directory %s, with depth=%d (at most %d) and path_bytes=%d (at most %d)"
                            .formatted(
                                    FileNames.formatPath(path),
                                    depth,
                                    MAX_DIRECTORY_DEPTH,
                                    path.length(),
                                    MAX_DIRECTORY_PATH_BYTES));
        }
    }

    private static List<FileObject> parseDocument(InputStream document) throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<FileObject> files = new ArrayList<>();
        try {
            for (XMLStreamReader reader = factory.createXMLStreamReader(document); reader.hasNext(); reader.next()) {
                if (reader.isStartElement() && reader.getLocalName().equals("fileobject")) {
                    files.add(parseFile(reader));
                } else if (reader.getEventType() == XMLStreamReader.COMMENT
                        && reader.getText().contains("TSK_Error")) {
                    throw new IOException("fiwalk reported an error:" + reader.getText());
                }
            }
        } catch (XMLStreamException exception) {
            throw new IOException("fiwalk's output is malformed: " + exception.getMessage(), exception);
        }
        return files;
    }

    private static FileObject parseFile(XMLStreamReader reader) throws XMLStreamException, IOException {
        Map<String, String> fields = new HashMap<>();
        List<Extent> extents = new ArrayList<>();
        while (reader.next() != XMLStreamReader.END_ELEMENT
                || !reader.getLocalName().equals("fileobject")) {
            String name = reader.isStartElement() ? reader.getLocalName() : "";
            if (ATTRIBUTE_NAMES.contains(name) || OTHER_FIELD_NAMES.contains(name)) {
                // The file's own inode follows that of its parent.
                fields.put(name, reader.getElementText());
            } else if (name.equals("byte_run")) {
                String offset = reader.getAttributeValue(null, "img_offset");
                if (offset != null) {
                    String length = Objects.requireNonNullElse(
                            reader.getAttributeValue(null, "len"), reader.getAttributeValue(null, "uncompressed_len"));
                    extents.add(new Extent(
                            Long.parseLong(reader.getAttributeValue(null, "file_offset")),
                            Long.parseLong(offset),
                            Long.parseLong(length)));
                }
            }
        }
        String path = FileNames.unescapeBytes(new String(("/" + fields.get("filename")).getBytes(UTF_8), ISO_8859_1));
        String recordNumber = fields.get("inode");
        if (!fields.containsKey("filesize") || recordNumber == null) {
            throw new IOException("the record of %s cannot be read".formatted(FileNames.formatPath(path)));
        }
        return new FileObject(
                path,
                fields.getOrDefault("name_type", ""),
                Long.parseLong(recordNumber),
                ATTRIBUTE_NAMES.stream().map(fields::get).toList().toString(),
                path.equals("/$MFT") ? extents : List.of());
    }
}
