package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.JobView;
import dev.custody.control.jobs.JobEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlanRetryTest {
    private static final String PLAN = "[{'group': 'a', 'keep': 'north', 'regions':"
            + " {'north': {'state': 'active', 'epoch': 1}, 'south': {'state': 'active', 'epoch': 2}}}]";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    /** The attempt of the surviving region's resync job, from which a client derives the next one. */
    private int latestAttempt;

    @BeforeEach
    void refuseTwoAttempts() {
        api.createGroups("a");
        api.region.getGroup("a").split = true;
        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThat(applyPlan()).isEqualTo(Outcome.QUEUED);
            var refusal = new CommandResult(Outcome.REFUSED, RefusalReason.PEER_UNREACHABLE, "", 1, null, null);
            api.jobStore.appendEvent(
                    api.jobStore.getJob("p:takeover"),
                    new JobEvent.Progress(
                            0,
                            List.of(new JobEvent.Dispatch(0, 1)),
                            List.of(new JobEvent.Completion(0, refusal, false))));
        }
    }

    @Test
    void retriesTakeoverAtThirdSubmission() {
        assertThat(applyPlan()).isEqualTo(Outcome.QUEUED);
    }

    /** Returns the outcome of the plan's takeover. */
    private Outcome applyPlan() {
        String request =
                "{'request_id': 'p', 'action': 'resync', 'attempt': %d, 'plan': %s}".formatted(latestAttempt + 1, PLAN);
        latestAttempt = api.post("/v1/jobs", request, JobView.class).attempt();
        return api.get("/v1/jobs/p:takeover", JobView.class)
                .results()
                .getFirst()
                .outcome();
    }
}
