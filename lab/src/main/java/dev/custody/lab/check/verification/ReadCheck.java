package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Write;
import java.util.Comparator;
import java.util.List;

/** Checks that each cell of a read holds its last confirmed write, or a write that was in flight during the read. */
final class ReadCheck {
    private ReadCheck() {}

    static void checkReads(GroupRecord record, SessionLog log) {
        var confirmed = new Image(log.session.image());
        // Writes to one cell are never concurrent, so this is also the order in which they took effect.
        List<Write> writes = log.writes.stream()
                .sorted(Comparator.comparingLong(log::getConfirmMicros))
                .toList();
        List<Read> reads = log.reads.stream()
                .sorted(Comparator.comparingLong(read -> read.time().startMicros()))
                .toList();
        int confirmedCount = 0;
        for (Read read : reads) {
            while (confirmedCount < writes.size()
                    && log.getConfirmMicros(writes.get(confirmedCount))
                            < read.time().startMicros()) {
                confirmed.fillCells(writes.get(confirmedCount++).cells());
            }
            checkRead(record, read, confirmed, writes.subList(confirmedCount, writes.size()));
        }
    }

    private static void checkRead(GroupRecord record, Read read, Image confirmed, List<Write> laterWrites) {
        for (CellRun run : read.runs()) {
            for (CellRun expected : confirmed.listDifferences(run)) {
                var actual = new CellRun(expected.startCell(), expected.endCell(), run.value());
                var explained = new Image(List.of(expected));
                laterWrites.stream()
                        .filter(write -> write.cells().value() == run.value()
                                && !read.time().precedes(write.time()))
                        .forEach(write -> explained.fillCells(write.cells()));
                if (!explained.holdsCells(actual)) {
                    record.reportViolation(
                            Promise.FRESH_READ,
                            "a read through gateway=%s at time=%s returned %s at cell=%d, expected %s",
                            read.gateway(),
                            read.time(),
                            run.describeValue(),
                            expected.startCell(),
                            expected.describeValue());
                    return;
                }
            }
        }
    }
}
