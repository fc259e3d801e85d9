package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static dev.custody.cli.ApiSamples.replaceStatusField;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WriteRestrictionReportTest {
    @Test
    void namesRestrictedGroupsAndTheCommandThatReleasesThem(@TempDir Path directory) throws IOException {
        try (FakeCluster cluster = new FakeCluster(directory)) {
            cluster.setGroups(
                    List.of(
                            createGroup("a", "held"),
                            createGroup("b", "paced"),
                            createGroup("c", "held"),
                            createGroup("d", "none")),
                    List.of());

            assertThat(cluster.runCommand("group list").stdout())
                    .containsPattern("a +catching_up, writes held")
                    .contains("custody mirror pause a c\n", "custody mirror pause b\n");
            assertThat(cluster.runCommand("group list --json").parseJson().findValuesAsText("write_restriction"))
                    .containsExactly("held", "paced", "held", "none");
        }
    }

    @Test
    void namesTheReasonOfASuspension(@TempDir Path directory) throws IOException {
        try (FakeCluster cluster = new FakeCluster(directory)) {
            cluster.setGroups(
                    List.of(replaceStatusField(createGroup("a", "none"), "rpo_suspension", "cut")), List.of());

            assertThat(cluster.runCommand("group list").stdout()).contains("catching_up, RPO suspended (cut)");
            assertThat(cluster.runCommand("group list --json").parseJson().findValuesAsText("rpo_suspension"))
                    .containsExactly("cut");
        }
    }

    @Test
    void asksForAnOperatorIfATakeoverMayLoseTooMuch() {
        var peer = new GroupView.Peer(false, CustodyState.ACTIVE, 1, Protection.UNKNOWN, 96.2);
        GroupView standby = createView("a", CustodyState.STANDBY, 1, Protection.PEER_UNREACHABLE, null);
        MergedGroup group = MergedGroup.mergeViews("a", Map.of("south", replaceStatusField(standby, "peer", peer)));

        assertThat(TakeoverLossReport.formatLines(List.of(group)))
                .contains("up to 97 s of writes, so it needs an operator: a", "custody takeover");
    }

    private static GroupView createGroup(String name, String restriction) {
        GroupView view = createView(name, CustodyState.ACTIVE, 1, Protection.CATCHING_UP, 58.0);
        return replaceStatusField(view, "write_restriction", restriction);
    }
}
