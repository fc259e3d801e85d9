package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.custody.Demotion;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seal that a release before 0.3.0 logged decodes with {@code tracksDeletion} false. */
class ReleasedSealTest {
    private static final String BACKUP_ID = "orders.e1-00000001";

    static final class IgnoringEditor implements SnapshotChain.LayerEditor {
        @Override
        public void createLayer(long layerId, long parentLayerId) {}

        @Override
        public void writeBlocks(long layerId) {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void estimatesLabelsOnlyAfterReplayOfEarlierReleasesSeal(boolean tracksDeletion) {
        var spec = new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of());
        var result = new CommandResult(Outcome.DONE, null, "", 2, null, BACKUP_ID);
        var request = new RequestTable.Entry("resync", JobAction.RESYNC, 1, "operator", 0, result);
        var demotion = new Demotion("resync", "operator", 2, Snapshot.INITIAL.id(), BACKUP_ID, true);
        var state = new GroupState();
        var editor = new IgnoringEditor();

        state.apply(1, new GroupCommand.Create(spec, 1, new UUID(1, 1), 0, false, null, null), editor);
        state.apply(2, new GroupCommand.BeginStandDown(request, demotion, 0, false), editor);
        state.apply(3, new GroupCommand.Seal(request, "north", null, tracksDeletion, false), editor);

        assertThat(state.findBackup(BACKUP_ID).label().hasEstimatedGroupLabels())
                .isEqualTo(!tracksDeletion);
    }
}
