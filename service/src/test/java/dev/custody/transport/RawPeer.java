package dev.custody.transport;

import dev.custody.model.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;

/** The other end of a transport connection as a blocking socket, which sends no heartbeat unless told to. */
final class RawPeer implements AutoCloseable {
    static final NodeId ID = new NodeId("raw", 7);
    private static final WireCodec CODEC = new WireCodec(List.of(TestNode.TestMessage.class));

    final Socket socket;
    private final DataInputStream input;

    RawPeer(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    static RawPeer connectTo(InetSocketAddress address) throws IOException {
        return new RawPeer(new Socket(address.getAddress(), address.getPort()));
    }

    static byte[] encodeHandshake(String regionId, String receiverName) {
        return new Handshake(regionId, ID, receiverName, TestNode.SHARD_INDEX, false, false).encodeBody();
    }

    static byte[] encodePayload(int number) {
        return encodeMessage(new TestNode.Payload(number, false, new byte[100]));
    }

    static byte[] encodeMessage(Message message) {
        return CODEC.encodeMessage(message);
    }

    static byte[] encodeFrame(byte[] body) {
        ByteBuf frame = Frames.encodeFrame(body);
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Returns the next body, or null at the end of the connection. */
    byte[] readFrame() throws IOException {
        try {
            int length = input.readInt();
            input.readInt();
            return input.readNBytes(length);
        } catch (EOFException | SocketException _) {
            return null;
        }
    }

    /** Returns whether the node answered. */
    boolean exchangeHandshake(byte[] body) throws IOException {
        sendBytes(encodeFrame(body));
        return readFrame() != null;
    }

    void waitUntilClosed() throws IOException {
        byte[] body;
        do {
            body = readFrame();
        } while (body != null);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
