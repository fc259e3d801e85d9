package dev.custody.nbd;

import dev.custody.model.Blocks;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The header of a request. An {@code offset} of 2^63 or more is negative, and so out of range. */
record Request(int flags, int command, long cookie, long offset, long length) {
    static final int HEADER_BYTES = 28;

    /** Covers the objects of a request, so that the memory budget also bounds requests without data. */
    static final int OVERHEAD_BYTES = 16 << 10;

    /** Decodes the header at {@code index}, or returns null if its magic number is wrong. */
    static @Nullable Request decodeHeader(ByteBuf input, int index) {
        ByteBuf header = input.slice(index, HEADER_BYTES);
        if (header.readInt() != Protocol.REQUEST_MAGIC) {
            return null;
        }
        return new Request(
                header.readUnsignedShort(),
                header.readUnsignedShort(),
                header.readLong(),
                header.readLong(),
                header.readUnsignedInt());
    }

    long getPayloadBytes() {
        return command == Protocol.CMD_WRITE ? length : 0;
    }

    boolean isOversized() {
        return transfersData() && length > Blocks.MAX_REQUEST_BYTES;
    }

    /** Returns whether the request changes nothing, and its reply needs the memory that it has reserved. */
    boolean isQuery() {
        return command == Protocol.CMD_READ || command == Protocol.CMD_BLOCK_STATUS;
    }

    long getMemoryBytes() {
        return OVERHEAD_BYTES + (transfersData() && !isOversized() ? length : 0);
    }

    /** Returns why the request is invalid on any disk, or null. */
    @Nullable
    String findDefect(Features features) {
        // FUA is valid on every command.
        int validFlags = Protocol.CMD_FLAG_FUA;
        switch (command) {
            case Protocol.CMD_WRITE, Protocol.CMD_FLUSH, Protocol.CMD_TRIM -> {}
            case Protocol.CMD_READ -> validFlags |= features.structuredReplies() ? Protocol.CMD_FLAG_DF : 0;
            case Protocol.CMD_WRITE_ZEROES -> validFlags |= Protocol.CMD_FLAG_NO_HOLE | Protocol.CMD_FLAG_FAST_ZERO;
            case Protocol.CMD_BLOCK_STATUS -> validFlags |= Protocol.CMD_FLAG_REQ_ONE;
            default -> {
                return "command=%d is not supported".formatted(command);
            }
        }
        if ((flags & ~validFlags) != 0) {
            return "flags=0x%x are invalid for command=%d".formatted(flags, command);
        }
        if (command == Protocol.CMD_BLOCK_STATUS && features.metaContexts().isEmpty()) {
            return "no meta context was negotiated for this export";
        }
        if (isOversized()) {
            return "length=%d exceeds the limit of %d bytes".formatted(length, Blocks.MAX_REQUEST_BYTES);
        }
        return length == 0 && command != Protocol.CMD_FLUSH ? "length must not be 0" : null;
    }

    private boolean transfersData() {
        return command == Protocol.CMD_READ || command == Protocol.CMD_WRITE;
    }
}
