package dev.custody.group.state;

import dev.custody.group.state.GroupCommand.WriteBlocks;
import java.nio.ByteBuffer;

/**
 * The stored form of a log entry's command. Every client write is a {@link WriteBlocks}, so that one has a fixed layout.
 * The others are rare, and are CBOR.
 */
public final class CommandCodec {
    /** CBOR's "break" code, with which no CBOR value starts. */
    private static final byte WRITE_BLOCKS_PREFIX = (byte) 0xff;

    private static final int WRITE_BLOCKS_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;

    private CommandCodec() {}

    public static byte[] encodeCommand(GroupCommand command) {
        if (command instanceof WriteBlocks(int diskNumber, long sequence, long timeMillis)) {
            return ByteBuffer.allocate(WRITE_BLOCKS_BYTES)
                    .put(WRITE_BLOCKS_PREFIX)
                    .putInt(diskNumber)
                    .putLong(sequence)
                    .putLong(timeMillis)
                    .array();
        }
        return GroupState.CODEC.encode(command);
    }

    public static GroupCommand decodeCommand(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return input.get() == WRITE_BLOCKS_PREFIX
                ? new WriteBlocks(input.getInt(), input.getLong(), input.getLong())
                : GroupState.CODEC.decode(bytes, GroupCommand.class);
    }
}
