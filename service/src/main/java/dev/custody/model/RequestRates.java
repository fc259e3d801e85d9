package dev.custody.model;

/** The reads and writes of a group's live disks, as the mean of the last 10 s. They are counted as for {@link GroupSpec#limits}. */
public record RequestRates(
        @Wire(1) double requestsPerSecond, @Wire(2) long bytesPerSecond) {
    public static final RequestRates NONE = new RequestRates(0, 0);
}
