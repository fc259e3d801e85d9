package dev.custody.node.monitoring;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.config.ProductVersion;
import dev.custody.model.WitnessStatus;
import dev.custody.security.NodeTls;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The node's meter registry; docs/operating/monitoring.md lists its content. Not thread-safe. */
final class NodeMetrics {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final RestrictedGroupGauge restrictedGroups;
    private NodeSample sample;

    NodeMetrics(MonitoredNode node, BooleanSupplier readiness) {
        sample = NodeSample.createEmpty(node.id(), new EnsembleHealth(null, List.of()));
        registry.config()
                .commonTags("region", node.region().getName(), "node", node.id().name());
        var sampleGauges = new SampleGauges(registry, () -> sample);
        sampleGauges.registerGroupGauges();
        sampleGauges.registerRegionGauges();
        restrictedGroups = new RestrictedGroupGauge(registry);
        node.instruments().registerMeters(registry);
        Labels labels =
                Labels.of("region", node.region().getName(), "node", node.id().name());
        Collector latencies = () -> node.instruments().takeLatencyHistogram(labels);
        registry.getPrometheusRegistry().register(latencies);
        registerNodeGauges(node, readiness);
        new JvmMemoryMetrics().bindTo(registry);
        new JvmGcMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
    }

    String formatMetrics(NodeSample newSample) {
        sample = newSample;
        restrictedGroups.updateSeries(newSample.statuses());
        return registry.scrape();
    }

    private void registerNodeGauges(MonitoredNode node, BooleanSupplier readiness) {
        registerGauge("build.info", "The node's release", () -> 1, "version", ProductVersion.readVersion());
        registerGauge("ready", "1 if /v1/ready answers 200", () -> readiness.getAsBoolean() ? 1 : 0);
        registerGauge("disk.failing", "1 if this node has a failing disk", () -> sample.hasLocalFailingDisk() ? 1 : 0);
        registerGauge(
                "storage.capacity.bytes",
                "The used and the free space of the data directory's file system",
                node.capacityBytes()::getAsLong);
        registerGauge(
                "storage.available.bytes",
                "The free space of the data directory's file system",
                node.availableBytes()::getAsLong);
        for (WitnessStatus.State state : WitnessStatus.State.values()) {
            registerGauge(
                    "witness.state",
                    "1 for the state of this node's contact with the witness",
                    () -> node.witness().getStatus().state() == state ? 1 : 0,
                    "state",
                    SampleGauges.formatLabel(state));
        }
        NodeTls tls = node.tls();
        if (tls != null) {
            registerGauge(
                    "certificate.expiry.timestamp.seconds",
                    "When the node's certificate chain expires",
                    () -> tls.getExpiry().getEpochSecond());
        }
    }

    private void registerGauge(String name, String description, Supplier<Number> value, String... tags) {
        Gauge.builder("custody." + name, value)
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
