package dev.custody.nbd;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.model.Blocks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/** Encodes the server's side of a negotiation. Each method returns the complete answer to one option. */
final class OptionReplies {
    private static final int EXPORT_NAME_PADDING_BYTES = 124;

    private OptionReplies() {}

    static ByteBuf encodeGreeting() {
        return Unpooled.buffer()
                .writeLong(Protocol.INIT_MAGIC)
                .writeLong(Protocol.OPTION_MAGIC)
                .writeShort(Protocol.FLAG_FIXED_NEWSTYLE | Protocol.FLAG_NO_ZEROES);
    }

    static ByteBuf encodeAck(int option) {
        return appendAck(Unpooled.buffer(), option);
    }

    static ByteBuf encodeError(int option, int errorType, String message) {
        byte[] text = message.getBytes(UTF_8);
        return appendHeader(Unpooled.buffer(), option, errorType, text.length).writeBytes(text);
    }

    static ByteBuf encodeExportList(List<String> exportNames) {
        ByteBuf output = Unpooled.buffer();
        for (String exportName : exportNames) {
            byte[] text = exportName.getBytes(UTF_8);
            appendHeader(output, Protocol.OPT_LIST, Protocol.REP_SERVER, Integer.BYTES + text.length)
                    .writeInt(text.length)
                    .writeBytes(text);
        }
        return appendAck(output, Protocol.OPT_LIST);
    }

    static ByteBuf encodeMetaContexts(int option, List<MetaContext> contexts) {
        ByteBuf output = Unpooled.buffer();
        for (MetaContext context : contexts) {
            byte[] text = context.getName().getBytes(UTF_8);
            appendHeader(output, option, Protocol.REP_META_CONTEXT, Integer.BYTES + text.length)
                    .writeInt(option == Protocol.OPT_SET_META_CONTEXT ? context.getId() : 0)
                    .writeBytes(text);
        }
        return appendAck(output, option);
    }

    static ByteBuf encodeExportInfo(int option, long sizeBytes, int transmissionFlags) {
        ByteBuf output = Unpooled.buffer();
        appendHeader(output, option, Protocol.REP_INFO, Short.BYTES + Long.BYTES + Short.BYTES)
                .writeShort(Protocol.INFO_EXPORT)
                .writeLong(sizeBytes)
                .writeShort(transmissionFlags);
        appendHeader(output, option, Protocol.REP_INFO, Short.BYTES + 3 * Integer.BYTES)
                .writeShort(Protocol.INFO_BLOCK_SIZE)
                .writeInt(1)
                .writeInt(Blocks.BLOCK_BYTES)
                .writeInt(Blocks.MAX_REQUEST_BYTES);
        return appendAck(output, option);
    }

    static ByteBuf encodeExportNameReply(long sizeBytes, int transmissionFlags, boolean padded) {
        return Unpooled.buffer()
                .writeLong(sizeBytes)
                .writeShort(transmissionFlags)
                .writeZero(padded ? EXPORT_NAME_PADDING_BYTES : 0);
    }

    private static ByteBuf appendAck(ByteBuf output, int option) {
        return appendHeader(output, option, Protocol.REP_ACK, 0);
    }

    private static ByteBuf appendHeader(ByteBuf output, int option, int replyType, int payloadBytes) {
        return output.writeLong(Protocol.OPTION_REPLY_MAGIC)
                .writeInt(option)
                .writeInt(replyType)
                .writeInt(payloadBytes);
    }
}
