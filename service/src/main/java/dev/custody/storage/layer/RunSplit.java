package dev.custody.storage.layer;

import dev.custody.storage.Layers.ChangeEstimate;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The parts of consecutive runs below an address and from it on. Both parts of a run use its file unchanged. */
public record RunSplit(List<Run> lowerRuns, List<Run> upperRuns) {
    /** Reads the indexes of {@code runs} up to {@code splitAddress}. */
    public static RunSplit splitRuns(StorageContext context, List<Run> runs, long splitAddress) {
        RunSplit split = new RunSplit(new ArrayList<>(), new ArrayList<>());
        for (Run run : runs) {
            if (run.endAddress() <= splitAddress) {
                split.lowerRuns.add(run);
            } else if (run.startAddress() >= splitAddress) {
                long startPosition = Math.max(run.startPosition(), FileKind.HEADER_BYTES);
                split.upperRuns.add(run.createPart(run.startAddress(), run.endAddress(), run.changes(), startPosition));
            } else {
                split.addParts(context, run, splitAddress);
            }
        }
        return split;
    }

    public List<Run> listAllRuns() {
        return Stream.concat(lowerRuns.stream(), upperRuns.stream()).toList();
    }

    private void addParts(StorageContext context, Run run, long splitAddress) {
        RunCursor cursor = new RunCursor(run, context);
        long blockCount = 0;
        long dataBlockCount = 0;
        long extentCount = 0;
        Mapping last = new Mapping.Gap(0, 0);
        long address = run.startAddress();
        while (address < splitAddress) {
            Mapping mapping = cursor.findMapping(address);
            mapping = mapping.slice(address, Math.min(mapping.endAddress(), splitAddress));
            if (!(mapping instanceof Mapping.Gap)) {
                blockCount += mapping.countBlocks();
                dataBlockCount += mapping instanceof Mapping.Data ? mapping.countBlocks() : 0;
                extentCount += last.endAddress() == address && last.getClass() == mapping.getClass() ? 0 : 1;
                last = mapping;
            }
            address = mapping.endAddress();
        }
        while (address < run.endAddress() && cursor.findMapping(address) instanceof Mapping.Gap gap) {
            address = gap.endAddress();
        }
        ChangeEstimate total = run.changes();
        var lowerChanges = new ChangeEstimate(blockCount, dataBlockCount, extentCount);
        // One extent may belong to both parts.
        var upperChanges = new ChangeEstimate(
                total.blockCount() - blockCount,
                total.dataBlockCount() - dataBlockCount,
                total.extentCount() - extentCount + (last.endAddress() == address ? 1 : 0));
        // Excluded ranges can leave either part without a write.
        long lowerEndAddress = Math.max(last.endAddress(), run.startAddress() + 1);
        lowerRuns.add(run.createPart(run.startAddress(), lowerEndAddress, lowerChanges, run.startPosition()));
        if (address < run.endAddress()) {
            upperRuns.add(run.createPart(address, run.endAddress(), upperChanges, cursor.findSegmentPosition(address)));
        }
    }
}
