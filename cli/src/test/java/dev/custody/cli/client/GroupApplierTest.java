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
import org.junit.jupiter.params.provider.ValueSource;

/** A removal of disks that the operator has confirmed at a prompt. */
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

    private void setRemovedDisk(String diskName) {
        var removal = new SpecEffect(SpecEffect.Kind.REMOVE_DISK, diskName, "");
        var change = new ApplyResult.GroupChange(
                "orders", ApplyResult.Change.UPDATED, null, "", List.of(), List.of(removal), null);
        node.setHandler(PATH, _ -> new ApplyResult("north", false, List.of(change)));
    }
}
