package dev.custody.lab.check.recording;

import dev.custody.lab.check.history.CellRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Chooses a session's writes, under the rules of {@link Round}. */
final class RoundGenerator {
    private static final int MAX_ROUND_SIZE = 4;
    private static final int CELLS_PER_BLOCK = CellCodec.BLOCK_BYTES / CellCodec.CELL_BYTES;

    private static final int MAX_WRITE_BYTES = 8 << 20;

    /** A larger write starts at a uniformly random cell, so that it adds distinct blocks to a delta. */
    private static final int MAX_HOT_WRITE_CELL_COUNT = 128 * CELLS_PER_BLOCK;

    /** Half of the other writes start in the first blocks of a disk, so that pipelined writes often share a block. */
    private static final int HOT_CELL_COUNT = 4 * CELLS_PER_BLOCK;

    /** A write that has not been sent. */
    record PlannedWrite(int id, CellRun cells) {}

    private final Random random;
    private final AtomicInteger lastWriteId;
    private final int diskCellCount;
    private final int maxWriteBlockCount;
    private List<PlannedWrite> previousDataRound = List.of();

    RoundGenerator(Random random, AtomicInteger lastWriteId, int diskBytes) {
        this.random = random;
        this.lastWriteId = lastWriteId;
        diskCellCount = diskBytes / CellCodec.CELL_BYTES;
        maxWriteBlockCount = Math.min(diskBytes / 4, MAX_WRITE_BYTES) / CellCodec.BLOCK_BYTES;
    }

    List<PlannedWrite> generateRound() {
        if (!previousDataRound.isEmpty() && random.nextInt(10) == 0) {
            CellRun zeroes = generateCells(CellRun.ZERO);
            if (isDisjoint(zeroes, previousDataRound)) {
                previousDataRound = List.of();
                return List.of(new PlannedWrite(lastWriteId.incrementAndGet(), zeroes));
            }
        }
        List<PlannedWrite> round = new ArrayList<>();
        for (int remainingCount = 1 + random.nextInt(MAX_ROUND_SIZE); remainingCount > 0; remainingCount--) {
            CellRun cells = generateCells(lastWriteId.incrementAndGet());
            if (isDisjoint(cells, round)) {
                round.add(new PlannedWrite(cells.value(), cells));
            }
        }
        previousDataRound = round;
        return round;
    }

    /** The largest writes make deltas span several chunks. */
    private CellRun generateCells(int value) {
        int percentile = random.nextInt(100);
        int maxBlockCount = percentile < 70 ? 1 : percentile < 94 ? 16 : maxWriteBlockCount;
        int cellCount = 1 + random.nextInt(maxBlockCount * CELLS_PER_BLOCK);
        boolean isHot = random.nextBoolean() && cellCount <= MAX_HOT_WRITE_CELL_COUNT;
        int startCell = random.nextInt(isHot ? HOT_CELL_COUNT : diskCellCount);
        if (random.nextInt(3) == 0) {
            startCell -= startCell % CELLS_PER_BLOCK;
            cellCount = Math.ceilDiv(cellCount, CELLS_PER_BLOCK) * CELLS_PER_BLOCK;
        }
        int endCell = Math.min(startCell + cellCount, diskCellCount);
        int diskStart = random.nextInt(CellCodec.DISK_COUNT) * CellCodec.CELLS_PER_DISK;
        return new CellRun(diskStart + startCell, diskStart + endCell, value);
    }

    private static boolean isDisjoint(CellRun cells, List<PlannedWrite> writes) {
        return writes.stream().noneMatch(write -> write.cells().overlaps(cells));
    }
}
