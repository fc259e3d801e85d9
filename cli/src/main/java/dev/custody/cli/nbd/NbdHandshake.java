package dev.custody.cli.nbd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The client side of the fixed newstyle handshake, with structured replies and {@code base:allocation}. */
final class NbdHandshake {
    private static final long SERVER_MAGIC = 0x4e42444d41474943L;
    private static final long OPTION_MAGIC = 0x49484156454f5054L;
    private static final long OPTION_REPLY_MAGIC = 0x3e889045565a9L;
    private static final int FLAG_FIXED_NEWSTYLE = 1;
    private static final int FLAG_READ_ONLY = 2;
    private static final int OPT_STARTTLS = 5;
    private static final int OPT_GO = 7;
    private static final int OPT_STRUCTURED_REPLY = 8;
    private static final int OPT_SET_META_CONTEXT = 10;
    private static final int REP_ACK = 1;
    private static final int INFO_EXPORT = 0;
    private static final byte[] ALLOCATION_CONTEXT = "base:allocation".getBytes(UTF_8);

    record Export(long sizeBytes, boolean readOnly) {}

    private final DataInputStream input;
    private final OutputStream output;
    private final String exportName;

    NbdHandshake(DataInputStream input, OutputStream output, String exportName) {
        this.input = input;
        this.output = output;
        this.exportName = exportName;
    }

    void exchangeGreeting() throws IOException {
        if (input.readLong() != SERVER_MAGIC
                || input.readLong() != OPTION_MAGIC
                || (input.readShort() & FLAG_FIXED_NEWSTYLE) == 0) {
            throw new ProtocolException("the server's greeting is not fixed newstyle NBD");
        }
        output.write(ByteBuffer.allocate(4).putInt(FLAG_FIXED_NEWSTYLE).array());
    }

    /** After this, the caller must start TLS and continue with a new instance on its streams. */
    void requestTls() throws IOException {
        exchangeOption(OPT_STARTTLS, ByteBuffer.allocate(0));
    }

    Export openExport() throws IOException {
        exchangeOption(OPT_STRUCTURED_REPLY, ByteBuffer.allocate(0));
        exchangeOption(
                OPT_SET_META_CONTEXT,
                encodeExportName(8 + ALLOCATION_CONTEXT.length)
                        .putInt(1)
                        .putInt(ALLOCATION_CONTEXT.length)
                        .put(ALLOCATION_CONTEXT));
        for (ByteBuffer info : exchangeOption(OPT_GO, encodeExportName(2).putShort((short) 0))) {
            if (info.getShort() == INFO_EXPORT) {
                return new Export(info.getLong(), (info.getShort() & FLAG_READ_ONLY) != 0);
            }
        }
        throw new ProtocolException("the server sent no NBD_INFO_EXPORT for export=" + exportName);
    }

    private ByteBuffer encodeExportName(int trailingBytes) {
        byte[] name = exportName.getBytes(UTF_8);
        return ByteBuffer.allocate(4 + name.length + trailingBytes)
                .putInt(name.length)
                .put(name);
    }

    /** Returns the payloads of the replies that precede the acknowledgement. */
    private List<ByteBuffer> exchangeOption(int option, ByteBuffer data) throws IOException {
        output.write(ByteBuffer.allocate(16 + data.capacity())
                .putLong(OPTION_MAGIC)
                .putInt(option)
                .putInt(data.capacity())
                .put(data.flip())
                .array());
        List<ByteBuffer> payloads = new ArrayList<>();
        while (true) {
            if (input.readLong() != OPTION_REPLY_MAGIC || input.readInt() != option) {
                throw new ProtocolException("malformed reply to option=" + option);
            }
            int replyType = input.readInt();
            byte[] payload = input.readNBytes(input.readInt());
            if (replyType == REP_ACK) {
                return payloads;
            }
            if (replyType < 0) {
                throw new NbdException(
                        replyType, "export=%s was refused: %s".formatted(exportName, new String(payload, UTF_8)));
            }
            payloads.add(ByteBuffer.wrap(payload));
        }
    }
}
