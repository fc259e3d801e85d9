package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.JobView;
import dev.custody.cli.ApiSamples;
import dev.custody.model.FencedHostText;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerStopText;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobReportTest {
    @Test
    void namesTheServersThatAStandDownCouldNotStop() {
        JobView job = ApiSamples.createJob(
                "north",
                JobAction.RESYNC,
                null,
                Map.of(),
                ApiSamples.createResult("clean", Outcome.DONE),
                new JobView.Result(
                        "orders", Outcome.DONE, null, "orders.e1-0000002a", 2L, "yields; fenced but not stopped: db"));

        assertThat(new JobReport(job).formatOutcomes())
                .contains("Warning: orders: fenced but not stopped: db")
                .doesNotContain("clean");
    }

    @Test
    void warnsOfTheHostsThatStayFencedAfterAFailover() {
        String clause = FencedHostText.PREFIX + "192.0.2.1";
        String message = "active; %s; %sdb".formatted(clause, ServerStopText.KILLED_PREFIX);
        JobView job = ApiSamples.createJob(
                "north",
                JobAction.FAILOVER,
                null,
                Map.of(),
                new JobView.Result("orders", Outcome.DONE, null, null, 2L, message));

        assertThat(new JobReport(job).formatOutcomes().lines()).contains("Warning: orders: " + clause);
    }

    @Test
    void namesTheKilledServersOfEveryRefusedGroup() {
        String clause = ServerStopText.KILLED_PREFIX + "frontend";
        JobView job = ApiSamples.createJob(
                "north",
                JobAction.FAILOVER,
                null,
                Map.of(),
                new JobView.Result("billing", Outcome.REFUSED, RefusalReason.PEER_UNREACHABLE, null, 1L, "no answer"),
                new JobView.Result(
                        "orders", Outcome.REFUSED, RefusalReason.PEER_UNREACHABLE, null, 1L, "no answer; " + clause));

        assertThat(new JobReport(job).formatOutcomes()).contains("Warning: orders: " + clause);
    }
}
