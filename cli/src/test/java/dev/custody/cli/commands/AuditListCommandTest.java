package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.AuditPage;
import dev.custody.model.AuditEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditListCommandTest {
    private static final List<AuditEvent> EVENTS = IntStream.range(0, 150)
            .mapToObj(index -> new AuditEvent("id-" + index, index, "alice", "takeover", "request", null, "done", ""))
            .toList();

    @ParameterizedTest
    @CsvSource({
        "--since=2020-01-01T00:00:00Z, 150, false",
        "--actor=alice, 100, true",
        "--limit=149, 149, true",
        "--limit=150, 150, false"
    })
    void omitsNoEventSilently(String option, int expectedCount, boolean expectsWarning, @TempDir Path directory)
            throws IOException {
        try (var cluster = new FakeCluster(directory)) {
            cluster.north.setHandler("/v1/audit", request -> {
                int limit = Integer.parseInt(request.query().split("[=&]", -1)[1]);
                return limit < EVENTS.size()
                        ? new AuditPage("north", EVENTS.subList(0, limit), (long) limit)
                        : new AuditPage("north", EVENTS, null);
            });

            FakeCluster.Result result = cluster.runCommand("audit list --region north --json", option);

            assertThat(result.parseJson().required("events")).hasSize(expectedCount);
            assertThat(result.stderr().contains("omitted")).isEqualTo(expectsWarning);
        }
    }
}
