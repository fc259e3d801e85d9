package dev.custody.nbd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A blocking NBD client without validation, so that it can send what real clients refuse to. */
final class RawClient implements AutoCloseable {
    static final long COOKIE = 0x0102030405060708L;

    final Socket socket;
    final DataInputStream input;

    record OptionReply(int type, byte[] payload) {}

    record Chunk(int type, ByteBuffer payload) {}

    /** Connects and reads the greeting. */
    RawClient(InetSocketAddress address) throws IOException {
        this(new Socket(address.getAddress(), address.getPort()));
        assertThat(new String(input.readNBytes(18), UTF_8)).isEqualTo("NBDMAGICIHAVEOPT\0\3");
    }

    RawClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(4).putInt(value).array();
    }

    static byte[] concatenateBytes(byte[]... parts) {
        var output = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            output.writeBytes(part);
        }
        return output.toByteArray();
    }

    static byte[] encodeString(String text) {
        return concatenateBytes(encodeInt(text.length()), text.getBytes(UTF_8));
    }

    static byte[] encodeOption(int option, byte[]... payloadParts) {
        byte[] payload = concatenateBytes(payloadParts);
        return concatenateBytes("IHAVEOPT".getBytes(UTF_8), encodeInt(option), encodeInt(payload.length), payload);
    }

    static byte[] encodeGo(String exportName) {
        return encodeOption(Protocol.OPT_GO, encodeString(exportName), new byte[2]);
    }

    static byte[] encodeMetaContext(int option, String exportName, String query) {
        return encodeOption(option, encodeString(exportName), encodeInt(1), encodeString(query));
    }

    static byte[] encodeRequest(int command, int flags, long offset, long length) {
        return ByteBuffer.allocate(28)
                .putInt(Protocol.REQUEST_MAGIC)
                .putShort((short) flags)
                .putShort((short) command)
                .putLong(COOKIE)
                .putLong(offset)
                .putInt((int) length)
                .array();
    }

    void sendBytes(byte[]... parts) throws IOException {
        socket.getOutputStream().write(concatenateBytes(parts));
    }

    void sendClientFlags() throws IOException {
        sendBytes(encodeInt(Protocol.FLAG_FIXED_NEWSTYLE | Protocol.FLAG_NO_ZEROES));
    }

    /** Sends an option, and returns its replies up to the acknowledgement or error. */
    List<OptionReply> exchangeOption(byte[] option) throws IOException {
        sendBytes(option);
        List<OptionReply> replies = new ArrayList<>();
        do {
            assertThat(input.readLong()).isEqualTo(Protocol.OPTION_REPLY_MAGIC);
            assertThat(input.readInt()).isEqualTo(ByteBuffer.wrap(option).getInt(8));
            replies.add(new OptionReply(input.readInt(), input.readNBytes(input.readInt())));
        } while (replies.getLast().type() > Protocol.REP_ACK);
        return replies;
    }

    int exchangeOptionForType(byte[] option) throws IOException {
        return exchangeOption(option).getLast().type();
    }

    void enterTransmission(String exportName, boolean structured) throws IOException {
        sendClientFlags();
        if (structured) {
            exchangeOption(encodeOption(Protocol.OPT_STRUCTURED_REPLY));
            exchangeOption(encodeMetaContext(Protocol.OPT_SET_META_CONTEXT, exportName, "base:allocation"));
        }
        assertThat(exchangeOptionForType(encodeGo(exportName))).isEqualTo(Protocol.REP_ACK);
    }

    /** Returns the error code of a simple reply. */
    int readSimpleReply() throws IOException {
        assertThat(input.readInt()).isEqualTo(Protocol.SIMPLE_REPLY_MAGIC);
        int errorCode = input.readInt();
        assertThat(input.readLong()).isEqualTo(COOKIE);
        return errorCode;
    }

    Chunk readChunk() throws IOException {
        assertThat(input.readInt()).isEqualTo(Protocol.STRUCTURED_REPLY_MAGIC);
        assertThat(input.readUnsignedShort()).isEqualTo(Protocol.REPLY_FLAG_DONE);
        int type = input.readUnsignedShort();
        assertThat(input.readLong()).isEqualTo(COOKIE);
        return new Chunk(type, ByteBuffer.wrap(input.readNBytes(input.readInt())));
    }

    int writeData(long offset, byte[] data) throws IOException {
        sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, offset, data.length), data);
        return readSimpleReply();
    }

    byte[] readData(long offset, int length) throws IOException {
        sendBytes(encodeRequest(Protocol.CMD_READ, 0, offset, length));
        assertThat(readSimpleReply()).isZero();
        return input.readNBytes(length);
    }

    /** Waits for the next byte or the end of the connection. */
    boolean isClosedByServer() throws IOException {
        try {
            return input.read() < 0;
        } catch (SocketException _) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
