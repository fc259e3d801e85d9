package dev.custody.mirror;

import dev.custody.model.Stored;
import dev.custody.model.Wire;

/**
 * A client of {@code GROUP/DISK} that has written a disk in the reporting region, and has not sent DISC.
 *
 * @param identity its IP address and certificate subject
 * @param isReplaced whether another client has written the disk since
 */
public record PeerWriter(
        @Wire(1) @Stored("diskName") String diskName,
        @Wire(2) @Stored("identity") String identity,
        @Wire(3) @Stored("isReplaced") boolean isReplaced) {
    public String getHost() {
        return identity.split(" ", 2)[0];
    }

    public boolean isSameClient(PeerWriter other) {
        return diskName.equals(other.diskName) && identity.equals(other.identity);
    }
}
