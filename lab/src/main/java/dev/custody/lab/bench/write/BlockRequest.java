package dev.custody.lab.bench.write;

import dev.custody.config.TextFiles;
import dev.custody.model.Blocks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A read or write of whole 512-byte sectors. */
record BlockRequest(boolean write, long firstSector, int sectorCount) {
    static final int SECTOR_BYTES = 512;
    private static final List<String> TRACE_COLUMNS = List.of("op", "size", "lbn");

    /** Reads a CSV file with the columns op (SCSI opcode: 28 reads, 2a writes), size (bytes) and lbn (sector). */
    static List<BlockRequest> readTrace(Path file) {
        List<BlockRequest> requests = new ArrayList<>();
        List<String> header = List.of();
        int lineNumber = 0;
        for (String line : TextFiles.readLines(file)) {
            lineNumber++;
            if (line.isBlank()) {
                continue;
            }
            List<String> fields = List.of(line.strip().toLowerCase(Locale.ROOT).split("\\s*,\\s*", -1));
            try {
                if (header.isEmpty()) {
                    checkArgument(fields.containsAll(TRACE_COLUMNS), "the header must name " + TRACE_COLUMNS);
                    header = fields;
                } else {
                    requests.add(parseRequest(header, fields));
                }
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(
                        "%s:%d: %s".formatted(file, lineNumber, exception.getMessage()), exception);
            }
        }
        checkArgument(!requests.isEmpty(), file + ": the trace has no request");
        return requests;
    }

    long getEndSector() {
        return firstSector + sectorCount;
    }

    /** NBD does not order concurrent requests, so the result of such a pair would be unknown. */
    boolean conflictsWith(BlockRequest other) {
        return (write || other.write) && firstSector < other.getEndSector() && other.firstSector < getEndSector();
    }

    private static BlockRequest parseRequest(List<String> header, List<String> fields) {
        checkArgument(fields.size() == header.size(), "expected %d fields".formatted(header.size()));
        String opcode = fields.get(header.indexOf("op"));
        long byteCount = Long.parseLong(fields.get(header.indexOf("size")));
        long sector = Long.parseLong(fields.get(header.indexOf("lbn")));
        checkArgument(opcode.equals("28") || opcode.equals("2a"), "op=%s must be 28 or 2a".formatted(opcode));
        checkArgument(
                byteCount > 0 && byteCount <= Blocks.MAX_REQUEST_BYTES && byteCount % SECTOR_BYTES == 0,
                "size=%d must be a multiple of 512, up to 32 MiB".formatted(byteCount));
        checkArgument(
                sector >= 0 && sector <= (Blocks.MAX_DISK_BYTES - byteCount) / SECTOR_BYTES,
                "lbn=%d is outside the largest disk".formatted(sector));
        return new BlockRequest(opcode.equals("2a"), sector, (int) (byteCount / SECTOR_BYTES));
    }

    private static void checkArgument(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
