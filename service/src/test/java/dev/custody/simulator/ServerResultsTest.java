package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The result of a command that starts servers in south, with the production supervisor there. */
class ServerResultsTest {
    private final PairFixture pair = new PairFixture();
    private final Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(pair.south, GROUP_NAME);

    @ParameterizedTest
    @EnumSource(names = {"TAKEOVER", "FAILOVER", "START_DRILL"})
    void isDoneOnlyOnceTheServerRuns(JobAction action) {
        CommandResult result = runCommand(action, SimulatedHost.DRIVER_NAME);

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        assertThat(hosts.get("south-2").listAdoptedInstances()).hasSize(1);
        assertThat(listConditions(action)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"TAKEOVER", "FAILOVER", "START_DRILL"})
    void failsAndNamesTheServerThatCannotStart(JobAction action) {
        CommandResult result = runCommand(action, SimulatedHost.FAILING_DRIVER_NAME);

        assertThat(result.outcome()).isEqualTo(Outcome.FAILED);
        assertThat(result.reason()).isEqualTo(RefusalReason.SERVERS_NOT_RUNNING);
        assertThat(result.message()).endsWith("not running: db on south-2: failed (unknown driver=failing)");
        assertThat(listConditions(action)).map(ServerCondition::state).containsExactly(ServerCondition.State.FAILED);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        assertThat((action == JobAction.FAILOVER ? pair.north : pair.south)
                        .region()
                        .listAuditEvents(GROUP_NAME)
                        .getLast())
                .extracting(AuditEvent::requestId, AuditEvent::actor, AuditEvent::outcome, AuditEvent::detail)
                .containsExactly("request", "ann", "failed", "servers_not_running: " + result.message());
    }

    /** The spec bypasses the API's check, as one that is applied during a cut does, and has not reached south yet. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        absent | south-2 | cpus | false | it has driver absent
        vm     | south-9 | cpus | false | the region has no such node
        vm     | south-2 | cpu  | false | parameter "cpu" is unknown
        vm     | south-2 | cpus | true  | the node is down
        """)
    void refusesFailoverAndItsDryRunIfTheTargetCannotStartAServer(
            String driverName, String hostName, String parameterName, boolean isHostDown, String expectedCause) {
        if (isHostDown) {
            pair.south.region().listNodes().stream()
                    .filter(node -> node.getName().equals(hostName))
                    .forEach(SimulatedNode::crash);
            pair.scheduler.runFor(Duration.ofSeconds(30));
        }
        applyServer(driverName, hostName, Map.of(parameterName, "2"));

        for (boolean dryRun : List.of(true, false)) {
            var status = pair.north.awaitStatus(GROUP_NAME);
            var attempt = new GroupRequest.Attempt(
                    "request", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", dryRun);
            CommandResult result = pair.north
                    .awaitReply(GROUP_NAME, new GroupRequest.Change(attempt, JobAction.FAILOVER, JobTarget.NONE))
                    .result();

            assertThat(result.reason()).isEqualTo(RefusalReason.SERVER_CANNOT_START);
            assertThat(result.message()).contains("server db", hostName, expectedCause);
        }
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    private ServerSpec applyServer(String driverName, String hostName, Map<String, String> parameters) {
        GroupSpec current = pair.north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec("db", 1, driverName, parameters, Map.of("south", hostName), current.listDisks());
        pair.north.awaitReply(
                GROUP_NAME,
                new GroupRequest.ApplySpec(Deployment.replaceServers(current, List.of(server), null), false));
        return server;
    }

    private CommandResult runCommand(JobAction action, String driverName) {
        pair.restartRegion(pair.south, _ -> {});
        ServerSpec server = applyServer(driverName, "south-2", Map.of());
        pair.awaitStatus(
                pair.south,
                _ -> pair.south.awaitDetail(GROUP_NAME).spec().servers().contains(server));
        pair.awaitMirrored();

        Site site = action == JobAction.FAILOVER ? pair.north : pair.south;
        var status = site.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "request", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", false);
        var target = new JobTarget(null, null, true);
        GroupReply.Command reply = site.awaitReply(
                GROUP_NAME,
                action == JobAction.TAKEOVER
                        ? new GroupRequest.TakeOver(attempt, true)
                        : new GroupRequest.Change(attempt, action, target));
        assertThat(reply.awaitsServers()).isTrue();
        return site.awaitReply(GROUP_NAME, new GroupRequest.AwaitServers("request", action, target, reply.result()))
                .result();
    }

    private List<ServerCondition> listConditions(JobAction action) {
        return pair.south
                .awaitStatus(action == JobAction.START_DRILL ? Names.formatDrillName(GROUP_NAME) : GROUP_NAME)
                .serversNotRunning();
    }
}
