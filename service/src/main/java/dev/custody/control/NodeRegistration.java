package dev.custody.control;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.DriverType;
import dev.custody.model.RegionHosts;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node publishes about itself. Addresses are HOST:PORT. It remains while the node is down.
 *
 * @param version the release that the node last ran; null before 0.4.0
 * @param featureLevel the highest that this release supports
 */
public record NodeRegistration(
        @Stored("name") String name,
        @Stored("rack") @Nullable String rack,
        @Stored("storage") boolean storage,
        @Stored("apiAddress") String apiAddress,
        @Stored("nbdAddress") String nbdAddress,
        @Stored("nodeAddress") String nodeAddress,
        @Stored("linkAddress") String linkAddress,
        @Stored("capacityBytes") long capacityBytes,
        @Stored("driverNames") @Nullable List<String> driverNames,
        @Stored("qemuDriverNames") @Nullable List<String> qemuDriverNames,
        @Stored("version") @Nullable String version,
        @Stored("featureLevel") int featureLevel) {
    NodeRegistration withCapacityBytes(long byteCount) {
        return new NodeRegistration(
                name,
                rack,
                storage,
                apiAddress,
                nbdAddress,
                nodeAddress,
                linkAddress,
                byteCount,
                driverNames,
                qemuDriverNames,
                version,
                featureLevel);
    }

    RegionHosts.Host describeHost(Znodes.@Nullable Liveness liveness) {
        Map<String, DriverType> driverTypes = new TreeMap<>();
        requireNonNullElse(driverNames, List.<String>of())
                .forEach(driver -> driverTypes.put(driver, DriverType.PROCESS));
        requireNonNullElse(qemuDriverNames, List.<String>of())
                .forEach(driver -> driverTypes.put(driver, DriverType.QEMU));
        return new RegionHosts.Host(
                name,
                storage,
                liveness != null,
                driverTypes,
                liveness != null && Boolean.TRUE.equals(liveness.shuttingDown()));
    }
}
