package dev.custody.lab.check.recording;

import dev.custody.lab.check.history.CellRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Converts between a group's bytes and cells. A cell holds a write ID and a hash of that ID, its address and the group,
 * so every byte that is read either identifies its write or is recognised as corrupt.
 */
final class CellCodec {
    static final int CELL_BYTES = Long.BYTES;
    static final int DISK_COUNT = 3;

    static final int BLOCK_BYTES = 4096;

    /** The distance between the first cells of two disks, whatever their size. */
    static final int CELLS_PER_DISK = Workload.MAX_DISK_BYTES / CELL_BYTES;

    /** A prime number of blocks, so that a block that is misplaced by a power of two is still recognised. */
    private static final int REPETITION_CELL_COUNT = 61 * BLOCK_BYTES / CELL_BYTES;

    private final long groupSalt;

    CellCodec(String group) {
        groupSalt = group.hashCode() * 0xC2B2AE3D27D4EB4FL;
    }

    static String formatDiskName(int diskIndex) {
        return "disk-" + diskIndex;
    }

    static int getDiskIndex(CellRun cells) {
        return cells.startCell() / CELLS_PER_DISK;
    }

    static long getDiskOffset(CellRun cells) {
        return (long) (cells.startCell() % CELLS_PER_DISK) * CELL_BYTES;
    }

    static int getByteCount(CellRun cells) {
        return (cells.endCell() - cells.startCell()) * CELL_BYTES;
    }

    byte[] encodeCells(CellRun cells) {
        ByteBuffer data = ByteBuffer.allocate(getByteCount(cells));
        for (int cell = cells.startCell(); cell < cells.endCell(); cell++) {
            data.putInt(cells.value()).putInt(computeHash(cells.value(), cell));
        }
        return data.array();
    }

    List<CellRun> decodeCells(int startCell, byte[] data) {
        List<CellRun> runs = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.wrap(data);
        int endCell = startCell + data.length / CELL_BYTES;
        int runStart = startCell;
        int runValue = decodeCell(buffer, startCell);
        for (int cell = startCell + 1; cell < endCell; cell++) {
            int value = decodeCell(buffer, cell);
            if (value != runValue) {
                runs.add(new CellRun(runStart, cell, runValue));
                runStart = cell;
                runValue = value;
            }
        }
        runs.add(new CellRun(runStart, endCell, runValue));
        return runs;
    }

    private int decodeCell(ByteBuffer buffer, int cell) {
        int writeId = buffer.getInt();
        int hash = buffer.getInt();
        if (writeId == 0 && hash == 0) {
            return CellRun.ZERO;
        }
        return writeId > 0 && hash == computeHash(writeId, cell) ? writeId : CellRun.CORRUPT;
    }

    /**
     * On the first disk, the hash is the ID's CRC32C plus a constant of the cell. All versions of a fully written block
     * then have the same CRC32C, like blocks that end in their own. On the last disk, a long write repeats its blocks, so that a
     * delta refers to its own earlier ones.
     */
    private int computeHash(int writeId, int cell) {
        if (cell >= (DISK_COUNT - 1) * CELLS_PER_DISK) {
            return mixBits(writeId, cell % REPETITION_CELL_COUNT);
        }
        if (cell >= CELLS_PER_DISK) {
            return mixBits(writeId, cell);
        }
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(writeId).array());
        return Integer.reverseBytes((int) crc.getValue()) ^ mixBits(0, cell);
    }

    private int mixBits(int writeId, int cell) {
        return (int) ((((((long) writeId << Integer.SIZE) | cell) ^ groupSalt) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }
}
