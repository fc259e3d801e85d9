package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Reads NTFS with The Sleuth Kit's fiwalk. Only Windows can replay its journal. */
final class NtfsLister implements FileLister {
    private static final List<String> ATTRIBUTE_NAMES = List.of("inode", "seq", "filesize", "mtime", "ctime");

    @Override
    public void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException {
        // Allocated files of any size, without system files, content or digests, as XML.
        List<String> command = List.of("fiwalk", "-O", "-G0", "-I", "-g", "-z", "-x", image.toString());
        if (programs.runProgram(command, List.of(), Set.of(0), stdout -> parseDocument(stdout, consumer)) == 0) {
            throw new IOException("fiwalk found no root directory");
        }
    }

    /** Returns the number of files and directories. */
    private static int parseDocument(InputStream document, Consumer<Entry> consumer) throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        int objectCount = 0;
        try {
            for (XMLStreamReader reader = factory.createXMLStreamReader(document); reader.hasNext(); reader.next()) {
                if (reader.isStartElement() && reader.getLocalName().equals("fileobject")) {
                    parseFile(reader, consumer);
                    objectCount++;
                }
            }
        } catch (XMLStreamException exception) {
            throw new IOException("fiwalk's output is malformed: " + exception.getMessage(), exception);
        }
        return objectCount;
    }

    private static void parseFile(XMLStreamReader reader, Consumer<Entry> consumer) throws XMLStreamException {
        Map<String, String> fields = new HashMap<>();
        List<Range> extents = new ArrayList<>();
        while (reader.next() != XMLStreamReader.END_ELEMENT
                || !reader.getLocalName().equals("fileobject")) {
            String name = reader.isStartElement() ? reader.getLocalName() : "";
            if (ATTRIBUTE_NAMES.contains(name) || name.equals("filename") || name.equals("name_type")) {
                fields.put(name, reader.getElementText());
            } else if (name.equals("byte_run")) {
                String offset = reader.getAttributeValue(null, "img_offset");
                // A resident file shares its 4 KiB block with other files' records.
                if (offset != null && !"resident".equals(reader.getAttributeValue(null, "type"))) {
                    String length = Objects.requireNonNullElse(
                            reader.getAttributeValue(null, "len"), reader.getAttributeValue(null, "uncompressed_len"));
                    extents.add(new Range(Long.parseLong(offset), Long.parseLong(length)));
                }
            }
        }
        if ("r".equals(fields.get("name_type"))) {
            consumer.accept(new Entry(
                    "/" + fields.get("filename"),
                    ATTRIBUTE_NAMES.stream().map(fields::get).toList().toString(),
                    extents));
        }
    }
}
