package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PointSchedule;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group with two managed servers, of which "slow" freezes after {@link #freezeDelay}. */
class QuiescedPointTest {
    private record Freeze(String serverName, long frozenMillis, CompletableFuture<Long> thawMillis) {}

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
    private final List<Freeze> freezes = new ArrayList<>();
    private Duration freezeDelay = Duration.ofSeconds(2);
    private String freezeFailure;

    QuiescedPointTest() {
        hosts.values()
                .forEach(host -> host.commands.freezeResult = (instance, thawSignal) -> {
                    boolean isSlow = instance.serverName().equals("slow");
                    Duration delay = isSlow ? freezeDelay : Duration.ZERO;
                    freezes.add(new Freeze(
                            instance.serverName(),
                            host.getLoop().getWallClockMillis() + delay.toMillis(),
                            thawSignal.thenApply(_ -> host.getLoop().getWallClockMillis())));
                    var result = new CompletableFuture<Optional<String>>();
                    host.getLoop()
                            .schedule(delay, () -> result.complete(Optional.ofNullable(isSlow ? freezeFailure : null)));
                    return result;
                });
        pair.restartRegion(north, _ -> {});
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<DiskSpec> disks = spec.listDisks();
        BackupFixture.applySpec(
                north,
                spec.withServers(
                        GROUP_NAME,
                        List.of(
                                new ServerSpec("fast", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), disks),
                                new ServerSpec("slow", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), List.of()))));
        pair.awaitStatus(north, status -> status.runningServers().size() == 2);
        pair.scheduler.runFor(Duration.ofSeconds(5));
    }

    @Test
    void takesThePointWhileAllServersAreFrozen() {
        assertThat(createPoint().outcome()).isEqualTo(Outcome.DONE);

        Backup point = listPoints(pair.south).findFirst().orElseThrow();
        assertThat(point.quiesced()).isTrue();
        assertThat(freezes).hasSize(2).allSatisfy(freeze -> {
            assertThat(point.sealTimeMillis())
                    .isBetween(freeze.frozenMillis(), freeze.thawMillis().getNow(0L));
            assertThat(freeze.thawMillis().getNow(0L)).isLessThan(point.sealTimeMillis() + 1_000);
        });
    }

    @ParameterizedTest
    @CsvSource({"9,, its freeze timed out", "1, exit code 3, exit code 3"})
    void recordsAFailedFreezeAndThawsEveryServer(int delaySeconds, String failure, String expectedMessage) {
        freezeDelay = Duration.ofSeconds(delaySeconds);
        freezeFailure = failure;

        CommandResult result = createPoint();

        assertThat(result.reason()).isEqualTo(RefusalReason.NOT_QUIESCED);
        assertThat(result.message()).contains("server slow", expectedMessage);
        assertThat(listPoints(north)).singleElement().returns(false, Backup::quiesced);
        assertThat(freezes).hasSize(2).allMatch(freeze -> freeze.thawMillis().isDone());
    }

    @ParameterizedTest
    @CsvSource({", DONE", "driver has no freeze_command, FAILED"})
    void dryRunAsksHostsAndFreezesNothing(String obstacle, Outcome expectedOutcome) {
        hosts.values().forEach(host -> host.commands.freezeObstacle = obstacle);
        GroupReply.Status status = north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", true);
        JobTarget target = JobTarget.describeRecoveryPoint(null, false, true);

        CommandResult result = north.awaitReply(
                        GROUP_NAME, new GroupRequest.Change(attempt, JobAction.CREATE_BACKUP, target))
                .result();

        assertThat(result.outcome()).as("%s", result).isEqualTo(expectedOutcome);
        assertThat(freezes).isEmpty();
        assertThat(listPoints(north)).isEmpty();
    }

    @Test
    void freezesNothingWhileWritesAreHeld() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.scheduler.runFor(Duration.ofSeconds(65));

        assertThat(createPoint().message()).contains("its writes are held");
        assertThat(freezes).isEmpty();
    }

    @Test
    void freezesOnceInEachPeriodOfItsEntryAndRetainsThosePoints() {
        BackupFixture.applySpec(
                north,
                north.awaitDetail(GROUP_NAME)
                        .spec()
                        .withRecoveryPoints(
                                List.of(new PointSchedule(5_000, 5_000), new PointSchedule(20_000, 600_000, true))));

        pair.scheduler.runFor(Duration.ofSeconds(70));

        List<Backup> points = listPoints(north).toList();
        assertThat(points.subList(0, 4)).allMatch(point -> Boolean.TRUE.equals(point.quiesced()));
        assertThat(freezes.size() / 2).isBetween(4, 5);
        assertThat(points).anyMatch(point -> point.quiesced() == null);
    }

    @Test
    void restartDuringTheFreezeThawsTheServerAndFailsTheQuiescence() {
        freezeDelay = Duration.ofSeconds(6);
        hosts.values().forEach(host -> host.ignoresStop = true);
        hosts.values().forEach(host -> host.stopGrace = Duration.ofMinutes(1));
        var migrations = new MigrationFixture(north);
        GroupRequest.ChangeServer restart = migrations.createRequest(ServerAction.RESTART, null);
        pair.scheduler.schedule(Duration.ofSeconds(2), () -> migrations.sendRequest(restart));

        assertThat(createPoint().reason()).isEqualTo(RefusalReason.NOT_QUIESCED);

        assertThat(freezes)
                .filteredOn(freeze -> freeze.serverName().equals("fast"))
                .singleElement()
                .matches(freeze -> freeze.thawMillis().getNow(Long.MAX_VALUE) < freeze.frozenMillis() + 4_000);
    }

    @Test
    void doesNotFreezeAServerThatIsStopping() {
        hosts.values().forEach(host -> host.ignoresStop = true);
        hosts.values().forEach(host -> host.stopGrace = Duration.ofMinutes(1));
        new MigrationFixture(north).changeServer(ServerAction.RESTART, null);

        assertThat(createPoint().message()).contains("server fast was not frozen: it is stopping");
    }

    private CommandResult createPoint() {
        CommandResult result = north.runJob(
                GROUP_NAME, JobAction.CREATE_BACKUP, false, JobTarget.describeRecoveryPoint(null, false, true));
        pair.scheduler.runFor(Duration.ofSeconds(15));
        return result;
    }

    private Stream<Backup> listPoints(Site site) {
        return site.awaitReply(GROUP_NAME, PointOracle.LIST_REQUEST).backups().stream();
    }
}
