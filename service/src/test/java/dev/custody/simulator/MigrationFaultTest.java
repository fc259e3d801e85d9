package dev.custody.simulator;

import static dev.custody.model.ServerAction.MIGRATE;
import static dev.custody.model.ServerAction.RESTART;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.Json;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStatus;
import dev.custody.model.ServerStopText;
import dev.custody.model.WriteRestriction;
import dev.custody.servers.ServerInstance;
import dev.custody.witness.RegionWitness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A managed machine's live migration meets a change of its definition, or a fault. */
final class MigrationFaultTest {
    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final MigrationFixture migrations = new MigrationFixture(north);
    private final List<String> nodeNames =
            north.region().listNodes().stream().map(SimulatedNode::getName).toList();
    private final String sourceName = nodeNames.get(0);
    private final String targetName = nodeNames.get(1);
    private final Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
    private final SimulatedHost source = hosts.get(sourceName);
    private final SimulatedHost target = hosts.get(targetName);

    @BeforeEach
    void startMachine() {
        pair.restartRegion(north, _ -> {});
        defineMachine("db", sourceName);
        migrations.awaitRunningServer();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void signalsSourceWhoseHandoverIsRemovedOrReplaced(boolean isRenamed) {
        ServerInstance machine = source.listAdoptedInstances().getFirst();
        List<ServerInstance> signalledInstances = new ArrayList<>();
        source.stopRequestListener = signalledInstances::add;
        // The source learns of the cancellation only together with the restart.
        source.isResumeDeferred = true;
        beginPendingMigration();

        if (isRenamed) {
            defineMachine("renamed", sourceName);
        } else {
            defineMachine("db", nodeNames.get(2));
            assertThat(migrations.changeServer(RESTART, null)).isNull();
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));
        source.isResumeDeferred = false;
        migrations.awaitRunningServer();

        assertThat(signalledInstances).containsExactly(machine);
        assertThat(target.listAdoptedInstances()).isEmpty();
    }

    @Test
    void resumesSourceIfTargetExitsAfterItsReport() {
        source.isMonitorSilent = true;
        migrations.changeServer(MIGRATE, targetName);
        pair.scheduler.runUntil("the target has the memory", target::hasCompleteTransfer, Duration.ofSeconds(30));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        target.listAdoptedInstances().forEach(target::killInstance);
        pair.scheduler.runFor(Duration.ofMillis(300));
        source.isMonitorSilent = false;

        assertCancellation("the machine has exited");
    }

    @Test
    void reportsCrashOfTargetThatExitsDuringTheCommit() {
        target.resumeListener = target::killInstance;
        migrations.changeServer(MIGRATE, targetName);

        ServerCondition condition = null;
        for (int pollIndex = 0; pollIndex < 2_000 && (condition == null || condition.mayStillStart()); pollIndex++) {
            pair.scheduler.runFor(Duration.ofMillis(10));
            ServerStatus server = migrations.readServer();
            if (server.handover().phase() == Phase.COMPLETED) {
                condition = server.condition();
                assertThat(condition).as("the condition of an exited target").isNotNull();
            }
        }

        assertThat(condition.state()).isEqualTo(ServerCondition.State.CRASHED);
    }

    @Test
    void cancelsMigrationThatHasNotBegunToSendWhenItsSourceShutsDown() {
        beginPendingMigration();

        source.isShuttingDown = true;

        assertCancellation("the host is shutting down");
    }

    @Test
    void waitsForSourceWhoseMonitorIsSilent() {
        source.isMonitorSilent = true;
        migrations.changeServer(MIGRATE, targetName);
        pair.scheduler.runFor(Duration.ofSeconds(25));
        assertThat(migrations.readServer().condition().state()).isEqualTo(ServerCondition.State.PAUSED);

        source.isMonitorSilent = false;

        assertThat(migrations.awaitRunningServer().host()).isEqualTo(targetName);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsMigrationIfAMonitorStaysSilent(boolean isSource) {
        (isSource ? source : target).isMonitorSilent = true;

        migrations.changeServer(MIGRATE, targetName);
        pair.scheduler.runFor(Duration.ofSeconds(isSource ? 70 : 5));

        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.CANCELLED);
        assertCancellation("the monitor does not answer");
    }

    @Test
    void startsReadyTimeoutWhenTargetResumes() {
        target.commands.readyTimeout = Duration.ofSeconds(8);
        target.commands.isReady = _ -> false;
        beginPendingMigration();
        pair.scheduler.runFor(Duration.ofSeconds(20));

        source.isThawPending = false;
        pair.scheduler.runFor(Duration.ofSeconds(6));

        assertThat(migrations.readServer().condition().state()).isEqualTo(ServerCondition.State.WAITING);
        target.commands.isReady = _ -> true;
        assertThat(migrations.awaitRunningServer().host()).isEqualTo(targetName);
    }

    @Test
    void cancelsAndRefusesMigrationsWhileWritesAreHeld() {
        GroupSpec spec = Deployment.replacePolicy(north.awaitDetail(GROUP_NAME).spec(), GroupSpec.RpoPolicy.STRICT);
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        beginPendingMigration();

        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(70));

        assertThat(north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.HELD);
        assertCancellation("writes are held");
        assertThat(migrations.changeServer(MIGRATE, targetName)).contains("writes are held");
    }

    @Test
    void beginsNoLastPhaseAtTheStartOfAHold() {
        GroupSpec spec = Deployment.replacePolicy(north.awaitDetail(GROUP_NAME).spec(), GroupSpec.RpoPolicy.STRICT);
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        beginPendingMigration();
        pair.cutLink();
        pair.awaitStatus(north, status -> status.writeRestriction() == WriteRestriction.HELD);

        source.isThawPending = false;
        pair.scheduler.runFor(Duration.ofSeconds(4));

        assertThat(source.listLiveAppenders()).isNotEmpty().noneMatch(RecordAppender::isPaused);
    }

    @Test
    void cancelsAMigrationBeforeAnIsolationHoldsWrites() {
        var witness = new SimulatedWitness(pair.scheduler);
        for (Site site : List.of(north, pair.south)) {
            site.region().getWitnessStore().startAgents((_, request) -> witness.sendRequest(request));
            site.region().getWitnessStore().updateEntry(_ -> RegionWitness.createSettings(1, WitnessFixture.ADDRESS));
        }
        ObjectNode spec = Json.MAPPER.valueToTree(north.awaitDetail(GROUP_NAME).spec());
        spec.put("auto_takeover_millis", 30_000).put("on_isolation", "hold");
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Json.MAPPER.convertValue(spec, GroupSpec.class), false));
        pair.scheduler.runFor(Duration.ofSeconds(20));
        beginPendingMigration();
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(40));
        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.PENDING);

        witness.cutPath("north");
        while (migrations.readServer().handover().phase() == Phase.PENDING) {
            pair.scheduler.runFor(Duration.ofMillis(100));
        }

        assertThat(north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.NONE);
        assertCancellation("writes are held");
    }

    /** An idle machine notices a restart of its node only at its next request. */
    @Test
    void sourceReconnectsWithoutCancellingItsMigration() {
        beginPendingMigration();
        pair.scheduler.runFor(Duration.ofSeconds(2));

        source.listLiveAppenders().forEach(RecordAppender::dropConnection);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        source.isThawPending = false;

        ServerStatus server = migrations.awaitRunningServer();
        assertThat(server.handover().reason()).isEmpty();
        assertThat(server.host()).isEqualTo(targetName);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 200, 1_000})
    void removalOfADiskEndsAMigrationThatHasJustBeenDeclared(int delayMillis) {
        GroupRequest.ApplySpec removal = createRemoval();
        List<ServerInstance> signalledInstances = new ArrayList<>();
        source.stopRequestListener = signalledInstances::add;
        source.isThawPending = true;
        assertThat(migrations.changeServer(MIGRATE, targetName)).isNull();
        pair.scheduler.runFor(Duration.ofMillis(delayMillis));

        Outcome outcome = Outcome.RUNNING;
        for (int pollIndex = 0; pollIndex < 30 && outcome == Outcome.RUNNING; pollIndex++) {
            outcome = north.awaitReply(GROUP_NAME, removal).result().outcome();
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(outcome).isEqualTo(Outcome.DONE);
        assertThat(signalledInstances).hasSize(1);
        assertThat(migrations.awaitRunningServer().handover().phase()).isEqualTo(Phase.CANCELLED);
        assertThat(target.listAdoptedInstances()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the entry that fences the source must precede the target's first instruction",
            withExceptions = AssertionError.class)
    void keepsTheMemoryOfAGuestWhoseTargetExitsDuringTheCommit() {
        target.resumeListener = target::killInstance;

        migrations.changeServer(MIGRATE, targetName);
        migrations.awaitRunningServer();

        assertThat(source.bootCount + target.bootCount).isOne();
    }

    @Test
    void removalOfADiskNamesTheServerWhoseNodeIsDown() {
        north.region().listNodes().getFirst().crash();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(north.awaitReply(GROUP_NAME, createRemoval()).result().message())
                .endsWith(ServerStopText.UNSTOPPED_PREFIX + "db");
    }

    @Test
    void failoverThatIsTakenBackNamesItsKilledServer() {
        source.ignoresStop = true;
        pair.awaitMirrored();
        var status = north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "request", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", false);
        var failover = new GroupRequest.Change(attempt, JobAction.FAILOVER, JobTarget.NONE);
        // The release follows the kill, before north has noticed the cut.
        source.stopRequestListener = _ -> pair.scheduler.schedule(source.stopGrace.minusMillis(200), pair::cutLink);
        var _ = north.region().callGroup(GROUP_NAME, failover);
        pair.awaitStatus(north, current -> current.state() == CustodyState.RELEASED);
        status = north.awaitStatus(GROUP_NAME);
        var takeover = new GroupRequest.Attempt(
                "takeover", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", false);

        north.awaitReply(GROUP_NAME, new GroupRequest.TakeOver(takeover, true));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(north.awaitReply(GROUP_NAME, failover).result().message())
                .contains("took custody back", ServerStopText.KILLED_PREFIX + "db");
    }

    @Test
    void refusesMoveToHostThatShutsDown() {
        Stream.of(north, pair.south)
                .forEach(site -> site.region().editHosts = regionHosts -> regionHosts.map(host -> new RegionHosts.Host(
                        host.name(),
                        true,
                        true,
                        host.driverTypes(),
                        !host.name().equals(sourceName))));

        assertThat(migrations.changeServer(RESTART, targetName)).contains("stop-servers --cancel");
        assertThat(pair.north
                        .runJob(GROUP_NAME, JobAction.FAILOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.SERVER_CANNOT_START);
    }

    /** The source sends nothing until {@code isThawPending} is cleared. */
    private void beginPendingMigration() {
        source.isThawPending = true;
        assertThat(migrations.changeServer(MIGRATE, targetName)).isNull();
        pair.scheduler.runFor(Duration.ofSeconds(1));
    }

    private GroupRequest.ApplySpec createRemoval() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        ServerSpec machine = spec.servers().getFirst();
        var reduced = new ServerSpec(
                "db",
                1,
                machine.driver(),
                Map.of(),
                machine.hosts(),
                machine.disks().subList(0, 1));
        return new GroupRequest.ApplySpec(
                Deployment.replaceServers(spec, List.of(reduced), null),
                false,
                null,
                false,
                "removal",
                "ann",
                true,
                Map.of());
    }

    private void assertCancellation(String expectedReason) {
        ServerStatus server = migrations.awaitRunningServer();
        assertThat(server.handover().reason()).contains(expectedReason);
        assertThat(server.host()).isEqualTo(sourceName);
        assertThat(source.bootCount).isOne();
    }

    private void defineMachine(String serverName, String hostName) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec(
                serverName,
                1,
                SimulatedHost.MACHINE_DRIVER_NAME,
                Map.of(),
                Map.of("north", hostName),
                spec.listDisks());
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false));
    }
}
