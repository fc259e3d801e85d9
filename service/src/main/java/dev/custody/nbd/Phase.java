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

    /** Returns whether the connection has work to finish, given that the client will send nothing after {@code input}. */
    boolean outlivesInput(ByteBuf input);

    void handleClose();
}
