package dev.custody.storage.file;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The kinds of files in a shard's directory. A numbered file is named {@code NUMBER.EXTENSION}. */
public enum FileKind {
    MANIFEST("manifest", "CUMF"),
    SEGMENT("log", "CULG"),
    ARCHIVE("archive", "CUAR"),
    BULK("bulk", "CUBK"),
    RUN("run", "CURN"),
    INDEX("index", "CUIX"),
    CHANGES("changes", "CUCH"),
    BASE_DATA("base", ""),
    BASE_CHECKSUMS("checksums", "");

    public static final int FORMAT_VERSION = 3;
    public static final int HEADER_BYTES = 8;

    private static final Pattern NUMBERED_NAME = Pattern.compile("[0-9]{1,18}\\.[a-z]+");

    private final String extension;
    private final String magic;

    FileKind(String extension, String magic) {
        this.extension = extension;
        this.magic = magic;
    }

    /** Returns the number in a file's name, or 0 if it has none. */
    public static long parseNumber(String fileName) {
        return NUMBERED_NAME.matcher(fileName).matches() ? Long.parseLong(fileName, 0, fileName.indexOf('.'), 10) : 0;
    }

    public static boolean isNumberedFile(String fileName) {
        return Arrays.stream(values()).anyMatch(kind -> kind.matchesName(fileName));
    }

    /** Returns whether the file interleaves many groups, so that reading ahead would fetch the blocks of others. */
    public static boolean isShared(String fileName) {
        return SEGMENT.matchesName(fileName) || INDEX.matchesName(fileName);
    }

    static boolean isSparse(String fileName) {
        return BASE_DATA.matchesExtension(fileName) || BASE_CHECKSUMS.matchesExtension(fileName);
    }

    public String formatName(long number) {
        return number + "." + extension;
    }

    public boolean matchesName(String fileName) {
        return matchesExtension(fileName) && fileName.equals(formatName(parseNumber(fileName)));
    }

    /** A faster {@link #matchesName}, for a name that came from {@link #formatName}. */
    public boolean matchesExtension(String fileName) {
        return fileName.endsWith(extension);
    }

    /** Returns the magic number and format version that start a file. Base files are raw and have no header. */
    public ByteBuffer encodeHeader() {
        return ByteBuffer.allocate(HEADER_BYTES)
                .put(magic.getBytes(StandardCharsets.US_ASCII))
                .putInt(FORMAT_VERSION)
                .flip();
    }

    public boolean matchesHeader(ByteBuffer content) {
        return content.limit() >= HEADER_BYTES && content.slice(0, HEADER_BYTES).equals(encodeHeader());
    }
}
