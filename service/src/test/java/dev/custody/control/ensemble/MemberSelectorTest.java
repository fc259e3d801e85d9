package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberSelectorTest {
    @Test
    void selectsAServingMemberButPrefersTheNodesOwn(@TempDir Path directory) throws IOException {
        try (var members = new TestEnsemble(directory, "a", "b", "c")) {
            members.startMembers("a", "b", "c");
            members.awaitServing();
            members.stopMembers("a");
            members.awaitServing();
            Ensemble ensemble = members.getEnsemble();
            int stoppedPort = ensemble.findMember("a").clientPort();

            var selector = new MemberSelector(ensemble, "gateway");
            for (int attempt = 0; attempt < 20; attempt++) {
                assertThat(selector.next(TestEnsemble.TIMEOUT.toMillis()).getPort())
                        .isNotEqualTo(stoppedPort);
            }

            var memberSelector = new MemberSelector(ensemble, "a");
            assertThat(memberSelector.next(0).getPort()).isEqualTo(stoppedPort);
            assertThat(memberSelector.next(TestEnsemble.TIMEOUT.toMillis()).getPort())
                    .as("once the member's own server has timed out")
                    .isNotEqualTo(stoppedPort);
            memberSelector.onConnected();
            assertThat(memberSelector.next(0).getPort()).isEqualTo(stoppedPort);
        }
    }
}
