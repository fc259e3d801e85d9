package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group's request table has 256 entries. */
final class RequestTableTurnoverTest {
    private static final int TABLE_ENTRY_COUNT = 256;

    private final PairFixture pair = new PairFixture();

    @Test
    void takeoverThatHasActedIsDoneAfterControllerCrash() {
        Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(pair.south, GROUP_NAME);
        SimulatedHost.installHosts(pair.north, GROUP_NAME);
        hosts.values().forEach(host -> {
            host.commands.readyTimeout = Duration.ofHours(1);
            host.commands.isReady = _ -> false;
        });
        pair.restartRegion(pair.south, _ -> {});
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec("db", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), spec.listDisks());
        BackupFixture.applySpec(pair.north, spec.withServers(GROUP_NAME, List.of(server)));
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.awaitMirrored();
        pair.cutLink();
        String requestId = BackupFixture.startJob(pair.south, JobAction.TAKEOVER, JobTarget.NONE);
        GroupReply.Status active = pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        for (int requestIndex = 0; requestIndex < TABLE_ENTRY_COUNT; requestIndex++) {
            var attempt = new GroupRequest.Attempt(
                    "resume-" + requestIndex,
                    1,
                    active.term(),
                    active.epoch(),
                    active.requestRecordCount() + requestIndex,
                    "ann",
                    false);
            pair.south.awaitReply(
                    GROUP_NAME, new GroupRequest.Change(attempt, JobAction.RESUME_MIRROR, JobTarget.NONE));
        }

        pair.restartRegion(pair.south, _ -> {});
        hosts.values().forEach(host -> host.commands.isReady = _ -> true);

        CommandResult result = BackupFixture.awaitResult(pair.south, requestId);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
    }
}
