package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.NodeState;
import dev.custody.api.model.RegionRecoveryView;
import dev.custody.api.model.RegionView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.config.ProductVersion;
import dev.custody.model.CustodyState;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.WitnessStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Client configurations whose regions have been replaced, or run an older release. */
@Timeout(120)
class RegionIdentityTest {
    private static final UUID NORTH_ID = new UUID(0, 1);
    private static final UUID SOUTH_ID = new UUID(0, 2);
    private static final UUID OTHER_ID = new UUID(0, 3);

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        cluster.setGroups(List.of(), List.of());
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            node.setHandler("/v1/jobs", _ -> createJob(List.of(createResult("orders", Outcome.DONE))));
        }
        setIdentity(cluster.north, "north", NORTH_ID, SOUTH_ID, "0.4.0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"group list", "takeover orders --region south", "release orders --region north"})
    void refusesReplacedRegion(String commandLine) {
        setIdentity(cluster.south, "south", OTHER_ID, NORTH_ID, "0.4.0");

        FakeCluster.Result result = cluster.runCommand(commandLine);

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stderr()).contains("not paired with each other");
        assertThat(cluster.north.listRequests("/v1/jobs")).isEmpty();
        assertThat(cluster.south.listRequests("/v1/jobs")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"takeover orders --region north, 0", "region pair --dry-run --replace, 0", "region pair --dry-run, 1"})
    void acceptsUnpairedReplacementExceptForPlainPairing(String commandLine, int expectedExitCode) {
        setIdentity(cluster.south, "south", OTHER_ID, null, "0.4.0");

        assertThat(cluster.runCommand(commandLine).exitCode()).isEqualTo(expectedExitCode);
    }

    @Test
    void repeatsReplacementThatRegionRecoveryHasUndone() {
        setIdentity(cluster.south, "south", OTHER_ID, NORTH_ID, "0.4.0", SOUTH_ID);
        var view = new RegionView(
                "north", NORTH_ID, Map.of(), List.of(), "south", true, List.of(), OTHER_ID, List.of(), "0.4.0", 1,
                List.of(), false, null);
        List.of(cluster.north, cluster.south).forEach(node -> node.setHandler("/v1/region/pair", _ -> view));

        assertThat(cluster.runCommand("region pair --replace --yes").exitCode()).isEqualTo(ExitCode.DONE);

        JsonNode request =
                cluster.north.listRequests("/v1/region/pair").getFirst().body();
        assertThat(request.required("replace").asBoolean()).isTrue();
        assertThat(request.required("region_id").asText()).isEqualTo(OTHER_ID.toString());
    }

    @ParameterizedTest
    @CsvSource({"ACTIVE, false", "STANDBY, true"})
    void advisesTakeoverOnlyIfAdoptedRegionLacksCustodyToo(CustodyState southState, boolean expectsAdvice) {
        setIdentity(cluster.south, "south", OTHER_ID, NORTH_ID, "0.4.0", SOUTH_ID);
        cluster.setGroups(
                List.of(createView("orders", CustodyState.STANDBY, 2, Protection.PEER_UNREACHABLE, null)),
                List.of(createView("orders", southState, 2, Protection.PEER_UNREACHABLE, null)));

        FakeCluster.Result result = cluster.runCommand("region pair --replace --dry-run");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.DONE);
        assertThat((result.stdout() + result.stderr()).contains("custody takeover"))
                .isEqualTo(expectsAdvice);
    }

    @Test
    void reportsRegionRecoveryThatRestoresEarlierPairingAsDone() {
        setIdentity(cluster.south, "south", OTHER_ID, NORTH_ID, "0.4.0", SOUTH_ID);
        var controller = new NodeList.NodeView(
                "north-1", null, NodeState.UP, true, true, false, false, null, null, true, "", "", 0, 0);
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList(
                        "north",
                        new EnsembleHealth(null, List.of()),
                        WitnessStatus.NONE,
                        List.of(controller),
                        List.of()));
        cluster.north.setHandler("/v1/region", _ -> new ApiError(ApiError.Code.UNAVAILABLE, "starting"));
        cluster.north.setHandler("/v1/region/recover", _ -> {
            setIdentity(cluster.north, "north", NORTH_ID, SOUTH_ID, "0.4.0");
            return new RegionRecoveryView(false, List.of("north-3"), "region north continues");
        });

        FakeCluster.Result result = cluster.runCommand("region recover --region north --yes");

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.stderr()).contains("custody region pair --replace");
        assertThat(cluster.north
                        .listRequests("/v1/region/recover")
                        .getLast()
                        .body()
                        .path("confirmed_risk")
                        .asText())
                .isEqualTo("region north continues");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--yes", "--dry-run"})
    void adoptsNoPairedRegionThatHasNotReplacedPresentPeer(String option) {
        setIdentity(cluster.south, "south", OTHER_ID, NORTH_ID, "0.4.0", new UUID(0, 4));

        FakeCluster.Result result = cluster.runCommand("region pair --replace", option);

        assertThat(cluster.north.listRequests("/v1/region/pair")).isEmpty();
        assertThat(result.exitCode()).isNotEqualTo(ExitCode.DONE);
        assertThat(result.stderr()).contains("may have been replaced itself");
    }

    @ParameterizedTest
    @CsvSource({"group list, 0", "takeover orders --region south, 1"})
    void namesBothReleasesForOlderRegion(String commandLine, int expectedExitCode) {
        setIdentity(cluster.south, "south", SOUTH_ID, null, null);

        FakeCluster.Result result = cluster.runCommand(commandLine);

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.stderr()).contains("region south runs a release before 0.4.0", ProductVersion.readVersion());
        assertThat(cluster.south.listRequests("/v1/jobs")).isEmpty();
    }

    @Test
    void drainsNoNodeWhoseNameSilentRegionMayShare() {
        var node = new NodeList.NodeView(
                "node-4", null, NodeState.UP, true, true, false, false, null, null, false, "", "", 0, 0);
        cluster.north.setHandler(
                "/v1/nodes",
                _ -> new NodeList(
                        "north", new EnsembleHealth(null, List.of()), WitnessStatus.NONE, List.of(node), List.of()));
        cluster.south.crashNode();

        assertThat(cluster.runCommand("node drain node-4").stderr()).contains("Pass --region");
        assertThat(cluster.north.listRequests("/v1/nodes/node-4/drain")).isEmpty();
    }

    private static void setIdentity(
            FakeNode node, String name, UUID id, UUID peerId, String version, UUID... predecessorIds) {
        node.setHandler(
                "/v1/region",
                _ -> new RegionView(
                        name,
                        id,
                        Map.of(),
                        List.of(),
                        peerId == null ? null : "peer",
                        null,
                        List.of(),
                        peerId,
                        List.of(predecessorIds),
                        version,
                        1,
                        List.of(),
                        false,
                        null));
    }

    @Test
    void reportsTakeoverThatReplacedRegionRefusesWithRefusalExitCode() {
        cluster.south.crashNode();
        cluster.north.setHandler("/v1/jobs", _ -> new ApiError(ApiError.Code.REFUSED, "its peer has replaced it"));

        FakeCluster.Result result = cluster.runCommand("takeover orders --region north");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.stderr()).contains("its peer has replaced it");
    }
}
