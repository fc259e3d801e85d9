package dev.custody.simulation;

import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.EncodedPayload;
import dev.custody.replication.ReplicationMessage.PayloadRequest;
import dev.custody.transport.Message;
import java.util.HashSet;
import java.util.Set;

/** Checks, for every simulated run, that a payload is sent only to the node that granted it, and once for each grant. */
final class PayloadCreditOracle {
    private record Grant(String sourceName, String receiverName, long grantId) {}

    private final Set<Grant> issuedGrants = new HashSet<>();
    private final Set<Grant> usedGrants = new HashSet<>();

    long countUsedGrants(String sourceName) {
        return usedGrants.stream()
                .filter(grant -> grant.sourceName().equals(sourceName))
                .count();
    }

    void recordMessage(String senderName, String receiverName, Message message) {
        if (message instanceof PayloadRequest request) {
            issuedGrants.add(new Grant(receiverName, senderName, request.grantId()));
        } else if (message instanceof BulkPayload payload) {
            useGrant(new Grant(senderName, receiverName, payload.request().grantId()));
        } else if (message instanceof EncodedPayload payload) {
            useGrant(new Grant(senderName, receiverName, payload.request().grantId()));
        }
    }

    private void useGrant(Grant grant) {
        if (!issuedGrants.contains(grant) || !usedGrants.add(grant)) {
            throw new AssertionError("a payload was sent under %s, which is unknown or used".formatted(grant));
        }
    }
}
