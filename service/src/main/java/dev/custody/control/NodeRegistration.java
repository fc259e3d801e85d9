package dev.custody.control;

import dev.custody.model.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node publishes about itself. Addresses are HOST:PORT. It remains while the node is down. */
public record NodeRegistration(
        @Stored("name") String name,
        @Stored("rack") @Nullable String rack,
        @Stored("storage") boolean storage,
        @Stored("apiAddress") String apiAddress,
        @Stored("nbdAddress") String nbdAddress,
        @Stored("nodeAddress") String nodeAddress,
        @Stored("linkAddress") String linkAddress,
        @Stored("capacityBytes") long capacityBytes,
        @Stored("driverNames") @Nullable List<String> driverNames) {
    NodeRegistration withCapacityBytes(long byteCount) {
        return new NodeRegistration(
                name, rack, storage, apiAddress, nbdAddress, nodeAddress, linkAddress, byteCount, driverNames);
    }
}
