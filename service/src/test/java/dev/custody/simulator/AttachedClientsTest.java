package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore in place must not replace the disks under a client that Custody cannot stop. */
final class AttachedClientsTest {
    private static final String CLIENT_ADDRESS = "192.0.2.7:4711";
    private static final String EXPORT_NAME = GROUP_NAME + "/data";

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private String backupId;
    private SimulatedNode gateway;
    private SimulatedNode controller;
    private int requestCount;

    /** North stands down, which leaves it a backup, and then becomes active again. */
    @BeforeEach
    void createBackup() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.runJob(pair.south, JobAction.FAILOVER);
        pair.awaitMirrored();
        backupId = north.awaitDetail(GROUP_NAME).backups().getFirst().id();
        List<SimulatedNode> followers = north.region().listNodes().stream()
                .filter(node -> !node.equals(pair.findPrimary(north)))
                .toList();
        gateway = followers.getFirst();
        controller = followers.getLast();
    }

    @ParameterizedTest
    @CsvSource({"orders/data, false", "orders/data@3, false", "orders/data, true"})
    void refusesAndNamesAClientUntilItDetaches(String exportName, boolean replacesPrimary) {
        DiskHandle client = awaitResult(startAttach(exportName, Duration.ZERO));
        if (replacesPrimary) {
            SimulatedNode primary = pair.findPrimary(north);
            primary.crash();
            primary.start();
            north.awaitFullReplication();
        }

        for (boolean dryRun : List.of(true, false)) {
            CommandResult result = restoreInPlace(false, dryRun);
            assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
            assertThat(result.message()).contains(CLIENT_ADDRESS, "disk data", gateway.getName());
        }

        assertThat(tryRead(client)).isNull();
        closeClient(client);
        assertThat(restoreInPlace(false, false).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void refusesWhileAGatewayDoesNotAnswerUnlessForced() {
        DiskHandle client = awaitResult(startAttach(EXPORT_NAME, Duration.ZERO));
        gateway.getProcess().loop().pause();

        CommandResult result = restoreInPlace(false, false);

        assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(result.message()).contains(gateway.getName() + " did not answer");
        assertThat(restoreInPlace(true, false).outcome()).isEqualTo(Outcome.DONE);
        gateway.getProcess().loop().resume();
        assertThat(tryRead(client)).isEqualTo(DiskError.NOT_ACTIVE);
    }

    @Test
    void refusesForAnUnmanagedClientOfAManagedServersDisk() {
        addDriver();
        awaitResult(startAttach(EXPORT_NAME + "@3", Duration.ZERO));

        assertThat(restoreInPlace(false, false).reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
    }

    @ParameterizedTest
    @CsvSource({"orders/data@3, REFUSED", "orders/data, REFUSED", "read-only:orders/data, DONE"})
    void formerClientOfAManagedServersRemovedDiskBlocksItsName(String exportName, Outcome expectedOutcome) {
        GroupSpec original = north.awaitDetail(GROUP_NAME).spec();
        awaitResult(startAttach(exportName, Duration.ZERO));
        addDriver();
        List<DiskSpec> keptDisks = original.listDisks().stream()
                .filter(disk -> !disk.name().equals("data"))
                .toList();
        var server = new ServerSpec("db", 1, "simulated", Map.of(), Map.of(), keptDisks);
        var removal = new GroupRequest.ApplySpec(
                Deployment.replaceServers(original, List.of(server), null),
                false,
                null,
                false,
                "remove",
                "test",
                true,
                Map.of());
        while (north.awaitReply(GROUP_NAME, removal).result().outcome() == Outcome.RUNNING) {
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }
        assertThat(north.awaitDetail(GROUP_NAME).spec().listDisks()).isEqualTo(keptDisks);

        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(original, false))
                        .result()
                        .outcome())
                .isEqualTo(expectedOutcome);
    }

    @Test
    void ignoresManagedServersAndReadersOfBackups() {
        addDriver();
        awaitResult(startAttach("backup:" + backupId + "/data", Duration.ZERO));

        assertThat(restoreInPlace(false, false).outcome()).isEqualTo(Outcome.DONE);
    }

    /** Stopping a managed server takes up to 1.5 s, and a restore without one a few milliseconds. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverReplacesTheDisksUnderAClientThatAttachesDuringTheRestore(boolean hasManagedServer) {
        if (hasManagedServer) {
            addDriver();
        }
        Duration delayStep = hasManagedServer ? Duration.ofMillis(10) : Duration.ofNanos(200_000);
        Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
        for (int stepCount = 0; stepCount < 200; stepCount++) {
            CompletableFuture<DiskHandle> attach = startAttach(EXPORT_NAME, delayStep.multipliedBy(stepCount));

            CommandResult result = restoreInPlace(false, false);

            outcomes.add(result.outcome());
            DiskHandle client = awaitResult(attach);
            assertThat(tryRead(client))
                    .as("stepCount=%d: %s", stepCount, result)
                    .isNull();
            closeClient(client);
            if (result.backupId() != null) {
                runChange(JobAction.DELETE_BACKUP, result.backupId(), false, false);
            }
        }
        assertThat(outcomes).containsExactlyInAnyOrder(Outcome.REFUSED, Outcome.DONE);
    }

    /** The log does not list a client that names an epoch, so only the gateways' answers can reveal it. */
    @Test
    void refusesEitherTheRestoreOrAClientWithEpochThatAttachesWhileAnotherNodeDelaysTheCheck() {
        Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
        for (int stepCount = 0; stepCount < 400; stepCount++) {
            GroupRequest.Attempt attempt = createAttempt(north, false);
            String exportName =
                    EXPORT_NAME + "@" + north.awaitStatus(GROUP_NAME).epoch();
            var restore = new GroupRequest.Change(
                    attempt, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId), false);
            var reply =
                    gateway.getProcess().client().call(Names.deriveGroupId(GROUP_NAME), restore, Site.RECOVERY_TIMEOUT);

            pair.scheduler.runFor(Duration.ofNanos(100_000L * stepCount));
            controller.getProcess().loop().pause();
            CompletableFuture<AttachResult> attach = requestAttach(exportName, Duration.ofMillis(100));
            pair.scheduler.runFor(Duration.ofMillis(200));
            controller.getProcess().loop().resume();

            CommandResult result = awaitResult(reply).result();
            outcomes.add(result.outcome());
            if (awaitResult(attach) instanceof AttachResult.Attached(var client)) {
                assertThat(result.outcome()).as("stepCount=%d", stepCount).isEqualTo(Outcome.REFUSED);
                closeClient(client);
            }
            if (result.backupId() != null) {
                runChange(JobAction.DELETE_BACKUP, result.backupId(), false, false);
            }
        }
        assertThat(outcomes).containsExactlyInAnyOrder(Outcome.REFUSED, Outcome.DONE);
    }

    @Test
    void refusesAndNamesAWriterWhoseNodeHasRestartedUntilForced() {
        attachAndWrite();
        gateway.crash();
        gateway.start();
        north.awaitFullReplication();

        CommandResult result = restoreInPlace(false, false);

        assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(result.message()).contains(CLIENT_ADDRESS, "disk data");
        assertThat(restoreInPlace(true, true).outcome()).isEqualTo(Outcome.DONE);
        assertThat(restoreInPlace(false, false).outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(restoreInPlace(true, false).outcome()).isEqualTo(Outcome.DONE);
        assertThat(restoreInPlace(false, false).outcome()).isEqualTo(Outcome.DONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAFailbackToAWriterFromBeforeTheStandDown(boolean closesClient) {
        DiskHandle client = attachAndWrite();
        standDownNorth();

        CommandResult result = failBack(false);

        assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(result.message()).contains(CLIENT_ADDRESS, "in north");
        if (closesClient) {
            closeClient(client);
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }
        assertThat(failBack(!closesClient).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void namesAWriterFromBeforeTheStandDownInATakeover() {
        attachAndWrite();
        standDownNorth();

        CommandResult result = callGroup(new GroupRequest.TakeOver(createAttempt(north, false), true))
                .result();

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        assertThat(result.message()).contains(CLIENT_ADDRESS);
    }

    @Test
    void namesAWriterInTheResultOfADeletion() {
        attachAndWrite();

        assertThat(north.runJob(GROUP_NAME, JobAction.DELETE_GROUP, false, JobTarget.NONE)
                        .message())
                .contains(CLIENT_ADDRESS);
    }

    @Test
    void refusesAFailbackToAClientThatHasOnlyRead() {
        tryRead(awaitResult(startAttach(EXPORT_NAME, Duration.ZERO)));
        standDownNorth();

        assertThat(failBack(false).reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
    }

    @Test
    void refusesToCreateADeletedNameAgainUntilForced() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        DiskHandle client = attachAndWrite();
        pair.runJob(north, JobAction.DELETE_GROUP);
        assertThat(tryRead(client)).isEqualTo(DiskError.NOT_ACTIVE);

        for (boolean dryRun : List.of(true, false)) {
            CommandResult result =
                    callGroup(new GroupRequest.ApplySpec(spec, dryRun)).result();
            assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
            assertThat(result.message()).contains(CLIENT_ADDRESS);
        }

        assertThat(callGroup(new GroupRequest.ApplySpec(spec, false, null, true))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
        assertThat(restoreInPlace(false, true).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void refusesToRestoreUnderADeletedNameUntilForced() {
        attachAndWrite();
        pair.runJob(north, JobAction.DELETE_GROUP);
        var target = new JobTarget(backupId, GROUP_NAME, false);

        CommandResult result = north.runJob(GROUP_NAME, JobAction.RESTORE_AS_GROUP, false, target);

        assertThat(result.reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        assertThat(result.message()).contains(CLIENT_ADDRESS);
        assertThat(north.runJob(GROUP_NAME, JobAction.RESTORE_AS_GROUP, true, target)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void startsADrillAgainWithoutForceOnceItsClientHasClosed() {
        Site south = pair.south;
        String drillName = Names.formatDrillName(GROUP_NAME);
        assertThat(south.runJob(GROUP_NAME, JobAction.START_DRILL, false, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
        var client = new ModelDisk(south, drillName, null, new byte[Blocks.BLOCK_BYTES]);
        client.writeDenseRange(0, Blocks.BLOCK_BYTES);
        south.runJob(drillName, JobAction.STOP_DRILL, false, JobTarget.NONE);
        assertThat(south.runJob(GROUP_NAME, JobAction.START_DRILL, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.CLIENTS_ATTACHED);

        client.close();
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(south.runJob(GROUP_NAME, JobAction.START_DRILL, false, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void restoresUnderADeletedNameWithoutForceOnceItsClientHasClosed() {
        closeClient(attachAndWrite());
        pair.runJob(north, JobAction.DELETE_GROUP);

        var target = new JobTarget(backupId, GROUP_NAME, false);

        assertThat(north.runJob(GROUP_NAME, JobAction.RESTORE_AS_GROUP, false, target)
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    private DiskHandle attachAndWrite() {
        DiskHandle client = awaitResult(startAttach(EXPORT_NAME, Duration.ZERO));
        var reply = new CompletableFuture<DiskError>();
        gateway.getProcess().loop().execute(() -> client.writeData(0, new byte[] {1}, reply::complete));
        assertThat(awaitResult(reply)).isNull();
        return client;
    }

    private void standDownNorth() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    private CommandResult failBack(boolean force) {
        var request =
                new GroupRequest.Change(createAttempt(pair.south, false), JobAction.FAILOVER, JobTarget.NONE, force);
        return pair.south.awaitReply(GROUP_NAME, request).result();
    }

    private GroupRequest.Attempt createAttempt(Site site, boolean dryRun) {
        GroupReply.Status status = site.awaitStatus(GROUP_NAME);
        return new GroupRequest.Attempt(
                "change-" + requestCount++,
                1,
                status.term(),
                status.epoch(),
                status.requestRecordCount(),
                "test",
                dryRun);
    }

    private void addDriver() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec("db", 1, "simulated", Map.of(), Map.of(), spec.listDisks());
        var request = new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false);
        assertThat(north.awaitReply(GROUP_NAME, request).result().outcome()).isEqualTo(Outcome.DONE);
    }

    private CommandResult restoreInPlace(boolean force, boolean dryRun) {
        return runChange(JobAction.RESTORE_IN_PLACE, backupId, force, dryRun);
    }

    private CommandResult runChange(JobAction action, String targetBackupId, boolean force, boolean dryRun) {
        GroupReply.Status status = callGroup(new GroupRequest.GetStatus());
        var attempt = new GroupRequest.Attempt(
                "change-" + requestCount++,
                1,
                status.term(),
                status.epoch(),
                status.requestRecordCount(),
                "test",
                dryRun);
        return callGroup(new GroupRequest.Change(attempt, action, JobTarget.selectBackup(targetBackupId), force))
                .result();
    }

    private <R extends GroupReply> R callGroup(GroupRequest<R> request) {
        return awaitResult(
                controller.getProcess().client().call(Names.deriveGroupId(GROUP_NAME), request, Site.RECOVERY_TIMEOUT));
    }

    private CompletableFuture<DiskHandle> startAttach(String exportName, Duration delay) {
        return requestAttach(exportName, delay).thenApply(attached -> ((AttachResult.Attached) attached).handle());
    }

    private CompletableFuture<AttachResult> requestAttach(String exportName, Duration delay) {
        var result = new CompletableFuture<AttachResult>();
        SimulatedNode.NodeProcess process = gateway.getProcess();
        process.loop()
                .schedule(
                        delay,
                        () -> process.gateway()
                                .attachDisk(ExportName.parseName(exportName), CLIENT_ADDRESS, result::complete));
        return result;
    }

    private DiskError tryRead(DiskHandle client) {
        var reply = new CompletableFuture<GroupReply.Data>();
        gateway.getProcess().loop().execute(() -> client.readData(0, 1, reply::complete));
        return awaitResult(reply).error();
    }

    private void closeClient(DiskHandle client) {
        gateway.getProcess().loop().execute(client::closeHandle);
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        pair.scheduler.runUntil("the request is answered", result::isDone, Site.RECOVERY_TIMEOUT);
        return result.join();
    }
}
