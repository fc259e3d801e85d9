package dev.custody.runtime;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.AttributeKey;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Can hide EPOLLRDHUP from a channel. At that event Netty reads the whole socket buffer, even while auto-read is off.
 * Without it, the channel finds the end of its input only once it has read that far.
 */
public final class HalfCloseFilter implements EpollIoHandle {
    /** Decides, at the peer's half-close, whether Netty may read the whole socket buffer. Set it before a registration. */
    public static final AttributeKey<BooleanSupplier> MAY_DRAIN_SOCKET = AttributeKey.valueOf("mayDrainSocket");

    private final EpollIoHandle delegate;
    private final BooleanSupplier mayDrainSocket;
    private EpollIoOps requestedOperations = EpollIoOps.NONE;
    private boolean isHidingHalfClose;

    private HalfCloseFilter(EpollIoHandle delegate, BooleanSupplier mayDrainSocket) {
        this.delegate = delegate;
        this.mayDrainSocket = mayDrainSocket;
    }

    /** Returns null unless {@code handle} belongs to a channel with {@link #MAY_DRAIN_SOCKET}. */
    static @Nullable HalfCloseFilter wrapHandle(IoHandle handle) {
        if (!(handle instanceof Channel.Unsafe unsafe)) {
            return null;
        }
        BooleanSupplier mayDrainSocket =
                unsafe.voidPromise().channel().attr(MAY_DRAIN_SOCKET).get();
        return mayDrainSocket == null ? null : new HalfCloseFilter((EpollIoHandle) handle, mayDrainSocket);
    }

    /** Returns the events to wait for when the channel requests {@code operations}. */
    EpollIoOps filterOperations(EpollIoOps operations) {
        requestedOperations = operations;
        return isHidingHalfClose ? operations.without(EpollIoOps.EPOLLRDHUP) : operations;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        EpollIoOps readyOperations = ((EpollIoEvent) event).ops();
        if (!readyOperations.contains(EpollIoOps.EPOLLRDHUP) || mayDrainSocket.getAsBoolean()) {
            delegate.handle(registration, event);
            return;
        }
        // The socket is level-triggered, so epoll reports the other ready operations again.
        isHidingHalfClose = true;
        // Netty passes its own registration here, not the one that PersistentEpollHandler returned.
        PersistentEpollHandler.submitOperations(registration, filterOperations(requestedOperations));
    }

    @Override
    public FileDescriptor fd() {
        return delegate.fd();
    }

    @Override
    public void registered() {
        delegate.registered();
    }

    @Override
    public void unregistered() {
        delegate.unregistered();
    }

    @Override
    public void close() throws Exception {
        delegate.close();
    }
}
