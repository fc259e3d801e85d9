package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.Payloads.KIB;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A writer that outruns the link. Its lag is measured from the outside, by a cut, a takeover and reading the standby. */
class OverloadIT {
    private static final Duration RPO = Duration.ofSeconds(12);
    private static final int WRITE_BYTES = 64 * KIB;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "orders");
    private final List<Long> acknowledgementNanos = new CopyOnWriteArrayList<>();
    private final FutureTask<Void> writer = new FutureTask<>(this::writeSequentially);
    private volatile boolean stopped;

    @AfterEach
    void stopWriter() throws Exception {
        stopped = true;
        writer.get();
    }

    @Test
    void slowsWriterWithinObjectiveWhenLinkDropsToOneThird() throws Exception {
        startWriter("enforce", "24mbit");
        assertProtectedFor(RPO.multipliedBy(2));
        setLinkRate("8mbit");
        assertProtectedFor(RPO.multipliedBy(2));

        assertThat(measureLag()).isLessThanOrEqualTo(RPO);
    }

    @Test
    void holdsAcknowledgementsWhenLinkCannotKeepUpAndResumesAfterCut() throws Exception {
        startWriter("enforce", "24mbit");
        assertProtectedFor(RPO.dividedBy(2));
        setLinkRate("400kbit");
        awaitCondition("the age passes the objective").until(() -> getAgeSeconds() > RPO.toSeconds() * 1.5);

        assertThat(cluster.getGroupStatus("orders").required("lag_seconds").asDouble())
                .isLessThanOrEqualTo((double) RPO.toSeconds());
        assertThat(measureLag()).isLessThanOrEqualTo(RPO);
        int writeCount = acknowledgementNanos.size();
        awaitCondition("writes resume").until(() -> acknowledgementNanos.size() > writeCount + 100);
    }

    @Test
    void letsLagGrowUnderReportPolicy() throws Exception {
        startWriter("report", "400kbit");
        awaitCondition("the age passes the objective").until(() -> getAgeSeconds() > RPO.toSeconds() * 1.5);

        assertThat(cluster.getGroupStatus("orders").required("protection").asText())
                .isEqualTo("catching_up");
        assertThat(measureLag()).isGreaterThan(RPO);
    }

    private void startWriter(String policy, String linkRate) throws IOException {
        String groups =
                "groups: [{name: orders, active_region: north, rpo: %ds, rpo_policy: %s, servers: [{name: db, disks: [{name: data, size: 1TiB}]}]}]"
                        .formatted(RPO.toSeconds(), policy);
        cluster.runCustody(
                        "group", "apply", "-f", cluster.writeGroupFile(groups).toString())
                .assertSuccess();
        operator.waitFor("mirrored");
        setLinkRate(linkRate);
        Thread.ofPlatform().start(writer);
    }

    /** Offers about three times the 24 Mb/s link. */
    private Void writeSequentially() throws IOException, InterruptedException {
        try (NbdClient client = cluster.connectExport(NORTH, "orders/data")) {
            long nextNanos = System.nanoTime();
            for (long index = 0; !stopped; index++) {
                client.write(index * WRITE_BYTES, Payloads.createPayload(index, WRITE_BYTES));
                acknowledgementNanos.add(System.nanoTime());
                nextNanos = Math.max(nextNanos + 7_000_000, System.nanoTime());
                Thread.sleep(Duration.ofNanos(nextNanos - System.nanoTime()));
            }
        }
        return null;
    }

    private void assertProtectedFor(Duration duration) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        int initialCount = acknowledgementNanos.size();
        while (System.nanoTime() - startNanos < duration.toNanos()) {
            JsonNode status = cluster.getGroupStatus("orders");
            assertThat(status.required("protection").asText()).as("%s", status).isEqualTo("protected");
            Thread.sleep(500);
        }
        assertThat(acknowledgementNanos).hasSizeGreaterThan(initialCount);
    }

    /** Returns the time from the first acknowledged write that the standby lacks to the last one before the cut. */
    private Duration measureLag() throws IOException {
        long lastNanos = acknowledgementNanos.getLast();
        operator.activateStandby(SOUTH);
        try (NbdClient standby = cluster.connectExport(SOUTH, "orders/data")) {
            long mirroredBytes = standby.listDataExtents().stream()
                    .mapToLong(NbdClient.Extent::length)
                    .sum();
            return Duration.ofNanos(lastNanos - acknowledgementNanos.get((int) (mirroredBytes / WRITE_BYTES)));
        }
    }

    private double getAgeSeconds() throws IOException {
        return cluster.getGroupStatus("orders").required("age_seconds").asDouble();
    }

    private void setLinkRate(String rate) {
        cluster.runCustody("local", "link", "set", "--link-rate", rate).assertSuccess();
    }
}
