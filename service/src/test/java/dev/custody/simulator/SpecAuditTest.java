package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.GroupSpec;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpecAuditTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void recordsAChangedSpecOnceAlthoughTheRegionRestartsBeforeTheExport() {
        GroupSpec spec =
                Deployment.replacePolicy(pair.north.awaitDetail(GROUP_NAME).spec(), GroupSpec.RpoPolicy.REPORT);
        String expectedDetail = "rpo_policy: \"enforce\" -> \"report\"";
        pair.north.region().setAuditDelay(Duration.ofHours(1));
        for (boolean dryRun : List.of(true, false, false)) {
            pair.north.awaitReply(
                    GROUP_NAME, new GroupRequest.ApplySpec(spec, dryRun, null, false, "relax", "ann", false, Map.of()));
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));

        pair.north.region().setAuditDelay(Duration.ofSeconds(1));
        pair.restartRegion(pair.north, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(pair.north.awaitDetail(GROUP_NAME).specChanges())
                .extracting(
                        change -> change.event().requestId(),
                        change -> change.event().operator(),
                        change -> change.detail())
                .containsExactly(tuple("relax", "ann", expectedDetail));
        assertThat(pair.north.region().listAuditEvents(GROUP_NAME))
                .filteredOn(event -> event.action().equals("change_spec"))
                .extracting(AuditEvent::requestId, AuditEvent::actor, AuditEvent::detail)
                .containsExactly(tuple("relax", "ann", expectedDetail));
    }

    @Test
    void omitsParameterValues() {
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        for (String password : List.of("secret-1", "secret-2")) {
            List<ServerSpec> servers = spec.servers().stream()
                    .map(server -> new ServerSpec(
                            server.name(),
                            server.bootOrder(),
                            server.driver(),
                            Map.of("password", password),
                            server.hosts(),
                            server.disks()))
                    .toList();
            pair.north.awaitReply(
                    GROUP_NAME,
                    new GroupRequest.ApplySpec(
                            new GroupSpec(
                                    GROUP_NAME,
                                    spec.priority(),
                                    spec.rpoMillis(),
                                    spec.rpoPolicy(),
                                    spec.labels(),
                                    servers),
                            false));
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(pair.north.region().listAuditEvents(GROUP_NAME).toString())
                .contains("parameters.password: unset -> hidden", "parameters.password: hidden -> hidden")
                .doesNotContain("secret");
    }
}
