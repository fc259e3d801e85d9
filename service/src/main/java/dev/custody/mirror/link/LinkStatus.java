package dev.custody.mirror.link;

import dev.custody.model.Wire;

/**
 * The state of the region's sending direction of the link.
 *
 * @param deliveredBytesPerSecond what the peer region received from all nodes in the last second, after compression
 * @param saturated whether the link has a queue, or carries the configured rate while more data waits
 * @param delayMillis the lowest recent latency of a receipt, which is the round trip and the queue that all flows share
 * @param chunkLatencyMillis the lowest latency of a large chunk in the last seconds, or {@link Long#MAX_VALUE}
 * @param peakInFlightBytes the most that the region has had on the link since its last receipt
 * @param isVerySlow whether the region's window is below its regular minimum, so that no path may send outside it
 */
public record LinkStatus(
        @Wire(1) long deliveredBytesPerSecond,
        @Wire(2) boolean saturated,
        @Wire(3) long delayMillis,
        @Wire(4) long chunkLatencyMillis,
        @Wire(70) long peakInFlightBytes,
        @Wire(71) boolean isVerySlow) {}
