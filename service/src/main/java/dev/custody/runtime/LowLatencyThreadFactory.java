package dev.custody.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Creates threads with a short time slice, which from Linux 6.12 preempt other threads when they wake up. Their share of
 * the CPU stays the same, and no privilege is needed. A write wakes about ten threads in sequence, and during a resync each
 * would otherwise wait for a bulk thread's slice to end (journal/storm-scheduling.md).
 */
final class LowLatencyThreadFactory extends DefaultThreadFactory {
    static final long SLICE_NANOS = 300_000;

    // The constants of x86-64, and the first version of struct sched_attr.
    private static final long SYS_SCHED_SETATTR = 314;
    private static final long SYS_SCHED_GETATTR = 315;
    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;
    private static final long ATTRIBUTE_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long FLAGS_OFFSET = 8;
    private static final long RUNTIME_OFFSET = 24;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    LowLatencyThreadFactory(String name, boolean daemon) {
        super(name, daemon);
    }

    @Override
    public Thread newThread(Runnable task) {
        return super.newThread(() -> {
            shortenSlice();
            task.run();
        });
    }

    /** Returns the current thread's slice, or 0 if the kernel does not report it. */
    static long readSliceNanos() {
        return readAttributes().get(JAVA_LONG, RUNTIME_OFFSET);
    }

    /** It is advice, so a refusal is ignored. The nice value stays, and so does a policy that the operator has chosen. */
    private static void shortenSlice() {
        MemorySegment attributes = readAttributes();
        if (attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER
                && attributes.get(JAVA_LONG, RUNTIME_OFFSET) > SLICE_NANOS) {
            // Bulk threads and managed servers descend from these threads, and must not inherit the slice.
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
            invokeCall(SYS_SCHED_SETATTR, attributes, 0);
        }
    }

    /** Returns zeroes if the call fails. */
    private static MemorySegment readAttributes() {
        MemorySegment attributes = Arena.ofAuto().allocate(ATTRIBUTE_BYTES, Long.BYTES);
        invokeCall(SYS_SCHED_GETATTR, attributes, ATTRIBUTE_BYTES);
        return attributes;
    }

    private static void invokeCall(long callNumber, MemorySegment attributes, long sizeOrFlags) {
        try {
            var _ = (long) SYSCALL.invokeExact(callNumber, 0L, attributes, sizeOrFlags, 0L);
        } catch (Throwable throwable) {
            throw new IllegalStateException("cannot invoke callNumber=" + callNumber, throwable);
        }
    }
}
