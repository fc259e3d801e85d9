package dev.custody.model;

/** The reads and writes of a group's live disks, as the mean of the last 10 s. They are counted as for {@link GroupSpec#limits}. {@code latencySeconds} runs from the arrival at the primary to its reply, and is 0 without a reply. */
public record RequestRates(
        @Wire(1) double requestsPerSecond,
        @Wire(2) long bytesPerSecond,
        @Wire(3) double latencySeconds) {
    public static final RequestRates NONE = new RequestRates(0, 0, 0);
}
