package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static dev.custody.simulator.PointFixture.DISK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PointSchedule;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerSpec;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestorePolicyTest {
    private final PointFixture fixture = new PointFixture(Duration.ofHours(1));
    private final Site north = fixture.north;
    private final GroupSpec original = north.awaitDetail(GROUP_NAME).spec();

    @Test
    void restoresOnlyTheServersAndNamesTheirChanges() {
        Point point = fixture.writePoint();
        var added = new ServerSpec("web", 2, null, Map.of(), Map.of(), List.of(new DiskSpec("cache", DISK_BYTES)));
        var changed = new GroupSpec(
                GROUP_NAME,
                2,
                30_000,
                GroupSpec.RpoPolicy.REPORT,
                Map.of("tier", "1"),
                List.of(original.servers().getFirst(), added),
                null,
                false,
                new GroupSpec.Limits(9_000L, null),
                List.of(new PointSchedule(20_000, 7_200_000)),
                List.of(),
                GroupSpec.OnIsolation.CONTINUE);
        BackupFixture.applySpec(north, changed);

        CommandResult result = completeJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(point.id()));

        assertThat(result.message()).contains("the restore removes disk cache, removes server web");
        fixture.pair.awaitMirrored();
        fixture.sites.forEach(site -> assertThat(site.awaitDetail(GROUP_NAME).spec())
                .isEqualTo(changed.withRestoredServers(original.servers())));
    }

    @Test
    void refusesABackupWhoseDriverNoNodeDefines() {
        var server = new ServerSpec("db", 1, "renamed", Map.of(), Map.of(), original.listDisks());
        BackupFixture.applySpec(north, original.withRestoredServers(List.of(server)));
        String pointId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        BackupFixture.applySpec(north, original);

        CommandResult result =
                north.runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, true, JobTarget.selectBackup(pointId));

        assertThat(result.reason()).isEqualTo(RefusalReason.UNKNOWN_DRIVER);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void restoresOnlyAHostThatTheOtherRegionStillHas(boolean isRemoved, boolean isLinkCut) {
        List<RegionHosts.Host> hosts = fixture.south.region().listHosts();
        String removedHost = hosts.getFirst().name();
        var server = new ServerSpec("db", 1, "process", Map.of(), Map.of("south", removedHost), original.listDisks());
        BackupFixture.applySpec(north, original.withRestoredServers(List.of(server)));
        String pointId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        ServerSpec moved = server.withHost("south", hosts.getLast().name());
        BackupFixture.applySpec(north, original.withRestoredServers(List.of(moved)));
        fixture.south.region().editHosts =
                all -> all.filter(host -> !isRemoved || !host.name().equals(removedHost));
        if (isLinkCut) {
            fixture.pair.cutLink();
        }

        CommandResult result = north.runJob(
                GROUP_NAME,
                JobAction.RESTORE_IN_PLACE,
                true,
                JobTarget.selectBackup(pointId).withUnreachablePeerAllowed(isLinkCut));

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        assertThat(north.awaitDetail(GROUP_NAME).spec().servers()).containsExactly(isRemoved ? moved : server);
        assertThat(result.message().contains(removedHost)).isEqualTo(isRemoved);
    }

    @Test
    void restoresAServerOfARemovedHostOnItsPresentHost() {
        List<RegionHosts.Host> hosts = north.region().listHosts();
        String removedHost = hosts.getFirst().name();
        var server = new ServerSpec("db", 1, "process", Map.of(), Map.of("north", removedHost), original.listDisks());
        BackupFixture.applySpec(north, original.withRestoredServers(List.of(server)));
        String pointId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        ServerSpec moved = server.withHost("north", hosts.getLast().name());
        BackupFixture.applySpec(north, original.withRestoredServers(List.of(moved)));
        north.region().editHosts = all -> all.filter(host -> !host.name().equals(removedHost));

        CommandResult result =
                north.runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, true, JobTarget.selectBackup(pointId));

        assertThat(result.message())
                .contains("server db runs on %s instead of the removed node %s"
                        .formatted(hosts.getLast().name(), removedHost));
        fixture.pair.awaitMirrored();
        fixture.sites.forEach(site ->
                assertThat(site.awaitDetail(GROUP_NAME).spec().servers()).containsExactly(moved));
    }
}
