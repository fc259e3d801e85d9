package dev.custody.nbd;

import dev.custody.gateway.DiskHandle;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.WritePayload;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a connection's commands on its disk, and encodes their replies. A structured reply is one chunk, or one for each meta context. */
final class CommandExecutor {
    private static final int SIMPLE_HEADER_BYTES = 16;
    private static final int CHUNK_HEADER_BYTES = 20;

    /** Keeps a reply within the memory reserved for its request. The client asks again for the rest. */
    private static final int MAX_DESCRIPTOR_COUNT = 2000;

    private final DiskHandle disk;
    private final Features features;
    private final ByteBufAllocator allocator;
    private boolean hasEncodedError;

    CommandExecutor(DiskHandle disk, Features features, ByteBufAllocator allocator) {
        this.disk = disk;
        this.features = features;
        this.allocator = allocator;
    }

    boolean hasEncodedError() {
        return hasEncodedError;
    }

    /** Calls {@code onReply} once, possibly before returning. {@code payload} is the data of a valid write. */
    void executeCommand(Request request, WritePayload payload, Consumer<ByteBuf> onReply) {
        String defect = request.findDefect(features);
        if (defect != null) {
            onReply.accept(encodeError(request, Protocol.EINVAL, defect));
            return;
        }
        long offset = request.offset();
        long length = request.length();
        switch (request.command()) {
            case Protocol.CMD_READ ->
                disk.readData(offset, (int) length, reply -> onReply.accept(encodeData(request, reply)));
            case Protocol.CMD_WRITE ->
                disk.writePayload(offset, payload, error -> onReply.accept(encodeOutcome(request, error)));
            case Protocol.CMD_TRIM, Protocol.CMD_WRITE_ZEROES ->
                disk.writeZeroes(offset, length, error -> onReply.accept(encodeOutcome(request, error)));
            case Protocol.CMD_BLOCK_STATUS -> queryBlockStatus(request, new ArrayList<>(), onReply);
            // Every answered write is durable already.
            case Protocol.CMD_FLUSH -> onReply.accept(encodeOutcome(request, null));
            default -> throw new IllegalStateException("command=%d passed validation".formatted(request.command()));
        }
    }

    private ByteBuf encodeData(Request request, GroupReply.Data reply) {
        if (reply.error() != null) {
            return encodeOutcome(request, reply.error());
        }
        byte[] data = reply.data();
        if (!features.structuredReplies()) {
            return encodeSimpleHeader(request, 0, data.length).writeBytes(data);
        }
        return encodeChunkHeader(request, Protocol.REPLY_TYPE_OFFSET_DATA, Long.BYTES + data.length)
                .writeLong(request.offset())
                .writeBytes(data);
    }

    /** Queries the meta contexts in turn. {@code replies} are those of the earlier ones. */
    private void queryBlockStatus(Request request, List<List<BlockStatus>> replies, Consumer<ByteBuf> onReply) {
        List<MetaContext> contexts = features.metaContexts();
        if (replies.size() == contexts.size()) {
            onReply.accept(encodeBlockStatus(request, replies));
            return;
        }
        int maxCount = (request.flags() & Protocol.CMD_FLAG_REQ_ONE) != 0 ? 1 : MAX_DESCRIPTOR_COUNT / contexts.size();
        disk.listChanges(contexts.get(replies.size()).sinceBackupId(), request.offset(), request.length(), reply -> {
            if (reply.error() != null) {
                onReply.accept(encodeOutcome(request, reply.error()));
                return;
            }
            replies.add(BlockStatus.describeAllocation(request.offset(), request.length(), reply).stream()
                    .limit(maxCount)
                    .toList());
            queryBlockStatus(request, replies, onReply);
        });
    }

    private ByteBuf encodeBlockStatus(Request request, List<List<BlockStatus>> replies) {
        ByteBuf output = allocator.ioBuffer();
        for (int index = 0; index < replies.size(); index++) {
            MetaContext context = features.metaContexts().get(index);
            int flags = index == replies.size() - 1 ? Protocol.REPLY_FLAG_DONE : 0;
            int payloadBytes = (1 + 2 * replies.get(index).size()) * Integer.BYTES;
            appendChunkHeader(output, request, flags, Protocol.REPLY_TYPE_BLOCK_STATUS, payloadBytes)
                    .writeInt(context.getId());
            for (BlockStatus descriptor : replies.get(index)) {
                output.writeInt((int) descriptor.length()).writeInt(context.encodeFlags(descriptor));
            }
        }
        return output;
    }

    private ByteBuf encodeOutcome(Request request, @Nullable DiskError error) {
        if (error == null) {
            return encodeSimpleHeader(request, 0, 0);
        }
        boolean needsSpace = request.command() == Protocol.CMD_WRITE || request.command() == Protocol.CMD_WRITE_ZEROES;
        int errorCode = switch (error) {
            case READ_ONLY, STALE_CLIENTS -> Protocol.EPERM;
            case OUT_OF_RANGE -> needsSpace ? Protocol.ENOSPC : Protocol.EINVAL;
            case NO_SPACE -> Protocol.ENOSPC;
            case NOT_ACTIVE, WRITER_FENCED, NOT_OWNER, STALE_ATTACHMENT -> Protocol.ESHUTDOWN;
            case UNKNOWN_DISK, UNKNOWN_BACKUP, UNKNOWN_SNAPSHOT, CORRUPT_DATA, REPAIR_PENDING -> Protocol.EIO;
        };
        String message = "%s: offset=%s, length=%d, disk size=%d"
                .formatted(error, Long.toUnsignedString(request.offset()), request.length(), disk.getSizeBytes());
        return encodeError(request, errorCode, message + describeRemedy(error));
    }

    private static String describeRemedy(DiskError error) {
        return switch (error) {
            case STALE_CLIENTS ->
                ". This client may have cached content that the disk no longer holds. Next: stop the clients that `custody group show GROUP` names, run `custody attachment clear GROUP`, and connect again";
            case NOT_OWNER ->
                ". Only the server instance that owns the disk may write. Next: custody attachment list GROUP";
            default -> "";
        };
    }

    private ByteBuf encodeError(Request request, int errorCode, String message) {
        hasEncodedError = true;
        if (!features.structuredReplies()) {
            return encodeSimpleHeader(request, errorCode, 0);
        }
        byte[] text = message.getBytes(StandardCharsets.UTF_8);
        return encodeChunkHeader(request, Protocol.REPLY_TYPE_ERROR, Integer.BYTES + Short.BYTES + text.length)
                .writeInt(errorCode)
                .writeShort(text.length)
                .writeBytes(text);
    }

    private ByteBuf encodeSimpleHeader(Request request, int errorCode, int payloadBytes) {
        return allocator
                .ioBuffer(SIMPLE_HEADER_BYTES + payloadBytes)
                .writeInt(Protocol.SIMPLE_REPLY_MAGIC)
                .writeInt(errorCode)
                .writeLong(request.cookie());
    }

    private ByteBuf encodeChunkHeader(Request request, int replyType, int payloadBytes) {
        return appendChunkHeader(
                allocator.ioBuffer(CHUNK_HEADER_BYTES + payloadBytes),
                request,
                Protocol.REPLY_FLAG_DONE,
                replyType,
                payloadBytes);
    }

    private static ByteBuf appendChunkHeader(
            ByteBuf output, Request request, int flags, int replyType, int payloadBytes) {
        return output.writeInt(Protocol.STRUCTURED_REPLY_MAGIC)
                .writeShort(flags)
                .writeShort(replyType)
                .writeLong(request.cookie())
                .writeInt(payloadBytes);
    }
}
