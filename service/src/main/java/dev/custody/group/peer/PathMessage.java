package dev.custody.group.peer;

import dev.custody.model.Wire;
import dev.custody.transport.Message;
import java.util.List;
import java.util.UUID;

/** Messages about the paths between the regions. Each covers all the groups of a shard that concern its two nodes. */
public sealed interface PathMessage extends Message {
    @Override
    default boolean isRelayable() {
        return true;
    }

    /** Handled by {@link OutageMonitor}. */
    sealed interface OutageMessage extends PathMessage {}

    /** Handled by {@link PathMonitor}. */
    sealed interface NodePairMessage extends PathMessage {}

    /** Waits behind custody reports, as does its reply. {@code sentMillis} is on the sender's monotonic clock. */
    @Wire(234)
    record Ping(@Wire(1) long sentMillis) implements NodePairMessage {}

    @Wire(235)
    record PingReply(@Wire(1) long sentMillis) implements NodePairMessage {}

    /** Asks another node of the region which nodes of the peer region it reaches. */
    @Wire(111)
    record LinkQuery() implements NodePairMessage {}

    /** {@code stablePeerNodes} and, with {@code reachesWitness}, the witness have been reachable without interruption for some seconds. */
    @Wire(112)
    record LinkAnswer(
            @Wire(1) boolean isLinkUp,
            @Wire(2) List<String> stablePeerNodes,
            @Wire(3) boolean reachesWitness) implements NodePairMessage {}

    /** Asks a node of the peer region which of the groups it leads. */
    @Wire(230)
    record PrimaryProbe(@Wire(1) List<UUID> groupIds) implements OutageMessage {}

    /** The probed groups for which the sender is the primary and holds its lease. An empty list is not sent. */
    @Wire(231)
    record PrimaryList(@Wire(1) List<UUID> groupIds) implements OutageMessage {}

    /** Asks a replica in this region to probe for these groups. {@code sentMillis} is on the sender's monotonic clock. */
    @Wire(232)
    record OutageQuery(@Wire(1) long sentMillis, @Wire(2) List<ConfirmedOutage> outages) implements OutageMessage {}

    /** {@code sentMillis} is that of the query. */
    @Wire(233)
    record OutageAnswer(@Wire(1) long sentMillis, @Wire(2) List<Observation> observations) implements OutageMessage {}

    /** All in-sync replicas have found the group's peer silent for {@code silentMillis}. */
    record ConfirmedOutage(@Wire(1) UUID groupId, @Wire(2) long silentMillis) {}

    /**
     * The result of one node's probes for a group's primary in the peer region.
     *
     * @param silentMillis the time since the last reply
     * @param reachableMillis for how long replies have arrived without a gap, or 0
     * @param isCut whether the silence has lasted too long for one failed node to explain it
     */
    record Observation(
            @Wire(1) UUID groupId,
            @Wire(2) long silentMillis,
            @Wire(3) long reachableMillis,
            @Wire(4) boolean isCut) {}
}
