package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.AuditEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStopText;
import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerInstance;
import dev.custody.servers.ServerMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that stop servers in north, with the production supervisor there. */
class ServerStopTest {
    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
    private SimulatedNode hostNode;
    private SimulatedHost host;

    @BeforeEach
    void chooseHost() {
        pair.restartRegion(north, _ -> {});
        hostNode = north.region().listNodes().stream()
                .filter(node -> !node.equals(pair.findPrimary(north)))
                .findFirst()
                .orElseThrow();
        host = hosts.get(hostNode.getName());
    }

    @Test
    void failoverAwaitsAServerWhoseDriverWasJustRemovedAndNamesItsKill() {
        startServer();
        host.ignoresStop = true;
        applyDriver(null);

        CommandResult result = runChange(JobAction.FAILOVER, JobTarget.NONE);

        assertThat(host.listAdoptedInstances()).isEmpty();
        assertThat(result.message()).contains("killed after stop_grace").endsWith(": db");
    }

    @Test
    void stopsTheServerOfADeletedGroupWhenItsHostReturnsUnderANewPrimary() {
        startServer();
        hostNode.crash();
        assertThat(runChange(JobAction.DELETE_GROUP, JobTarget.NONE).message()).contains("fenced but not stopped: db");

        pair.findPrimary(north).crash();
        north.region().listNodes().stream().filter(node -> !node.isAlive()).forEach(SimulatedNode::start);
        pair.scheduler.runFor(Duration.ofSeconds(25));

        assertThat(host.listAdoptedInstances()).isEmpty();
    }

    @Test
    void refusesTheWriteOfAToolWhileAManagedServerOwnsTheDisk() {
        startServer();

        assertThat(new ModelDisk(north, GROUP_NAME, null, new byte[0]).tryWrite())
                .isEqualTo(DiskError.NOT_OWNER);
    }

    @Test
    void stopsAnAnnouncedServerThatTheLogDoesNotList() {
        host.addInstance(
                new ServerInstance(
                        new UUID(1, 1), GROUP_NAME, "db", "removed", 1, new DirectiveVersion(1, 1, 0), List.of(), null),
                List.of());
        pair.restartRegion(north, _ -> {});

        pair.scheduler.runFor(Duration.ofSeconds(60));

        assertThat(host.listAdoptedInstances()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsNoServerBetweenTheStopForARestoreAndTheRestore(boolean delaysPeer) {
        String backupId = createBackupAndFailBack();
        startServer();
        int appenderCount = host.listAllAppenders().size();
        host.ignoresStop = true;
        // Once the server has exited, the second check of the peer or for clients needs several resends.
        var droppedCount = new AtomicInteger();
        Class<?> answerType = delaysPeer ? MirrorMessage.CustodyAnswer.class : GroupMessage.ClientsAnswer.class;
        (delaysPeer ? pair.link : north.region().getNetwork())
                .setDropFilter(message -> answerType.isInstance(message)
                        && (droppedCount.get() > 0
                                || host.listAdoptedInstances().isEmpty())
                        && droppedCount.incrementAndGet() <= 20);

        assertThat(runChange(JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId))
                        .outcome())
                .isEqualTo(Outcome.DONE);

        assertThat(droppedCount.get()).isGreaterThan(20);
        assertThat(host.listAllAppenders()).hasSize(appenderCount);
    }

    @Test
    void refusesRestoreAfterCutDuringItsLastCheckForClients() {
        String backupId = createBackupAndFailBack();
        startServer();
        var droppedCount = new AtomicInteger();
        north.region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.ClientsAnswer
                        && host.listAdoptedInstances().isEmpty()
                        && droppedCount.incrementAndGet() <= 10);
        pair.link.setDropFilter(_ -> droppedCount.get() > 0);

        assertThat(runChange(JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId))
                        .reason())
                .isEqualTo(RefusalReason.PEER_UNREACHABLE);
    }

    @Test
    void defersAttachWhileRestoreWaitsForLastAnswerOfPeer() {
        String backupId = createBackupAndFailBack();
        startServer();
        long epoch = north.awaitStatus(GROUP_NAME).epoch();
        String diskName =
                north.awaitDetail(GROUP_NAME).spec().listDisks().getFirst().name();
        pair.link.setDropFilter(_ -> host.listAdoptedInstances().isEmpty());
        var restore =
                new JobParameters(JobAction.RESTORE_IN_PLACE, false, GROUP_NAME, JobTarget.selectBackup(backupId));
        north.operator().submitJob(restore, north.awaitStatus(GROUP_NAME), null);
        pair.scheduler.runUntil(
                "the server has stopped", () -> host.listAdoptedInstances().isEmpty(), Site.RECOVERY_TIMEOUT);
        pair.scheduler.runFor(Duration.ofSeconds(1));

        var attach = north.region().callGroup(GROUP_NAME, new GroupRequest.Attach(diskName, null, null));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.link.setDropFilter(_ -> false);
        pair.scheduler.runUntil("the attach is answered", attach::isDone, Site.RECOVERY_TIMEOUT);

        assertThat(attach.join().attachment().activeSinceEpoch()).isGreaterThan(epoch);
    }

    @Test
    void restartsServerOfRestoreThatCutInterrupts() {
        String backupId = createBackupAndFailBack();
        startServer();
        List<ServerInstance> stoppedInstances = host.listAdoptedInstances();
        host.ignoresStop = true;
        String requestId = BackupFixture.startJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));
        pair.scheduler.runFor(Duration.ofSeconds(2));

        pair.cutLink();

        assertThat(BackupFixture.awaitResult(north, requestId).reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);
        pair.awaitStatus(north, status -> !status.runningServers().isEmpty());
        assertThat(host.listAdoptedInstances()).hasSize(1).doesNotContainAnyElementsOf(stoppedInstances);
    }

    @Test
    void reportsServerThatTakeoverDuringRestoreLeavesStopped() {
        String backupId = createBackupAndFailBack();
        startServer();
        host.ignoresStop = true;
        String requestId = BackupFixture.startJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);

        CommandResult result = BackupFixture.awaitResult(north, requestId);
        assertThat(result.reason()).isEqualTo(RefusalReason.SPLIT_BRAIN_RISK);
        assertThat(result.message()).contains("the managed servers in north have been stopped");
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(host.listAdoptedInstances()).isEmpty();

        assertThat(north.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
        pair.awaitStatus(north, status -> !status.runningServers().isEmpty());
    }

    @Test
    void abortedFailoverSignalsNoFurtherServerAndListsTheStoppingOne() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        Map<String, String> hostsByRegion = Map.of("north", hostNode.getName());
        List<ServerSpec> servers = List.of(
                new ServerSpec("db", 1, SimulatedHost.DRIVER_NAME, Map.of(), hostsByRegion, spec.listDisks()),
                new ServerSpec("app", 2, SimulatedHost.DRIVER_NAME, Map.of(), hostsByRegion, List.of()));
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, servers, null), false));
        var status = pair.awaitStatus(
                north,
                current -> current.runningServers().size() == 2
                        && current.serversNotRunning().isEmpty());
        ServerInstance database = host.listAdoptedInstances().getFirst();
        host.ignoresStop = true;
        north.operator().submitJob(JobAction.FAILOVER, false, status);
        pair.scheduler.runFor(Duration.ofSeconds(2));

        String requestId = north.operator().listJobs().getLast().definition().requestId();
        north.awaitReply(
                GROUP_NAME,
                new GroupRequest.AbortAttempt(
                        requestId, JobAction.FAILOVER, 1, status.requestRecordCount(), JobTarget.NONE));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(north.awaitStatus(GROUP_NAME).serversNotRunning())
                .map(ServerCondition::name)
                .contains("app");
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(host.listAdoptedInstances()).hasSize(2).contains(database);
    }

    @Test
    void cancelledFailoverIsAuditedAsItsOperators() {
        startServer();
        host.ignoresStop = true;
        north.operator().submitJob(JobAction.FAILOVER, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(2));
        Job job = north.operator().listJobs().getLast();

        new JobSubmitter(north.region().getJobStore()).cancelJob(job);
        north.awaitJobs();
        pair.scheduler.runFor(Duration.ofSeconds(3));

        CommandResult result = north.operator().getLatestResult();
        assertThat(result.outcome()).isEqualTo(Outcome.CANCELLED);
        assertThat(north.region().listAuditEvents(GROUP_NAME))
                .filteredOn(event -> event.requestId().equals(job.getRequestId())
                        && !event.action().equals("kill_server"))
                .extracting(AuditEvent::actor, AuditEvent::action, AuditEvent::outcome, AuditEvent::detail)
                .containsExactly(tuple(job.definition().operator(), "failover", "cancelled", result.message()));
    }

    @Test
    void failoverThatIsInterruptedWhileServersStopReportsTheirRestart() {
        startServer();
        ServerInstance original = host.listAdoptedInstances().getFirst();
        host.ignoresStop = true;
        north.operator().submitJob(JobAction.FAILOVER, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(2));

        pair.findPrimary(north).crash();
        north.awaitJobs();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        CommandResult result = north.operator().getLatestResult();
        assertThat(host.listAdoptedInstances()).hasSize(1).doesNotContain(original);
        assertThat(result.outcome()).isEqualTo(Outcome.INTERRUPTED);
        assertThat(result.message()).contains("servers that it had begun to stop restart");
    }

    @Test
    void failoverThatIsRefusedAfterItsStopNamesTheStopAndTheKill() {
        startServer();
        host.ignoresStop = true;
        north.operator().submitJob(JobAction.FAILOVER, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(2));

        pair.south.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);
        north.awaitJobs();

        CommandResult result = north.operator().getLatestResult();
        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.message())
                .contains("stay stopped", "killed after stop_grace")
                .endsWith(": db");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abortedFailoverNamesTheServerThatItKilled(boolean losesPrimary) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        Map<String, String> hostsByRegion = Map.of("north", hostNode.getName());
        List<ServerSpec> servers = List.of(
                new ServerSpec("db", 1, SimulatedHost.DRIVER_NAME, Map.of(), hostsByRegion, spec.listDisks()),
                new ServerSpec("app", 2, SimulatedHost.DRIVER_NAME, Map.of(), hostsByRegion, List.of()));
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, servers, null), false));
        var status = pair.awaitStatus(
                north,
                current -> current.runningServers().size() == 2
                        && current.serversNotRunning().isEmpty());
        List<ServerInstance> originals = host.listAdoptedInstances();
        host.ignoresStop = true;
        north.operator().submitJob(JobAction.FAILOVER, false, status);
        pair.scheduler.runUntil(
                "app is killed", () -> host.listAdoptedInstances().size() == 1, Duration.ofMinutes(1));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        String requestId = north.operator().listJobs().getLast().definition().requestId();
        if (losesPrimary) {
            // The servers restart before the new primary hears of the attempt.
            north.region()
                    .getNetwork()
                    .setDropFilter(message -> message instanceof GroupMessage.Call call
                            && (call.request() instanceof GroupRequest.Change
                                    || call.request() instanceof GroupRequest.AbortAttempt));
            pair.findPrimary(north).crash();
            pair.scheduler.runFor(Duration.ofSeconds(30));
            assertThat(host.listAdoptedInstances()).hasSize(2);
            north.region().getNetwork().setDropFilter(_ -> false);
        }

        CommandResult result = north.awaitReply(
                        GROUP_NAME,
                        new GroupRequest.AbortAttempt(
                                requestId, JobAction.FAILOVER, 1, status.requestRecordCount(), JobTarget.NONE))
                .result();

        assertThat(result.outcome()).isEqualTo(Outcome.INTERRUPTED);
        assertNamesExactlyTheKilledServers(result, originals);
    }

    @Test
    void abortedFailoverNamesAStoppingServerAndAuditsItsLaterKill() {
        startServer();
        ServerInstance original = host.listAdoptedInstances().getFirst();
        host.ignoresStop = true;
        GroupRequest.AbortAttempt abort = submitAbortableFailover();
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(north.awaitReply(GROUP_NAME, abort).result().message())
                .endsWith(ServerStopText.STOPPING_PREFIX + "db");
        pair.scheduler.runUntil(
                "db is killed", () -> !host.listAdoptedInstances().contains(original), Duration.ofMinutes(1));

        assertThat(north.awaitReply(GROUP_NAME, abort).result().message())
                .as("the stored result, which precedes the kill")
                .endsWith(ServerStopText.STOPPING_PREFIX + "db");
        pair.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(north.region().listAuditEvents(GROUP_NAME).getLast())
                .extracting(AuditEvent::action, AuditEvent::requestId, AuditEvent::detail)
                .containsExactly(
                        "kill_server", abort.requestId(), ServerStopText.KILLED_PREFIX + "db on " + hostNode.getName());
    }

    /** A simulated host records no stop. */
    @Test
    void replacesAHungServerWhoseHostRestartsAfterItsStopWasAborted() {
        startServer();
        ServerInstance original = host.listAdoptedInstances().getFirst();
        host.ignoresStop = true;
        host.stopGrace = Duration.ofSeconds(30);
        GroupRequest.AbortAttempt abort = submitAbortableFailover();
        pair.scheduler.runFor(Duration.ofSeconds(2));
        north.awaitReply(GROUP_NAME, abort);

        hostNode.crash();
        hostNode.start();
        pair.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(north.awaitStatus(GROUP_NAME).serversNotRunning())
                .map(ServerCondition::message)
                .containsExactly("stopping the previous instance");

        pair.scheduler.runFor(host.stopGrace);
        assertThat(host.listAdoptedInstances()).hasSize(1).doesNotContain(original);
    }

    @Test
    void namesAKillWhoseHostRestartsBeforeItReports() {
        startServer();
        host.ignoresStop = true;
        north.region()
                .getNetwork()
                .setDropFilter(message -> message instanceof ServerMessage.ServerReport
                        && host.listAdoptedInstances().isEmpty());
        north.operator().submitJob(JobAction.RELEASE, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runUntil(
                "db is killed", () -> host.listAdoptedInstances().isEmpty(), Duration.ofMinutes(1));

        hostNode.crash();
        hostNode.start();
        north.region().getNetwork().setDropFilter(_ -> false);
        north.awaitJobs();

        assertThat(north.operator().getLatestResult().message()).endsWith(ServerStopText.KILLED_PREFIX + "db");
    }

    @Test
    void abortedFailoverNamesAKillAfterTwoPrimaryFailures() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        Map<String, String> hostsByRegion = Map.of("north", hostNode.getName());
        List<ServerSpec> servers = List.of(
                new ServerSpec("db", 1, SimulatedHost.DRIVER_NAME, Map.of(), hostsByRegion, spec.listDisks()),
                new ServerSpec("app", 2, SimulatedHost.DRIVER_NAME, Map.of(), hostsByRegion, List.of()));
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, servers, null), false));
        pair.awaitStatus(
                north,
                status -> status.runningServers().size() == 2
                        && status.serversNotRunning().isEmpty());
        List<ServerInstance> originals = host.listAdoptedInstances();
        host.ignoresStop = true;
        GroupRequest.AbortAttempt abort = submitAbortableFailover();
        pair.scheduler.runUntil(
                "app is killed", () -> host.listAdoptedInstances().size() == 1, Duration.ofMinutes(1));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        north.region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.Call call
                        && (call.request() instanceof GroupRequest.Change
                                || call.request() instanceof GroupRequest.AbortAttempt));

        pair.findPrimary(north).crash();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        pair.restartRegion(north, _ -> {});
        north.region().getNetwork().setDropFilter(_ -> false);

        assertNamesExactlyTheKilledServers(north.awaitReply(GROUP_NAME, abort).result(), originals);
    }

    /** The host ignores stop signals, so each of {@code originals} that it no longer runs has been killed. */
    private void assertNamesExactlyTheKilledServers(CommandResult result, List<ServerInstance> originals) {
        List<String> killedNames = originals.stream()
                .filter(instance -> !host.listAdoptedInstances().contains(instance))
                .map(ServerInstance::serverName)
                .sorted()
                .toList();
        assertThat(killedNames).contains("app");
        assertThat(result.message()).endsWith(ServerStopText.KILLED_PREFIX + String.join(", ", killedNames));
    }

    /** Returns the request that aborts the submitted attempt. */
    private GroupRequest.AbortAttempt submitAbortableFailover() {
        var status = north.awaitStatus(GROUP_NAME);
        north.operator().submitJob(JobAction.FAILOVER, false, status);
        String requestId = north.operator().listJobs().getLast().definition().requestId();
        return new GroupRequest.AbortAttempt(
                requestId, JobAction.FAILOVER, 1, status.requestRecordCount(), JobTarget.NONE);
    }

    @Test
    void restoreThatIsRefusedForClientsNamesTheServerThatItKilled() {
        String backupId = createBackupAndFailBack();
        startServer();
        host.ignoresStop = true;
        var restore =
                new JobParameters(JobAction.RESTORE_IN_PLACE, false, GROUP_NAME, JobTarget.selectBackup(backupId));
        String requestId = north.operator().submitJob(restore, north.awaitStatus(GROUP_NAME), null);
        pair.scheduler.runFor(Duration.ofSeconds(2));

        north.region().getNetwork().setDropFilter(GroupMessage.ClientsAnswer.class::isInstance);

        CommandResult result = BackupFixture.awaitResult(north, requestId);
        assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(result.message()).contains("killed after stop_grace").endsWith(": db");
    }

    @Test
    void releaseOutlastsAStopGraceOfElevenMinutes() {
        startServer();
        host.ignoresStop = true;
        host.stopGrace = Duration.ofMinutes(11);
        host.listLiveAppenders().forEach(RecordAppender::stopAppending);

        north.operator().submitJob(JobAction.RELEASE, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(host.stopGrace);
        north.awaitJobs();

        assertThat(north.operator().getLatestResult().outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void replacesAnInstanceThatRanBeforeARecoveryWithDataLoss() {
        startServer();
        RecordAppender former = host.listAllAppenders().getFirst();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        List<SimulatedNode> nodes = north.region().listNodes();
        List<SimulatedNode> lostNodes =
                nodes.stream().filter(node -> !node.equals(hostNode)).toList();
        nodes.forEach(SimulatedNode::crash);
        lostNodes.forEach(SimulatedNode::wipeDisk);
        int recordCount = former.getAcknowledgedRecords().size();
        nodes.forEach(SimulatedNode::start);

        var recovery = hostNode.recoverGroup(
                north.region().getCatalog().getPlacement(Names.deriveGroupId(GROUP_NAME)),
                lostNodes.stream().map(SimulatedNode::getName).collect(Collectors.toSet()));
        north.awaitFullReplication();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(recovery).isCompletedWithValue(true);
        assertThat(former.getAcknowledgedRecords()).hasSize(recordCount);
        assertThat(host.listLiveAppenders())
                .isNotEmpty()
                .allSatisfy(successor ->
                        assertThat(successor.getAcknowledgedRecords()).isNotEmpty());
        assertThat(host.listLiveAppenders()).doesNotContain(former);
    }

    @Test
    void replacesAnInstanceOnceThePeerReportsAStartFromOldMedia() {
        startServer();
        RecordAppender former = host.listAllAppenders().getFirst();
        north.region().listNodes().forEach(SimulatedNode::saveDisk);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        pair.cutLink();
        pair.restartRegion(north, SimulatedNode::rollBackDisk);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(host.listLiveAppenders()).isNotEmpty().doesNotContain(former);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesAKilledServerAlthoughNodesRestartBeforeTheStopEnds(boolean restartsPrimary) {
        SimulatedNode primary = pair.findPrimary(north);
        SimulatedHost slowHost = hosts.get(primary.getName());
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<ServerSpec> servers = List.of(
                new ServerSpec(
                        "db",
                        1,
                        SimulatedHost.DRIVER_NAME,
                        Map.of(),
                        Map.of("north", primary.getName()),
                        spec.listDisks()),
                new ServerSpec(
                        "app", 2, SimulatedHost.DRIVER_NAME, Map.of(), Map.of("north", hostNode.getName()), List.of()));
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, servers, null), false));
        pair.awaitStatus(north, status -> status.runningServers().size() == 2);
        host.ignoresStop = true;
        slowHost.ignoresStop = true;
        slowHost.stopGrace = Duration.ofSeconds(90);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        north.operator().submitJob(JobAction.RESYNC, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(host.listAdoptedInstances()).isEmpty();

        for (SimulatedNode node : restartsPrimary ? List.of(hostNode, primary) : List.of(hostNode)) {
            node.crash();
            node.start();
            north.awaitFullReplication();
        }
        pair.scheduler.runFor(slowHost.stopGrace);
        north.awaitJobs();

        assertThat(north.operator().getLatestResult().message())
                .contains("killed after stop_grace")
                .endsWith(": app, db");
    }

    @Test
    void namesAServerThatIsKilledWhileANewPrimaryRepeatsAnEarlierStage() {
        SimulatedNode primary = pair.findPrimary(north);
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<ServerSpec> servers = List.of(
                new ServerSpec(
                        "db",
                        1,
                        SimulatedHost.DRIVER_NAME,
                        Map.of(),
                        Map.of("north", hostNode.getName()),
                        spec.listDisks()),
                new ServerSpec(
                        "app", 2, SimulatedHost.DRIVER_NAME, Map.of(), Map.of("north", primary.getName()), List.of()));
        north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, servers, null), false));
        pair.awaitStatus(north, status -> status.runningServers().size() == 2);
        host.ignoresStop = true;
        hosts.values().forEach(candidate -> candidate.stopGrace = Duration.ofSeconds(10));
        pair.runJob(pair.south, JobAction.TAKEOVER);
        north.operator().submitJob(JobAction.RESYNC, false, north.awaitStatus(GROUP_NAME));
        pair.scheduler.runUntil(
                "app has stopped",
                () -> hosts.get(primary.getName()).listAdoptedInstances().isEmpty(),
                Duration.ofMinutes(1));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(host.listAdoptedInstances()).hasSize(1);

        primary.crash();
        north.awaitJobs();

        assertThat(north.operator().getLatestResult().message())
                .contains("killed after stop_grace")
                .endsWith(": db");
    }

    private String createBackupAndFailBack() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.runJob(pair.south, JobAction.FAILOVER);
        return north.awaitDetail(GROUP_NAME).backups().getFirst().id();
    }

    private void startServer() {
        applyDriver(SimulatedHost.DRIVER_NAME);
        pair.awaitStatus(
                north,
                status -> status.runningServers().contains("db")
                        && status.serversNotRunning().isEmpty());
    }

    private void applyDriver(@Nullable String driverName) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server =
                new ServerSpec("db", 1, driverName, Map.of(), Map.of("north", hostNode.getName()), spec.listDisks());
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false));
    }

    private CommandResult runChange(JobAction action, JobTarget target) {
        var status = north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "request", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", false);
        return north.awaitReply(GROUP_NAME, new GroupRequest.Change(attempt, action, target))
                .result();
    }
}
