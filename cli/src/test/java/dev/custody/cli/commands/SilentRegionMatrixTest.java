package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.Main;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Runs every command that uses the API against {@link FakeRegion}s: with both answering, and with either silent. */
@Timeout(120)
class SilentRegionMatrixTest {
    /** Signs in to each region separately, and needs an identity provider. */
    private static final Set<String> EXEMPT_COMMANDS = Set.of("login");

    /** Each row has the exit codes with both regions, without north and without south, and the command line. */
    private static final String CASES = """
            0 0 0 status
            0 0 0 audit list
            0 0 0 attachment list
            0 0 0 attachment clear orders --yes
            0 4 4 attachment clear --all --yes
            0 1 0 attachment handover orders/db --to-node north-1
            0 0 0 backup list
            0 0 0 backup show $BACKUP
            0 0 0 backup changes $BACKUP
            0 4 4 backup verify $BACKUP
            0 0 0 backup export $BACKUP --output-directory $DIR/new
            0 4 4 backup export --created-by incident --output-directory $DIR/new
            0 4 0 backup import $DIR/export --as-group copy --region north --dry-run --timeout 100ms
            0 1 4 backup run $BACKUP --output-directory $DIR/new -- true
            0 1 4 backup create orders
            0 1 0 backup copy $BACKUP --to south
            0 4 4 backup hold $BACKUP
            0 4 4 backup hold $BACKUP --until 1d --yes
            0 4 4 backup unhold $BACKUP
            0 4 4 backup delete $BACKUP --yes
            0 1 0 backup delete $BACKUP --region north --yes
            0 1 0 backup keep-branch orders --region north
            0 0 4 backup restore $BACKUP --in-place --yes
            0 1 0 backup restore $BACKUP --in-place --region north --yes
            0 4 4 backup restore $BACKUP --as-group copy
            0 0 1 backup restore $BACKUP --as-group copy --region south
            0 0 0 drill list
            0 0 1 drill start orders
            0 4 1 drill start --all
            0 4 1 drill stop --all --yes
            0 1 0 failover orders --to south --yes --no-wait
            0 0 0 group list
            0 0 0 group show orders
            0 0 0 group history orders
            0 0 0 group diff orders
            0 4 4 group wait orders --for protected --timeout 100ms
            0 1 1 group verify orders
            0 1 0 group apply -f $DIR/group.yaml
            0 1 4 group delete orders --yes
            0 1 4 group restore orders --at 1h --in-place --yes
            0 1 0 group restore orders --at 1h --in-place --region north --yes
            0 4 4 group restore orders --at 1h --as-group copy
            0 4 0 group rebuild orders --region north --node north-1 --yes --timeout 100ms
            0 4 0 group recover orders --region north --yes --timeout 100ms
            0 0 0 job list
            0 0 0 job show pause
            0 4 4 job watch pause
            0 1 0 job watch resync
            0 4 4 job cancel pause
            0 1 0 job progress resync
            0 1 0 job priority resync 1
            0 1 0 mirror pause orders
            0 1 4 mirror pause --selector tier=gold
            0 1 4 mirror resume orders
            0 0 0 node list
            0 1 1 node drain north-1 --no-wait
            0 1 1 node remove north-1 --yes
            0 1 1 node maintenance north-1 --for 1h
            0 1 0 node remove north-1 --region north --yes
            0 1 1 region pair
            0 1 0 region recover --region north --yes --no-wait --timeout 100ms
            0 4 0 region stop --region north --yes --no-wait --timeout 100ms
            0 1 0 release orders --region north
            0 4 4 report capacity
            0 4 4 report rpo orders --since 1h
            0 0 4 report rto takeover
            0 1 0 resync orders --stand-down north --yes --no-wait
            0 1 4 resync --selector tier=gold --stand-down north --yes --no-wait
            0 1 1 resync plan orders --keep south
            0 1 0 resync apply $DIR/plan.csv --yes --no-wait
            0 0 0 server list
            0 1 0 server logs orders/db
            0 1 0 server migrate orders/db --to-host north-1 --no-wait
            0 1 4 server restart orders/db --yes --no-wait
            0 4 0 server restart orders/db --region north --yes --no-wait --timeout 100ms
            0 1 4 server start orders
            0 4 4 support bundle -o $DIR/bundle.zip
            0 0 1 takeover orders --region south
            0 0 1 takeover --all --region south
            0 0 1 takeover --selector tier=gold --region south
            0 1 0 witness reset --region north --yes
            """;

    @TempDir
    Path directory;

    @Test
    void coversEveryCommand() {
        List<String> commandLines =
                listCases().map(row -> row.split(" ", 4)[3] + " ").toList();

        assertThat(listClusterCommands(Main.createCommandTree()))
                .hasSizeGreaterThan(50)
                .filteredOn(name -> !EXEMPT_COMMANDS.contains(name))
                .filteredOn(name -> commandLines.stream().noneMatch(line -> line.startsWith(name + " ")))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void exitsWithExpectedCodes(String row) throws IOException {
        String[] fields = row.split(" ", 4);
        List<String> silentRegions = List.of("none", "north", "south");
        for (int index = 0; index < silentRegions.size(); index++) {
            String silentRegion = silentRegions.get(index);

            FakeCluster.Result result = runCommand(fields[3], silentRegion);

            assertThat(result.exitCode())
                    .as("silentRegion=%s: %s%s", silentRegion, result.stdout(), result.stderr())
                    .isEqualTo(Integer.parseInt(fields[index]));
            assertThat(result.stderr()).doesNotContain("unexpected failure");
            if (result.exitCode() != Integer.parseInt(fields[0])) {
                assertThat(result.stdout() + result.stderr()).contains(silentRegion);
            }
        }
    }

    private FakeCluster.Result runCommand(String commandLine, String silentRegion) throws IOException {
        Path runDirectory = Files.createTempDirectory(directory, "run");
        try (var cluster = new FakeCluster(runDirectory)) {
            boolean isPeerReachable = silentRegion.equals("none");
            new FakeRegion(cluster.north, "north", isPeerReachable).installHandlers();
            new FakeRegion(cluster.south, "south", isPeerReachable).installHandlers();
            if (commandLine.startsWith("resync")) {
                cluster.setGroups(
                        List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.SPLIT, 1.0)),
                        List.of(createView("orders", CustodyState.ACTIVE, 2, Protection.SPLIT, 1.0)));
                cluster.runCommand("resync plan --split --keep south -o", runDirectory.resolve("plan.csv"));
            }
            if (commandLine.startsWith("backup import")) {
                cluster.runCommand(
                        "backup export --output-directory", runDirectory.resolve("export"), FakeRegion.BACKUP_ID);
            }
            Files.writeString(
                    runDirectory.resolve("group.yaml"),
                    "{name: billing, active_region: north, servers: [{name: db, disks: [{name: data, size: 1MiB}]}]}");
            if (!isPeerReachable) {
                (silentRegion.equals("north") ? cluster.north : cluster.south).crashNode();
            }
            return cluster.runCommand(
                    commandLine.replace("$BACKUP", FakeRegion.BACKUP_ID).replace("$DIR", runDirectory.toString()));
        }
    }

    private static Stream<String> listCases() {
        return CASES.lines();
    }

    private static Stream<String> listClusterCommands(CommandLine command) {
        Stream<String> names = command.getCommand() instanceof ClusterCommand
                ? Stream.of(command.getCommandSpec().qualifiedName().replaceFirst("custody ", ""))
                : Stream.empty();
        return Stream.concat(
                names, command.getSubcommands().values().stream().flatMap(SilentRegionMatrixTest::listClusterCommands));
    }
}
