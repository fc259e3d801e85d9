package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.EnsembleHealth.Member;
import dev.custody.api.model.EnsembleHealth.MemberState;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.NodeState;
import dev.custody.api.model.RegionStatus;
import dev.custody.api.model.RegionView;
import dev.custody.control.RegionIdentity;
import dev.custody.group.rpc.GroupReply;
import dev.custody.mirror.Snapshot;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import dev.custody.model.RepairProgress;
import dev.custody.model.Stall;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegionRoutesTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void addsRepairsToMissingReplicas() {
        api.createGroups("a");
        var repair = new RepairProgress("north-1", RepairProgress.Phase.COPYING, 100, 300, 10, 30.0, false);
        var entry = new MissingReplica("a", 2, List.of("north-1"), List.of());
        api.region.getGroup("a").repairs = List.of(repair);
        api.monitor.missingReplicas = List.of(entry);

        assertThat(api.get("/v1/nodes", NodeList.class).missingReplicas())
                .containsExactly(entry.withRepairs(List.of(repair)))
                .isEqualTo(api.get("/v1/status", RegionStatus.class).missingReplicas());
    }

    @Test
    void marksAnswersWithoutQuorumWithCacheAge() {
        assertThat(api.sendRequest("GET", "/v1/groups", "").headers().firstValue("X-Cache-Age-Seconds"))
                .isEmpty();

        api.monitor.ensemble = new EnsembleHealth(41.5, List.of(new Member("north-1", MemberState.ELECTING)));

        assertThat(api.sendRequest("GET", "/v1/groups", "").headers().firstValue("X-Cache-Age-Seconds"))
                .contains("42");
        assertThat(api.get("/v1/nodes", NodeList.class).ensemble().cacheAgeSeconds())
                .isEqualTo(41.5);
        assertThat(api.get("/v1/status", RegionStatus.class).controller()).isNull();
    }

    @Test
    void explainsWhyStartingNodeHasNoQuorum() {
        api.monitor.started = false;
        api.monitor.quorumWaitReason = "waiting for members [north-3]";

        assertThat(api.expectError("GET", "/v1/status", "", ApiError.Code.UNAVAILABLE))
                .isEqualTo("node north-1 is starting, and ZooKeeper has no quorum: waiting for members [north-3]");
    }

    @Test
    void awaitsNoNodeForAvailableGroup() {
        api.createGroups("orders");

        assertThat(api.get("/v1/status", RegionStatus.class).awaitedNodes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # cacheAgeSeconds, nodeName, hasSession, expectedState
             , north-4, true,  UP
             , north-4, false, DOWN
            9, north-1, false, UP
            9, north-2, true,  DOWN
            9, north-4, true,  UNKNOWN
            9, north-5, false, UP
            """)
    void trustsSessionsOnlyWithQuorum(
            Double cacheAgeSeconds, String nodeName, boolean hasSession, NodeState expectedState) {
        var ensemble = new EnsembleHealth(
                cacheAgeSeconds,
                List.of(new Member("north-1", MemberState.ELECTING), new Member("north-2", MemberState.UNREACHABLE)));

        assertThat(ensemble.resolveNodeState(nodeName, hasSession, "north-5")).isEqualTo(expectedState);
    }

    @Test
    void countsStalledGroupsAndEstimatesSeeding() {
        api.createGroups("stalled", "small", "large");
        api.region.getGroup("stalled").stall = new Stall(Stall.Kind.COMMIT, 12);
        api.region.getGroup("stalled").divergedBytes = 7;
        Map.of("small", 100, "large", 900).forEach((name, byteCount) -> {
            api.region.getGroup(name).protection = name.equals("small") ? Protection.SEEDING : Protection.CATCHING_UP;
            api.region.getGroup(name).divergedBytes = byteCount;
        });

        RegionStatus status = api.get("/v1/status", RegionStatus.class);

        assertThat(status.groupCountByStall()).isEqualTo(Map.of("commit", 1));
        assertThat(status.seeding()).isEqualTo(new RegionStatus.Seeding(2, 1000, 1000));
    }

    @Test
    void countsUnprotectedGroupsWithAFullStandbyAsSeeding() {
        api.createGroups("seeding", "catching-up", "current");
        for (String name : List.of("seeding", "catching-up", "current")) {
            api.region.getGroup(name).protection = Protection.STANDBY_FULL;
            api.region.getGroup(name).divergedBytes = 100;
        }
        api.region.getGroup("seeding").ageSeconds = null;
        api.region.getGroup("catching-up").ageSeconds = 3600.0;

        assertThat(api.get("/v1/status", RegionStatus.class).seeding())
                .isEqualTo(new RegionStatus.Seeding(2, 200, 200));
    }

    @Test
    void countsNewlyRestoredGroupWithAFullStandbyAsSeeding() {
        api.createGroups("restored");
        api.region.getGroup("restored").protection = Protection.STANDBY_FULL;
        api.region.getGroup("restored").forkSnapshotId = Snapshot.INITIAL.id();
        api.region.getGroup("restored").divergedBytes = 100;

        assertThat(api.get("/v1/status", RegionStatus.class).seeding())
                .isEqualTo(new RegionStatus.Seeding(1, 100, 100));
    }

    @Test
    void countsWritesAfterCurrentDeltaAsRemaining() {
        api.createGroups("busy");
        FakeRegion.Group group = api.region.getGroup("busy");
        group.protection = Protection.CATCHING_UP;
        group.divergedBytes = 1000;
        group.remainingBytes = 10;
        group.nextDeltaBytes = 900;

        assertThat(api.get("/v1/status", RegionStatus.class).seeding())
                .isEqualTo(new RegionStatus.Seeding(1, 910, 910));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesPeerOnlyIfItDoesNotAnswer(boolean isReachable) {
        api.createGroups("a");
        api.region.getGroup("a").peer = new GroupReply.PeerStatus(
                isReachable, CustodyState.STANDBY, 1, new UUID(0, 0), Protection.UNKNOWN, false);
        api.region.peerIdentity = new RegionIdentity("south", new UUID(0, 2), Map.of(), List.of());

        api.sendRequest(
                "POST",
                "/v1/region/pair",
                "{'name': 'south', 'region_id': '%s', 'link_addresses': {'south-1': 'host:4'}, 'replace': true}"
                        .formatted(new UUID(0, 3)));

        assertThat(api.region.peerIdentity.id()).isEqualTo(new UUID(0, isReachable ? 2 : 3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPredecessorsOnlyWhilePeerIsUnchanged(boolean isReplaced) {
        List<UUID> predecessorIds = List.of(new UUID(0, 9));
        api.region.peerIdentity = new RegionIdentity("south", new UUID(0, 2), Map.of(), List.of(), predecessorIds, 1);

        RegionView view = api.post(
                "/v1/region/pair",
                "{'name': 'south', 'region_id': '%s', 'link_addresses': {'south-1': 'host:4'}, 'replace': %s}"
                        .formatted(new UUID(0, isReplaced ? 3 : 2), isReplaced),
                RegionView.class);

        assertThat(view.predecessorIds()).isEqualTo(isReplaced ? List.of() : predecessorIds);
    }

    @Test
    void refusesToReplacePeerWhoseLinkAnswersAlthoughNoGroupDoes() {
        String request = "{'name': 'south', 'region_id': '%s', 'link_addresses': {'south-1': 'host:1'}, 'replace': %s}";
        api.post("/v1/region/pair", request.formatted(new UUID(1, 2), false), RegionView.class);
        api.region.isLinkUp = true;

        assertThat(api.expectError(
                        "POST", "/v1/region/pair", request.formatted(new UUID(3, 4), true), ApiError.Code.REFUSED))
                .contains("still answers");
    }
}
