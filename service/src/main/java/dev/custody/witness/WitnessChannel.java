package dev.custody.witness;

import java.util.concurrent.CompletableFuture;

/** A node's connection to the witness, with one request at a time. */
public interface WitnessChannel {
    /** The result fails after a timeout of a few seconds. It may complete on any thread. */
    CompletableFuture<WitnessReply> sendRequest(String address, WitnessRequest request);
}
