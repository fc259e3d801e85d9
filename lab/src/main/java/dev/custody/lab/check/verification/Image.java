package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.CellRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The value of every cell of a group. A new image is all zeroes. */
final class Image {
    /** Each entry extends to the next one, and has a different value. */
    private final NavigableMap<Integer, Integer> valuesByStartCell = new TreeMap<>(Map.of(-1, CellRun.ZERO));

    Image(List<CellRun> runs) {
        runs.forEach(this::fillCells);
    }

    void fillCells(CellRun run) {
        int valueAfter = getValue(run.endCell());
        valuesByStartCell.subMap(run.startCell(), true, run.endCell(), true).clear();
        if (getValue(run.startCell()) != run.value()) {
            valuesByStartCell.put(run.startCell(), run.value());
        }
        if (valueAfter != run.value()) {
            valuesByStartCell.put(run.endCell(), valueAfter);
        }
    }

    /** Returns the parts of this image, within the range of {@code run}, that do not have its value. */
    List<CellRun> listDifferences(CellRun run) {
        List<CellRun> differences = new ArrayList<>();
        int cell = run.startCell();
        while (cell < run.endCell()) {
            int endCell = Math.min(
                    run.endCell(), Objects.requireNonNullElse(valuesByStartCell.higherKey(cell), run.endCell()));
            if (getValue(cell) != run.value()) {
                differences.add(new CellRun(cell, endCell, getValue(cell)));
            }
            cell = endCell;
        }
        return differences;
    }

    /** Returns the first of {@code runs} that this image does not hold. */
    Optional<CellRun> findDifference(List<CellRun> runs) {
        return runs.stream().filter(run -> !holdsCells(run)).findFirst();
    }

    boolean holdsCells(CellRun run) {
        return listDifferences(run).isEmpty();
    }

    private int getValue(int cell) {
        return valuesByStartCell.floorEntry(cell).getValue();
    }
}
