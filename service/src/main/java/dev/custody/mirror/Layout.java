package dev.custody.mirror;

import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's spec with its disk numbers, which are the indexes of {@code diskNames}. A spec change only appends to them,
 * so a disk keeps its block addresses.
 */
public record Layout(
        @Wire(1) @Stored("spec") GroupSpec spec,
        @Wire(2) @Stored("diskNames") List<String> diskNames) {
    public static Layout create(GroupSpec spec) {
        return new Layout(spec, List.of()).withSpec(spec);
    }

    public Layout withSpec(GroupSpec newSpec) {
        Stream<String> newNames = newSpec.listDisks().stream().map(DiskSpec::name);
        return new Layout(
                newSpec, Stream.concat(diskNames.stream(), newNames).distinct().toList());
    }

    public @Nullable DiskSpec findDisk(String diskName) {
        return spec.listDisks().stream()
                .filter(disk -> disk.name().equals(diskName))
                .findFirst()
                .orElse(null);
    }
}
