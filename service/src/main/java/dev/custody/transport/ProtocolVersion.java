package dev.custody.transport;

import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;

/** The versions that start a handshake, in a layout that no release changes. docs/internals/formats.md says when each rises. */
final class ProtocolVersion {
    static final int CURRENT = 5;
    static final int OLDEST_COMPATIBLE = 5;
    static final int ENCODED_BYTES = 2 * Integer.BYTES;

    static final class IncompatibleException extends DecoderException {
        private static final long serialVersionUID = 1;

        private IncompatibleException(int peerVersion, String olderNode, int minimumVersion) {
            super("it has protocol version %d, and this node has version %d; upgrade %s to version %d or later"
                    .formatted(peerVersion, CURRENT, olderNode, minimumVersion));
        }
    }

    private ProtocolVersion() {}

    static void writeVersions(ByteBuffer output) {
        output.putInt(CURRENT).putInt(OLDEST_COMPATIBLE);
    }

    /** Reads a peer's versions, and throws {@link IncompatibleException} unless each side accepts the other. */
    static void checkPeerVersions(ByteBuffer input) {
        int peerVersion = input.getInt();
        if (peerVersion < OLDEST_COMPATIBLE) {
            throw new IncompatibleException(peerVersion, "that node", OLDEST_COMPATIBLE);
        }
        int peerOldestCompatible = input.getInt();
        if (CURRENT < peerOldestCompatible) {
            throw new IncompatibleException(peerVersion, "this node", peerOldestCompatible);
        }
    }
}
