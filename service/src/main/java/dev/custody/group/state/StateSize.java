package dev.custody.group.state;

import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec;
import java.util.stream.Stream;

/** The bytes with which replicated state counts against its limits. */
public final class StateSize {
    /** A label, parameter or host takes far more heap than its few encoded bytes suggest. */
    private static final int MAP_ENTRY_BYTES = 24;

    private StateSize() {}

    public static long measureState(GroupState state, int encodedBytes) {
        Stream<Layout> backupLayouts = state.listBackups().stream().map(StoredBackup::layout);
        return encodedBytes
                + Stream.concat(state.getChain().listLayouts().stream(), backupLayouts)
                        .map(Layout::spec)
                        .distinct()
                        .mapToLong(StateSize::measureMapEntries)
                        .sum();
    }

    public static long measureSpec(GroupSpec spec) {
        return GroupState.CODEC.encode(Layout.create(spec)).length + measureMapEntries(spec);
    }

    private static long measureMapEntries(GroupSpec spec) {
        long serverEntryCount = spec.servers().stream()
                .mapToLong(server ->
                        server.parameters().size() + (long) server.hosts().size())
                .sum();
        return (spec.labels().size() + serverEntryCount) * MAP_ENTRY_BYTES;
    }
}
