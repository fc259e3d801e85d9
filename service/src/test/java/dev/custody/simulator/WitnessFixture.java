package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.Json;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.GroupSpec.OnIsolation;
import dev.custody.witness.RegionWitness;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A {@link PairFixture} with a witness in use, a spare one, automatic takeover, and a writer in each region. */
final class WitnessFixture {
    static final String ADDRESS = "witness:1";
    static final String SPARE_ADDRESS = "spare:1";

    final PairFixture pair;
    final SimulatedWitness witness;
    final SimulatedWitness spare;
    final TimedWriter northWriter;
    final TimedWriter southWriter;

    WitnessFixture(long seed, Duration period, OnIsolation onIsolation) {
        pair = new PairFixture(seed, 1 << 16);
        witness = new SimulatedWitness(pair.scheduler);
        spare = new SimulatedWitness(pair.scheduler);
        Map<String, SimulatedWitness> witnesses = Map.of(ADDRESS, witness, SPARE_ADDRESS, spare);
        for (Site site : List.of(pair.north, pair.south)) {
            site.region()
                    .getWitnessStore()
                    .startAgents((address, request) -> witnesses.get(address).sendRequest(request));
            changeWitness(site, 1, ADDRESS);
        }
        applySpec(period, onIsolation);
        pair.awaitMirrored();
        runFor(15);
        northWriter = new TimedWriter(pair.scheduler, pair.north);
        southWriter = new TimedWriter(pair.scheduler, pair.south);
        runFor(2);
    }

    void applySpec(Duration period, OnIsolation onIsolation) {
        ObjectNode spec =
                Json.MAPPER.valueToTree(pair.north.awaitDetail(GROUP_NAME).spec());
        spec.put("auto_takeover_millis", period.toMillis()).set("on_isolation", Json.MAPPER.valueToTree(onIsolation));
        pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Json.MAPPER.convertValue(spec, GroupSpec.class), false));
    }

    void applyRpo(Duration rpo) {
        ObjectNode spec =
                Json.MAPPER.valueToTree(pair.north.awaitDetail(GROUP_NAME).spec());
        spec.put("rpo_millis", rpo.toMillis());
        pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Json.MAPPER.convertValue(spec, GroupSpec.class), false));
    }

    /** A null {@code address} removes the witness. */
    void changeWitness(Site site, long settingsVersion, String address) {
        site.region().getWitnessStore().updateEntry(_ -> RegionWitness.createSettings(settingsVersion, address));
    }

    void isolateNorth() {
        pair.cutLink();
        witness.cutPath("north");
    }

    void runFor(int seconds) {
        pair.scheduler.runFor(Duration.ofSeconds(seconds));
    }

    long getTimeMillis() {
        return pair.scheduler.getTimeMillis();
    }

    CustodyState getSouthState() {
        return pair.south.awaitStatus(GROUP_NAME).state();
    }

    /** The promise of {@code on_isolation: hold}. */
    void checkSingleWriter() {
        long southMillis = southWriter.getFirstAcknowledgedMillis();
        assertThat(northWriter.listAcknowledgements())
                .filteredOn(write -> write.sentMillis() > southMillis)
                .as(
                        "north's acknowledged writes that were sent after south's first acknowledgement at %d ms",
                        southMillis)
                .isEmpty();
    }
}
