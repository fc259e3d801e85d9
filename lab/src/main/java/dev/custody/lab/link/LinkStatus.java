package dev.custody.lab.link;

/** The byte counts are the TCP payload that has crossed the link since the emulator started. */
public record LinkStatus(
        long northToSouthBytes, long southToNorthBytes, boolean cut, long rttMillis, long rateBitsPerSecond) {
    public LinkSettings toSettings() {
        return new LinkSettings(rttMillis, rateBitsPerSecond);
    }
}
