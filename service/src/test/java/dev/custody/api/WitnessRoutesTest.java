package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.group.rpc.GroupReply;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import dev.custody.model.WitnessStatus;
import dev.custody.witness.RegionWitness;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WitnessRoutesTest {
    private static final String ADDITION = "{'address': 'witness:7110', 'settings_version': 5}";
    private static final String HOLDING_GROUP = """
            {'groups': [{'name': 'a', 'active_region': 'north', 'on_isolation': 'hold',
              'servers': [{'name': 'db', 'disks': [{'name': 'data', 'size': '1GiB'}]}]}]}""";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void acceptsOnlyARepetitionOrAHigherVersion() {
        api.post("/v1/witness?dry_run=true", ADDITION, WitnessStatus.class);
        assertThat(api.region.getWitness()).isEqualTo(RegionWitness.NONE);

        api.post("/v1/witness", ADDITION, WitnessStatus.class);
        api.post("/v1/witness", ADDITION, WitnessStatus.class);
        api.expectError("POST", "/v1/witness", "{'address': 'other:1', 'settings_version': 5}", ApiError.Code.REFUSED);
        api.expectError("POST", "/v1/witness", "{'settings_version': 4}", ApiError.Code.REFUSED);
        api.expectError(
                "POST", "/v1/witness", "{'address': 'other', 'settings_version': 6}", ApiError.Code.INVALID_REQUEST);

        assertThat(api.region.getWitness()).isEqualTo(RegionWitness.createSettings(5, "witness:7110"));
    }

    @Test
    void holdNeedsAWitnessAndPreventsItsRemoval() {
        api.expectError("POST", "/v1/groups/apply", HOLDING_GROUP, ApiError.Code.REFUSED);
        assertThat(api.region.listPlacements()).isEmpty();

        api.post("/v1/witness", ADDITION, WitnessStatus.class);
        api.post("/v1/groups/apply", HOLDING_GROUP, ApplyResult.class);
        api.expectError("POST", "/v1/witness", "{'settings_version': 6}", ApiError.Code.REFUSED);

        api.post("/v1/groups/apply", HOLDING_GROUP.replace("'hold'", "'continue'"), ApplyResult.class);
        api.post("/v1/witness", "{'settings_version': 6}", WitnessStatus.class);
        assertThat(api.region.getWitness().address()).isNull();
    }

    @Test
    void refusesAChangeThatWouldHoldWritesDuringACut() {
        api.post("/v1/witness", ADDITION, WitnessStatus.class);
        api.post("/v1/groups/apply", HOLDING_GROUP, ApplyResult.class);
        String change = "{'address': 'other:1', 'settings_version': 6}";

        api.region.getGroup("a").peer = describeStandby(false);
        api.post("/v1/witness", ADDITION, WitnessStatus.class);
        api.expectError("POST", "/v1/witness", change, ApiError.Code.REFUSED);

        api.region.getGroup("a").peer = describeStandby(true);
        api.post("/v1/witness", change, WitnessStatus.class);
        assertThat(api.region.getWitness().address()).isEqualTo("other:1");
    }

    @Test
    void refusesAChangeThatWouldHoldWritesDuringASplit() {
        api.post("/v1/witness", ADDITION, WitnessStatus.class);
        api.post("/v1/groups/apply", HOLDING_GROUP, ApplyResult.class);
        String change = "{'address': 'other:1', 'settings_version': 6}";
        api.region.getGroup("a").split = true;

        api.region.getGroup("a").peer = describeActivePeer(true);
        api.expectError("POST", "/v1/witness", change, ApiError.Code.REFUSED);

        api.region.getGroup("a").peer = describeActivePeer(false);
        api.post("/v1/witness", change, WitnessStatus.class);
        assertThat(api.region.getWitness().address()).isEqualTo("other:1");
    }

    private static GroupReply.PeerStatus describeActivePeer(boolean needsWriteLease) {
        return new GroupReply.PeerStatus(
                true, CustodyState.ACTIVE, 2, new UUID(0, 1), Protection.SPLIT, false, needsWriteLease, null, false);
    }

    private static GroupReply.PeerStatus describeStandby(boolean isReachable) {
        return new GroupReply.PeerStatus(
                isReachable, CustodyState.STANDBY, 1, new UUID(0, 1), Protection.PROTECTED, false);
    }

    @Test
    void resetsOnlyAWitnessThatAwaitsThePeer() {
        RegionWitness heard = new RegionWitness("witness:7110", RegionWitness.NONE.record(), 77, 0);
        api.region.updateWitness(_ -> heard, () -> null);
        api.expectError("POST", "/v1/witness/reset", "{}", ApiError.Code.REFUSED);

        api.monitor.witnessStatus = new WitnessStatus("witness:7110", 5, WitnessStatus.State.AWAITING_PEER, null, null);
        api.post("/v1/witness/reset?dry_run=true", "{}", WitnessStatus.class);
        assertThat(api.region.getWitness()).isEqualTo(heard);

        api.post("/v1/witness/reset", "{}", WitnessStatus.class);
        assertThat(api.region.getWitness().resetBootId()).isEqualTo(77);
    }
}
