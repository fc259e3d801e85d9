package dev.custody.lab.bench.write;

import dev.custody.cli.Table;
import java.util.List;

/**
 * The result of {@code custody bench copy}.
 *
 * @param disk what a plain program achieves on the cluster's disk
 */
record CopyReport(Parameters parameters, DiskLimit disk, List<Result> rows) {
    static final long MIB = 1 << 20;

    record Parameters(int diskCount, long dataBytes, long emptyDiskBytes) {
        Parameters {
            if (diskCount < 1 || dataBytes < MIB || dataBytes % MIB != 0) {
                throw new IllegalArgumentException(
                        "--disks=%d must be positive, and --data=%d a positive multiple of 1MiB"
                                .formatted(diskCount, dataBytes));
            }
        }

        long countTotalBytes() {
            return diskCount * dataBytes;
        }
    }

    /** @param limitSeconds the time that the one disk needs to read the data once and to write each of its copies */
    record Result(String row, double seconds, double mbPerSecond, double limitSeconds, double fractionOfLimit) {
        static Result create(String row, long byteCount, double seconds, double limitSeconds) {
            return new Result(
                    row,
                    Throughput.computeRatio(seconds, 1),
                    Throughput.computeRatio(byteCount / 1e6, seconds),
                    Throughput.computeRatio(limitSeconds, 1),
                    Throughput.computeRatio(limitSeconds, seconds));
        }
    }

    String formatText() {
        var table = new Table("ROW", "SECONDS", "MB/S", "LIMIT SECONDS", "FRACTION OF LIMIT");
        for (Result row : rows) {
            table.addRow(
                    row.row(), row.seconds(), Math.round(row.mbPerSecond()), row.limitSeconds(), row.fractionOfLimit());
        }
        return table.formatRows();
    }
}
