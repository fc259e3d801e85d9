package dev.custody.nbd;

import io.netty.buffer.ByteBuf;

/** An encoded reply: {@code header}, which is on the heap and needs no release, and then the {@code data} of a read. */
record Reply(ByteBuf header, byte[] data) {
    private static final byte[] NO_DATA = new byte[0];

    Reply(ByteBuf header) {
        this(header, NO_DATA);
    }
}
