package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.config.YamlFiles;
import dev.custody.model.Blocks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The divergent writes of {@code --trace}. The file gives their addresses, and the seed gives their content. */
final class DivergenceTrace {
    /** {@code group} and {@code disk} are indexes from 0. */
    record Write(Side side, int group, int disk, long offset, int length) {}

    record Document(List<Write> writes) {}

    private record Key(Side side, int groupIndex) {}

    private final Map<Key, List<DiskWrite>> writesByKey = new HashMap<>();

    DivergenceTrace(Path file, StormParameters parameters) {
        List<Write> writes = YamlFiles.read(file, Document.class).writes();
        if (writes.stream().noneMatch(write -> write.side() == Side.SURVIVOR)) {
            throw YamlFiles.createValueError(file, "/writes", "at least one write must have the side survivor");
        }
        SplittableRandom random = new SplittableRandom(parameters.seed()).split();
        for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
            Write write = writes.get(writeIndex);
            if (!isValid(write, parameters)) {
                throw YamlFiles.createValueError(
                        file,
                        "/writes/" + writeIndex,
                        write + " must cover whole 4KiB blocks, at most 32MiB, inside a disk of a split group");
            }
            writesByKey
                    .computeIfAbsent(new Key(write.side(), write.group()), _ -> new ArrayList<>())
                    .add(new DiskWrite(
                            write.disk(),
                            write.offset(),
                            write.length() / BLOCK_BYTES,
                            parameters.getGroupData(write.group()).createContent(random.nextLong())));
        }
    }

    List<DiskWrite> listWrites(Side side, int groupIndex) {
        return writesByKey.getOrDefault(new Key(side, groupIndex), List.of());
    }

    private static boolean isValid(Write write, StormParameters parameters) {
        return isInRange(write.group(), 0, parameters.splitCount() - 1)
                && isInRange(write.disk(), 0, parameters.countDisks(write.group()) - 1)
                && isInRange(write.length(), BLOCK_BYTES, Blocks.MAX_REQUEST_BYTES)
                && isInRange(write.offset(), 0, parameters.diskBytes() - write.length())
                && write.offset() % BLOCK_BYTES == 0
                && write.length() % BLOCK_BYTES == 0;
    }

    private static boolean isInRange(long value, long minimum, long maximum) {
        return value >= minimum && value <= maximum;
    }
}
