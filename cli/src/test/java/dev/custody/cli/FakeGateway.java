package dev.custody.cli;

import dev.custody.api.model.NodeList;
import dev.custody.api.model.NodeState;
import dev.custody.model.Blocks;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An NBD server on loopback that stores the writes of one connection at a time in {@code disk}, whatever the export's name. */
public final class FakeGateway implements AutoCloseable {
    private static final long OPTION_REPLY_MAGIC = 0x3e889045565a9L;
    private static final int SIMPLE_REPLY_MAGIC = 0x67446698;
    private static final short FLAG_FIXED_NEWSTYLE = 1;
    private static final short FLAG_HAS_FLAGS = 1;
    private static final int OPT_GO = 7;
    private static final int REP_ACK = 1;
    private static final int REP_INFO = 3;
    private static final short INFO_EXPORT = 0;
    private static final int INFO_EXPORT_BYTES = 12;
    private static final short CMD_WRITE = 1;
    private static final short CMD_DISC = 2;
    private static final short CMD_WRITE_ZEROES = 6;
    private static final short CMD_BLOCK_STATUS = 7;
    private static final int STRUCTURED_REPLY_MAGIC = 0x668e33ef;
    private static final short REPLY_FLAG_DONE = 1;
    private static final short REPLY_TYPE_BLOCK_STATUS = 5;
    private static final int STATE_ZERO = 2;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final byte[] disk;
    private volatile Duration replyDelay = Duration.ZERO;

    public FakeGateway(byte[] disk) throws IOException {
        this.disk = disk;
        executor.execute(this::acceptConnections);
    }

    public static NodeList createNodeList(URI nbdUrl) {
        var node = new NodeList.NodeView(
                "north-1", null, NodeState.UP, true, true, false, false, null, null, true, "", nbdUrl.toString(), 1, 1);
        return new NodeList("north", null, null, List.of(node), List.of());
    }

    public URI getUrl() {
        return URI.create("nbd://127.0.0.1:" + listener.getLocalPort());
    }

    /** Sets the time that each request takes. Requests are served one after another. */
    public void setReplyDelay(Duration delay) {
        replyDelay = delay;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        executor.close();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                var input = new DataInputStream(socket.getInputStream());
                var output = new DataOutputStream(socket.getOutputStream());
                negotiateExport(input, output);
                serveRequests(input, output);
            } catch (IOException | InterruptedException _) {
                // The connection or the listener was closed.
            }
        }
    }

    private void negotiateExport(DataInputStream input, DataOutputStream output) throws IOException {
        output.writeBytes("NBDMAGICIHAVEOPT");
        output.writeShort(FLAG_FIXED_NEWSTYLE);
        input.skipNBytes(Integer.BYTES);
        for (int option = 0; option != OPT_GO; ) {
            input.skipNBytes(Long.BYTES);
            option = input.readInt();
            input.skipNBytes(input.readInt());
            if (option == OPT_GO) {
                writeOptionReply(output, option, REP_INFO, INFO_EXPORT_BYTES);
                output.writeShort(INFO_EXPORT);
                output.writeLong(disk.length);
                output.writeShort(FLAG_HAS_FLAGS);
            }
            writeOptionReply(output, option, REP_ACK, 0);
        }
    }

    private void serveRequests(DataInputStream input, DataOutputStream output)
            throws IOException, InterruptedException {
        while (true) {
            // The magic number and the flags.
            input.skipNBytes(Integer.BYTES + Short.BYTES);
            short command = input.readShort();
            long cookie = input.readLong();
            int offset = Math.toIntExact(input.readLong());
            int length = input.readInt();
            if (command == CMD_DISC) {
                return;
            }
            if (command == CMD_BLOCK_STATUS) {
                writeBlockStatus(output, cookie, offset, length);
                continue;
            }
            if (command == CMD_WRITE) {
                input.readFully(disk, offset, length);
            } else if (command == CMD_WRITE_ZEROES) {
                Arrays.fill(disk, offset, offset + length, (byte) 0);
            }
            Thread.sleep(replyDelay);
            output.writeInt(SIMPLE_REPLY_MAGIC);
            output.writeInt(0);
            output.writeLong(cookie);
        }
    }

    /** Describes the first block of the range. */
    private void writeBlockStatus(DataOutputStream output, long cookie, int offset, int length) throws IOException {
        int extentBytes = Math.min(length, Blocks.BLOCK_BYTES);
        output.writeInt(STRUCTURED_REPLY_MAGIC);
        output.writeShort(REPLY_FLAG_DONE);
        output.writeShort(REPLY_TYPE_BLOCK_STATUS);
        output.writeLong(cookie);
        output.writeInt(3 * Integer.BYTES);
        output.writeInt(0);
        output.writeInt(extentBytes);
        output.writeInt(
                Arrays.equals(disk, offset, offset + extentBytes, new byte[extentBytes], 0, extentBytes)
                        ? STATE_ZERO
                        : 0);
    }

    private static void writeOptionReply(DataOutputStream output, int option, int replyType, int payloadBytes)
            throws IOException {
        output.writeLong(OPTION_REPLY_MAGIC);
        output.writeInt(option);
        output.writeInt(replyType);
        output.writeInt(payloadBytes);
    }
}
