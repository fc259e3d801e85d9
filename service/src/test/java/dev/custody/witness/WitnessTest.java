package dev.custody.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class WitnessTest {
    private static final List<String> REGIONS = List.of("north", "south");

    private final List<WitnessRecord> savedRecords = new ArrayList<>();
    private final Map<String, RegionWitness> entries = new HashMap<>();
    private Witness witness = new Witness(REGIONS, 1, WitnessRecord.createEmpty(0), savedRecords::add);
    private long nowMillis;

    @BeforeEach
    void connectRegions() {
        REGIONS.forEach(region -> entries.put(region, RegionWitness.createSettings(5, "witness:1")));
        for (int round = 0; round < 2; round++) {
            REGIONS.forEach(region -> sendRequest(region, null, true));
        }
    }

    @Test
    void revokesDurablyAtTheGrantorsExpiryAndConfirmsOnlyAStoredRevocation() {
        renewFor("south", Leases.GRANTOR_MILLIS - 1, 0L);
        assertThat(savedRecords.getLast().revokedRegion()).isNull();

        nowMillis++;
        assertThat(sendRequest("south", 0L, false).isPeerRevoked()).isFalse();
        assertThat(savedRecords.getLast().revokedRegion()).isEqualTo("north");
        assertThat(sendRequest("south", 0L, false).isPeerRevoked()).isTrue();
    }

    @Test
    void revokesNothingUnasked() {
        assertThat(renewFor("south", 60_000, null).record().revocations()).isEmpty();
    }

    @Test
    void renewalEndsTheRevocationButKeepsItsNumber() {
        renewFor("south", 20_000, 0L);

        assertThat(sendRequest("north", null, false).record().getRevocation("north"))
                .isEqualTo(1);
        assertThat(sendRequest("south", 0L, false).isPeerRevoked()).isFalse();
    }

    @Test
    void issuesAnotherRevocationAfterAWaiver() {
        renewFor("south", 20_000, 0L);

        assertThat(sendRequest("south", 1L, false).record().getRevocation("north"))
                .isEqualTo(2);
    }

    @Test
    void revokedRegionCannotRevokeUntilItHasReachedItsPeer() {
        renewFor("south", 20_000, 0L);
        assertThat(renewFor("north", 60_000, 0L).isPeerRevoked()).isFalse();

        sendRequest("north", null, true);

        assertThat(renewFor("north", 2_000, 0L).isPeerRevoked()).isTrue();
    }

    @Test
    void emptyWitnessLearnsTheRevocationBeforeItGrantsALease() {
        renewFor("south", 20_000, 0L);
        witness = new Witness(REGIONS, 2, WitnessRecord.createEmpty(0), savedRecords::add);
        assertThat(renewFor("north", 60_000, null).grantsLease()).isFalse();

        renewFor("south", 1_000, null);

        WitnessReply reply = sendRequest("north", null, false);
        assertThat(reply.grantsLease()).isTrue();
        assertThat(reply.record().getRevocation("north")).isEqualTo(1);
    }

    @Test
    void resetAppliesToOneRun() {
        witness = new Witness(REGIONS, 2, savedRecords.getLast(), savedRecords::add);
        sendRequest("south", null, false);
        entries.put("south", entries.get("south").allowReset());
        assertThat(sendRequest("south", null, false).grantsLease()).isTrue();

        witness = new Witness(REGIONS, 3, savedRecords.getLast(), savedRecords::add);

        assertThat(renewFor("south", 5_000, null).grantsLease()).isFalse();
    }

    @Test
    void servesNewSettingsOnlyOnceBothRegionsHaveThem() {
        entries.put("south", RegionWitness.createSettings(6, "witness:1"));

        assertThat(renewFor("south", 60_000, 0L).grantsLease()).isFalse();
        assertThat(sendRequest("north", null, false).refusal()).contains("settings_version=5");
    }

    @Test
    void refusesAnotherPair() {
        var request =
                new WitnessRequest("north", "west", RegionWitness.createSettings(9, "witness:1"), false, null, null);

        assertThat(witness.handleRequest(request, nowMillis).refusal()).contains("not north and west");
        assertThat(savedRecords.getLast().settingsVersion()).isEqualTo(5);
    }

    /** Sends a request every second, without the link, and returns the last reply. */
    private WitnessReply renewFor(String region, long durationMillis, Long waivedRevocation) {
        long endMillis = nowMillis + durationMillis;
        WitnessReply reply = sendRequest(region, waivedRevocation, false);
        while (nowMillis < endMillis) {
            nowMillis = Math.min(endMillis, nowMillis + 1_000);
            reply = sendRequest(region, waivedRevocation, false);
        }
        return reply;
    }

    private WitnessReply sendRequest(String region, Long waivedRevocation, boolean reachesPeer) {
        String peerRegion = REGIONS.get(1 - REGIONS.indexOf(region));
        WitnessReply reply = witness.handleRequest(
                new WitnessRequest(region, peerRegion, entries.get(region), reachesPeer, waivedRevocation, null),
                nowMillis);
        entries.put(region, entries.get(region).mergeReply(reply));
        return reply;
    }
}
