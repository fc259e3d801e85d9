package dev.custody.nbd;

import java.util.List;

/** The protocol extensions that a client has negotiated. */
record Features(boolean structuredReplies, List<MetaContext> metaContexts) {
    int getTransmissionFlags(boolean readOnly) {
        int commonFlags = Protocol.FLAG_HAS_FLAGS
                | Protocol.FLAG_SEND_FLUSH
                | Protocol.FLAG_SEND_FUA
                | (structuredReplies ? Protocol.FLAG_SEND_DF : 0);
        int writeFlags = Protocol.FLAG_SEND_TRIM | Protocol.FLAG_SEND_WRITE_ZEROES | Protocol.FLAG_SEND_FAST_ZERO;
        // A connection's write ends the older connections' right to write, so a writer must use one connection.
        return commonFlags | (readOnly ? Protocol.FLAG_READ_ONLY | Protocol.FLAG_CAN_MULTI_CONN : writeFlags);
    }
}
