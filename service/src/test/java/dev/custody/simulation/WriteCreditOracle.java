package dev.custody.simulation;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.NodeId;
import dev.custody.node.NodeMessages;
import dev.custody.transport.Message;
import dev.custody.transport.RelayMessage;
import dev.custody.transport.WireCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks, for every simulated run, that a write's data is sent at most once for each grant. */
final class WriteCreditOracle {
    private static final WireCodec CODEC = new WireCodec(NodeMessages.TYPES);

    private final Set<GroupMessage.WriteOffer> grantedOffers = new HashSet<>();
    private final Map<Long, Integer> unusedGrantCountByCallId = new HashMap<>();

    void recordMessage(NodeId sender, Message message) {
        if (message instanceof RelayMessage.Envelope envelope
                && envelope.origin().equals(sender)) {
            recordMessage(sender, CODEC.decodeMessage(envelope.body()));
        } else if (message instanceof GroupMessage.WriteGrant grant && grantedOffers.add(grant.offer())) {
            unusedGrantCountByCallId.merge(grant.offer().callId(), 1, Integer::sum);
        } else if (message instanceof GroupMessage.Call call && call.request() instanceof GroupRequest.Write write) {
            int standingGrantCount = write.countDataBytes() <= GroupRequest.Write.STANDING_CREDIT_BYTES ? 1 : 0;
            if (unusedGrantCountByCallId.merge(call.callId(), -1, Integer::sum) + standingGrantCount < 0) {
                throw new AssertionError(
                        "node=%s sent the data of %s without a grant".formatted(sender.name(), write.getId()));
            }
        }
    }
}
