package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.Attachment;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.ServerSpec;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class UnguardedWritersTest {
    private static final int EXTERNAL_DISK_NUMBER = 0;
    private static final int MANAGED_DISK_NUMBER = 1;

    private final GroupState state = new GroupState();

    UnguardedWritersTest() {
        List<ServerSpec> servers = List.of(
                new ServerSpec("a", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("a", 4096))),
                new ServerSpec("b", 1, "qemu", Map.of(), Map.of(), List.of(new DiskSpec("b", 4096))));
        var spec = new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), servers);
        applyCommand(new GroupCommand.Create(spec, 1, new UUID(0, 1), 0, true, null, null));
    }

    @Test
    void namesTheWriterOfAnEarlierReleaseUntilItsDiskHasAnotherSession() {
        applyCommand(new GroupCommand.ReplaceWriter(MANAGED_DISK_NUMBER, 1, 1, false));
        assertThat(state.describeClientEntries(0).describeAllClients()).isNull();

        applyCommand(new GroupCommand.ReplaceWriter(EXTERNAL_DISK_NUMBER, 1, 1, false));
        assertThat(GroupState.decode(state.encode()).describeClientEntries(0).describeAllClients())
                .contains("before the upgrade");

        applyCommand(new GroupCommand.ReplaceWriter(EXTERNAL_DISK_NUMBER, 2, 1, true));
        assertThat(GroupState.decode(state.encode()).describeClientEntries(0).describeAllClients())
                .isNull();
    }

    @Test
    void forgetsTheWriterOfAnEarlierReleaseWhenCleared() {
        applyCommand(new GroupCommand.ReplaceWriter(EXTERNAL_DISK_NUMBER, 1, 1, false));

        applyCommand(new GroupCommand.ClearUnguardedWriters(null, null, 0));

        assertThat(state.describeClientEntries(0).describeAllClients()).isNull();
    }

    @Test
    void namesNoClientAfterAThousandConcurrentOnesHaveClosed() {
        LongStream.range(0, 1000).forEach(id -> applyCommand(new GroupCommand.AddUnguardedWriter(id, "client", false)));
        assertThat(state.describeClientEntries(0).describeAllClients()).endsWith("and 995 more");

        LongStream.range(0, 1000).forEach(id -> applyCommand(new GroupCommand.RemoveUnguardedWriter(id)));

        assertThat(state.describeClientEntries(0).describeAllClients()).isNull();
    }

    @Test
    void treatsAClientAsStaleIfAnEarlierReleaseReplacedItsContent() {
        applyCommand(new GroupCommand.AddUnguardedWriter(1, "client", null));

        applyCommand(
                new GroupCommand.Create(state.getChain().getLayout().spec(), 3, new UUID(0, 3), 0, true, null, null));

        assertThat(GroupState.decode(state.encode()).describeClientEntries(0).stale())
                .isEqualTo("client");
        assertThat(isReconnectedClientRefused()).isTrue();

        applyCommand(new GroupCommand.ClearUnguardedWriters(null, state.listCurrentConnectionIds(), 0));

        assertThat(isReconnectedClientRefused()).isFalse();
    }

    @Test
    void acceptsAClientOfAnEarlierReleaseInTheRegionsFirstEpoch() {
        applyCommand(new GroupCommand.AddUnguardedWriter(1, "client", null));

        assertThat(isReconnectedClientRefused()).isFalse();
    }

    private boolean isReconnectedClientRefused() {
        applyCommand(new GroupCommand.AddUnguardedWriter(2, "reconnected", state.mayHaveUnmarkedWriters()));
        return state.getUnguardedWriters().refusesWrites(new Attachment(EXTERNAL_DISK_NUMBER, 4096, 1, null));
    }

    private void applyCommand(GroupCommand command) {
        state.apply(state.getLogIndex() + 1, command, new LayerEditor() {
            @Override
            public void createLayer(long layerId, long parentLayerId) {}

            @Override
            public void writeBlocks(long layerId) {}
        });
    }
}
