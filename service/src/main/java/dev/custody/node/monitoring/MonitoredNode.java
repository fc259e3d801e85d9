package dev.custody.node.monitoring;

import dev.custody.control.ReplicaStatusCollector;
import dev.custody.control.ZooKeeperRegion;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.group.rpc.GroupClient;
import dev.custody.model.NodeId;
import dev.custody.security.NodeTls;
import dev.custody.witness.WitnessAgent;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The parts of a node that monitoring reads. {@code tls} is null for a node without certificates. */
public record MonitoredNode(
        NodeId id,
        LongSupplier capacityBytes,
        LongSupplier availableBytes,
        ZooKeeperRegion region,
        EnsembleAccess ensembleAccess,
        GroupClient groupClient,
        ReplicaStatusCollector surveyor,
        ShardInstruments instruments,
        @Nullable NodeTls tls,
        WitnessAgent witness) {}
