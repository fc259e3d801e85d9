package dev.custody.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.GroupFile;
import dev.custody.cli.FakeNode;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Outcome;
import dev.custody.model.SpecEffect;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Confirmed removals of disks, and repeated requests. */
class GroupApplierTest {
    private static final String PATH = "/v1/groups/apply";
    private static final GroupFile FILE =
            new GroupFile(List.of(new GroupFile.Group("orders", "north", null, null, null, null, List.of())));

    @AutoClose
    private final FakeNode node = new FakeNode("north");

    private final GroupApplier applier = new GroupApplier(
            new ClusterClient(List.of(new ApiClient("north", List.of(node.getUrl()), FakeNode.TOKEN))),
            new Deadline(Duration.ofMinutes(1)),
            _ -> {},
            false,
            true);

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevels.FIRST, FeatureLevels.SECOND})
    void sendsTheConfirmedDisksOnlyToAnUpgradedRegion(int featureLevel) {
        node.setFeatureLevel(featureLevel);
        setRemovedDisk("old");
        applier.restrictRemovals(applier.applyFile(FILE, true));

        assertThat(applier.applyFile(FILE, false).getFirst().outcome()).isEqualTo(Outcome.DONE);

        assertThat(node.listRequests(PATH).getLast().body().has("confirmed_removals"))
                .isEqualTo(featureLevel == FeatureLevels.SECOND);
    }

    @Test
    void keepsAnUnconfirmedDiskDuringAnUpgrade() {
        setRemovedDisk("old");
        applier.restrictRemovals(applier.applyFile(FILE, true));
        setRemovedDisk("added");

        assertThat(applier.applyFile(FILE, false).getFirst().outcome()).isEqualTo(Outcome.REFUSED);

        assertThat(node.listRequests(PATH)).allMatch(request -> request.query().contains("dry_run=true"));
    }

    @Test
    void continuesTheSameRequestWhileServersStop() {
        node.setFeatureLevel(FeatureLevels.SECOND);
        node.setHandler(PATH, request -> {
            boolean isStopping =
                    request.query().contains("dry_run=false") && !request.body().has("pending_groups");
            var change = new ApplyResult.GroupChange(
                    "orders", isStopping ? ApplyResult.Change.STOPPING : ApplyResult.Change.UPDATED, null, "");
            return new ApplyResult("north", false, List.of(change));
        });

        assertThat(applier.applyFile(FILE, false).getFirst().outcome()).isEqualTo(Outcome.DONE);
    }

    /** South would update the group. It is split, unless north skips it. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # northChange, isNorthRepeat, isSouthRepeat, isRefused
            UNCHANGED,     true,          false,         true
            UNCHANGED,     true,          true,          false
            UNCHANGED,     false,         false,         false
            UPDATED,       true,          false,         false
            SKIPPED,       true,          false,         false
            """)
    void repeatDoesNotReachTheOtherSideOfASplit(
            ApplyResult.Change northChange, boolean isNorthRepeat, boolean isSouthRepeat, boolean isRefused) {
        try (var south = new FakeNode("south")) {
            var northResults = List.of(new ApplyResult.GroupChange("orders", northChange, null, ""));
            var southResults = List.of(new ApplyResult.GroupChange("orders", ApplyResult.Change.UPDATED, null, ""));
            node.setHandler(PATH, _ -> new ApplyResult("north", false, northResults, isNorthRepeat));
            south.setHandler(PATH, _ -> new ApplyResult("south", false, southResults, isSouthRepeat));
            var cluster = new ClusterClient(List.of(
                    new ApiClient("north", List.of(node.getUrl()), FakeNode.TOKEN),
                    new ApiClient("south", List.of(south.getUrl()), FakeNode.TOKEN)));

            List<GroupApplier.Result> results =
                    new GroupApplier(cluster, new Deadline(Duration.ofMinutes(1)), _ -> {}).applyFile(FILE, false);

            assertThat(results.getLast().outcome()).isEqualTo(isRefused ? Outcome.REFUSED : Outcome.DONE);
            assertThat(south.listRequests(PATH)).hasSize(isRefused ? 1 : 2);
        }
    }

    private void setRemovedDisk(String diskName) {
        var removal = new SpecEffect(SpecEffect.Kind.REMOVE_DISK, diskName, "");
        var change = new ApplyResult.GroupChange(
                "orders", ApplyResult.Change.UPDATED, null, "", List.of(), List.of(removal), null);
        node.setHandler(PATH, _ -> new ApplyResult("north", false, List.of(change)));
    }
}
