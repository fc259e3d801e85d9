package dev.custody.nbd;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Measures a socket's receive queue in the kernel, which Netty does not expose. */
final class ReceiveQueue {
    private static final long FIONREAD = 0x541B;

    @SuppressWarnings("restricted")
    private static final MethodHandle IOCTL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                    Linker.Option.firstVariadicArg(2));

    private ReceiveQueue() {}

    /** Call it on the event loop of {@code channel}, which must be open. */
    static int countUnreadBytes(Channel channel) {
        int descriptor = ((UnixChannel) channel).fd().intValue();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment byteCount = arena.allocate(JAVA_INT);
            if (callIoctl(descriptor, byteCount) != 0) {
                throw new IllegalStateException("ioctl(FIONREAD) failed for descriptor=" + descriptor);
            }
            return byteCount.get(JAVA_INT, 0);
        }
    }

    private static int callIoctl(int descriptor, MemorySegment byteCount) {
        try {
            return (int) IOCTL.invokeExact(descriptor, FIONREAD, byteCount);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call ioctl for descriptor=" + descriptor, failure);
        }
    }
}
