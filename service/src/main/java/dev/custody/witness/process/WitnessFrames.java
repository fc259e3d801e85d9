package dev.custody.witness.process;

import dev.custody.model.Cbor;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/** The witness's protocol: requests and replies in turn, each as a 32-bit length and that many bytes of CBOR. */
final class WitnessFrames {
    static final Cbor CBOR = new Cbor(List.of());
    private static final int MAX_BODY_BYTES = 4096;

    private WitnessFrames() {}

    static void writeFrame(Socket socket, Object message) throws IOException {
        byte[] body = CBOR.encode(message);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + body.length)
                        .putInt(body.length)
                        .put(body)
                        .array());
    }

    static <T> T readFrame(Socket socket, Class<T> type) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        int length = input.readInt();
        if (length <= 0 || length > MAX_BODY_BYTES) {
            throw new IOException(
                    "a frame has length=%d, expected 1 to %d; check the address, and that both ends use TLS"
                            .formatted(length, MAX_BODY_BYTES));
        }
        byte[] body = new byte[length];
        input.readFully(body);
        try {
            T message = CBOR.decode(body, type);
            if (message == null) {
                throw new IOException("a frame holds null, expected a " + type.getSimpleName());
            }
            return message;
        } catch (UncheckedIOException invalid) {
            throw new IOException(invalid.getMessage(), invalid);
        }
    }
}
