package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiveMemberRestartTest extends EnsembleFixture {
    @Test
    void fourMembersKeepCommitOfOneLostAndOneRolledBackMember(@TempDir Path directory) throws Exception {
        ensemble = new TestEnsemble(directory, "a", "b", "c", "d", "e");
        ensemble.startMembers("a", "b", "c", "d", "e");
        ensemble.awaitServing();
        createZnode("e", "first");
        assertAllMembersHold("first");
        ensemble.stopMembers("d", "e");
        ensemble.awaitServing();
        createZnode("a", "second");
        ensemble.stopMembers("a", "b", "c");
        ensemble.wipeDirectory("c");
        ensemble.copyDirectory("e", "c");

        ensemble.startMembers("c", "d", "e");
        assertNotServing("c", "d", "e");
        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(ensemble.getMember("c").findWaitReason())
                        .contains("[a, b]", "custody region recover --region north"));
        ensemble.startMembers("a");

        ensemble.awaitServing();
        createZnode("d", "third");
        ensemble.startMembers("b");
        assertAllMembersHold("first", "second", "third");
    }
}
