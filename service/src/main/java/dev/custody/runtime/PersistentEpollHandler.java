package dev.custody.runtime;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import org.jspecify.annotations.Nullable;

/**
 * Netty's epoll handler, except that a socket stays in the epoll set while it waits for no event.
 *
 * <p>Netty 4.2.21 removes such a socket but later modifies its entry, which fails with ENOENT. A half-closed socket
 * could then never wait to become writable, and an NBD client would lose the replies outstanding at its DISC.
 * {@code TransmissionTest.finishesOutstandingRequestsAfterDisconnect} shows whether this class is still needed.
 */
record PersistentEpollHandler(IoHandler delegate) implements IoHandler {
    static IoHandlerFactory createFactory() {
        IoHandlerFactory epoll = EpollIoHandler.newFactory();
        return executor -> new PersistentEpollHandler(epoll.newHandler(executor));
    }

    /** EPOLLET alone selects no event, and reports a hang-up only once. */
    static long submitOperations(IoRegistration registration, IoOps operations) {
        return registration.submit(EpollIoOps.NONE.equals(operations) ? EpollIoOps.EPOLLET : operations);
    }

    private record Registration(
            IoRegistration delegate, @Nullable HalfCloseFilter filter) implements IoRegistration {
        @Override
        public long submit(IoOps operations) {
            return submitOperations(
                    delegate, filter == null ? operations : filter.filterOperations((EpollIoOps) operations));
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return delegate.attachment();
        }

        @Override
        public boolean isValid() {
            return delegate.isValid();
        }

        @Override
        public boolean cancel() {
            return delegate.cancel();
        }
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        HalfCloseFilter filter = HalfCloseFilter.wrapHandle(handle);
        return new Registration(delegate.register(filter == null ? handle : filter), filter);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return delegate.run(context);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
