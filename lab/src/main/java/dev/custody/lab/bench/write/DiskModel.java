package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.BlockRequest.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The expected content of a disk that starts as zeroes: each sector is a function of the last write to it. */
final class DiskModel {
    private static final int PAGE_SECTOR_COUNT = 64;
    private static final int[] UNWRITTEN_PAGE = new int[PAGE_SECTOR_COUNT];

    private final Map<Long, int[]> writeNumbersByPage = new HashMap<>();
    private int lastWriteNumber;

    void recordWrite(BlockRequest write) {
        lastWriteNumber++;
        for (long sector = write.firstSector(); sector < write.getEndSector(); sector++) {
            int[] page = writeNumbersByPage.computeIfAbsent(sector / PAGE_SECTOR_COUNT, _ -> UNWRITTEN_PAGE.clone());
            page[(int) (sector % PAGE_SECTOR_COUNT)] = lastWriteNumber;
        }
    }

    byte[] generateContent(BlockRequest range) {
        ByteBuffer content = ByteBuffer.allocate(range.sectorCount() * SECTOR_BYTES);
        for (long sector = range.firstSector(); sector < range.getEndSector(); sector++) {
            int[] page = writeNumbersByPage.getOrDefault(sector / PAGE_SECTOR_COUNT, UNWRITTEN_PAGE);
            int writeNumber = page[(int) (sector % PAGE_SECTOR_COUNT)];
            var random = new SplittableRandom(((long) writeNumber << Integer.SIZE) ^ sector);
            for (int index = 0; index < SECTOR_BYTES / Long.BYTES; index++) {
                content.putLong(writeNumber == 0 ? 0 : random.nextLong());
            }
        }
        return content.array();
    }

    /** Returns reads that cover every written sector. */
    List<BlockRequest> listCoveringReads() {
        return writeNumbersByPage.keySet().stream()
                .sorted()
                .map(page -> new BlockRequest(false, page * PAGE_SECTOR_COUNT, PAGE_SECTOR_COUNT))
                .toList();
    }
}
