package dev.custody.nbd;

import io.netty.buffer.ByteBuf;

/** The parser of one phase of an NBD connection. */
interface Phase {
    /** What the parser needs next. */
    enum Step {
        CONTINUE,
        NEED_INPUT,
        /** Stop reading from the socket until {@link ClientConnection#processInput} is called. */
        PAUSE
    }

    /** Consumes at most one element of the protocol from {@code input}. */
    Step parseNext(ByteBuf input);

    /** Returns whether no request can follow {@code input}, so that the connection finishes its work without more bytes. */
    boolean hasFinalRequest(ByteBuf input);

    void handleClose();
}
