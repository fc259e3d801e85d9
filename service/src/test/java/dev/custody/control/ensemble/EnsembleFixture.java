package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.junit.jupiter.api.AfterEach;

/** Commits to and assertions on an ensemble that the subclass starts. */
abstract class EnsembleFixture {
    /** Several times what unguarded members need for an election. */
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);

    TestEnsemble ensemble;

    @AfterEach
    void stopEnsemble() throws IOException {
        ensemble.close();
    }

    void assertNotServing(String... names) {
        await().during(OBSERVATION_PERIOD)
                .atMost(OBSERVATION_PERIOD.multipliedBy(5))
                .until(() -> Stream.of(names).map(ensemble::getMember).noneMatch(EmbeddedMember::isServing));
    }

    void assertAllMembersHold(String... expectedNames) throws Exception {
        ensemble.awaitServing();
        for (String member : ensemble.getEnsemble().listNames()) {
            assertThat(listZnodes(member)).as("member %s", member).containsExactlyInAnyOrder(expectedNames);
        }
    }

    void createZnode(String member, String name) throws Exception {
        try (CuratorFramework client = connectClient(member)) {
            client.create().idempotent().creatingParentsIfNeeded().forPath("/data/" + name);
        }
    }

    List<String> listZnodes(String member) throws Exception {
        try (CuratorFramework client = connectClient(member)) {
            return client.getChildren().forPath("/data");
        }
    }

    /** Opening a session is a commit, so the member has applied all earlier ones. */
    CuratorFramework connectClient(String member) {
        CuratorFramework client = CuratorFrameworkFactory.builder()
                .connectString(new MemberSelector(ensemble.getEnsemble(), member).formatConnectString())
                .ensembleTracker(false)
                .retryPolicy(new RetryNTimes(5, 100))
                .build();
        client.start();
        return client;
    }
}
