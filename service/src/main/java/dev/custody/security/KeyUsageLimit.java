package dev.custody.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Closes a connection whose key has encrypted its limit. Netty's BoringSSL binding cannot update a key, but a node dials again. */
final class KeyUsageLimit extends ChannelOutboundHandlerAdapter {
    /** Below the 2^24.5 full records of RFC 8446, section 5.5. */
    static final long MAX_NODE_BYTES = 350L << 30;

    private long remainingBytes;

    KeyUsageLimit(long maxBytes) {
        remainingBytes = maxBytes;
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        remainingBytes -= ((ByteBuf) bytes).readableBytes();
        context.write(bytes, promise);
        if (remainingBytes <= 0) {
            remainingBytes = Long.MAX_VALUE;
            context.executor().execute(context.channel()::close);
        }
    }
}
