package dev.custody.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.custody.storage.UnreadableSectorException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** The system calls that {@code FileChannel} lacks, with the constants of x86-64. */
final class LinuxFileCalls {
    /** The longest {@link #readIfCached} and {@link #readBytes}. */
    static final int MAX_READ_BYTES = 256 << 10;

    private static final int O_RDONLY = 0;
    private static final int O_RDWR = 2;
    private static final int O_DIRECT = 0x4000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int FALLOC_FL_PUNCH_HOLE = 2;
    private static final int SEEK_DATA = 3;
    private static final int RWF_NOWAIT = 8;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int ENOENT = 2;
    private static final int EINTR = 4;
    private static final int ENXIO = 6;
    private static final int EINVAL = 22;
    private static final int ENOSPC = 28;
    private static final int EOPNOTSUPP = 95;
    private static final int STATVFS_BYTES = 112;
    private static final int F_FILES_OFFSET = 40;
    private static final int F_FAVAIL_OFFSET = 56;

    private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
    static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    private static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
    private static final MethodHandle FALLOCATE = link("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle FTRUNCATE = link("ftruncate", JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle LSEEK = link("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
    private static final MethodHandle PREAD = link("pread", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle PWRITEV = link("pwritev", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG);
    private static final MethodHandle FDATASYNC = link("fdatasync", JAVA_INT, JAVA_INT);
    private static final MethodHandle STATVFS = link("statvfs", JAVA_INT, ADDRESS, ADDRESS);
    private static final MethodHandle FADVISE =
            link("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle PREADV2 =
            link("preadv2", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT);

    /** One thread's native memory: the captured error number, a {@code struct iovec} and the buffer that it names. */
    private record CallMemory(MemorySegment state, MemorySegment vector, MemorySegment buffer) {
        static CallMemory allocate() {
            Arena arena = Arena.ofAuto();
            MemorySegment buffer = arena.allocate(MAX_READ_BYTES);
            MemorySegment vector = arena.allocateFrom(JAVA_LONG, buffer.address(), 0);
            return new CallMemory(arena.allocate(CALL_STATE), vector, buffer);
        }
    }

    private static final ThreadLocal<CallMemory> CALL_MEMORY = ThreadLocal.withInitial(CallMemory::allocate);

    private LinuxFileCalls() {}

    static int openFile(Path path) throws IOException {
        return (int) checkResult("open", callOpen(path, O_RDWR));
    }

    static int openFileForReading(Path path) throws IOException {
        return (int) checkResult("open", callOpen(path, O_RDONLY));
    }

    /**
     * Writes {@code sources} with {@code O_DIRECT}, without advancing them, and syncs the file. Returns false if the file
     * system does not support that at this alignment or for so many sources, or if it is full.
     */
    static boolean tryWriteDurably(Path path, long position, List<ByteBuffer> sources) throws IOException {
        long openResult = callOpen(path, O_RDWR | O_DIRECT);
        if (openResult == -EINVAL) {
            return false;
        }
        int descriptor = (int) checkResult("open", openResult);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment vectors = arena.allocate(JAVA_LONG, 2L * sources.size());
            long byteCount = 0;
            for (int index = 0; index < sources.size(); index++) {
                MemorySegment bytes = MemorySegment.ofBuffer(sources.get(index));
                if (!bytes.isNative()) {
                    bytes = arena.allocate(bytes.byteSize(), Volume.UNCACHED_ALIGNMENT_BYTES)
                            .copyFrom(bytes);
                }
                vectors.setAtIndex(JAVA_LONG, 2L * index, bytes.address());
                vectors.setAtIndex(JAVA_LONG, 2L * index + 1, bytes.byteSize());
                byteCount += bytes.byteSize();
            }
            long result = invokeCall(
                    state -> (long) PWRITEV.invokeExact(state, descriptor, vectors, sources.size(), position));
            if (result == -EINVAL || result == -ENOSPC || checkResult("pwritev", result) < byteCount) {
                return false;
            }
            checkResult("fdatasync", invokeCall(state -> (int) FDATASYNC.invokeExact(state, descriptor)));
            return true;
        } finally {
            // The vectors hold only addresses, which do not keep the buffers allocated.
            Reference.reachabilityFence(sources);
            closeFile(descriptor);
        }
    }

    /**
     * Fills {@code target} with {@code O_DIRECT}, and with zeroes beyond the end of the file. Returns false, without advancing
     * it, if the file system does not support that at this alignment.
     *
     * @throws UnreadableSectorException if a sector is unreadable
     */
    static boolean tryReadUncached(Path path, long position, ByteBuffer target) throws IOException {
        long openResult = callOpen(path, O_RDWR | O_DIRECT);
        if (openResult == -EINVAL) {
            return false;
        }
        int descriptor = (int) checkResult("open", openResult);
        try (Arena arena = Arena.ofConfined()) {
            int skippedBytes = (int) (position % Volume.UNCACHED_ALIGNMENT_BYTES);
            MemorySegment pages = arena.allocate(
                    Math.ceilDiv(skippedBytes + target.remaining(), Volume.UNCACHED_ALIGNMENT_BYTES)
                            * (long) Volume.UNCACHED_ALIGNMENT_BYTES,
                    Volume.UNCACHED_ALIGNMENT_BYTES);
            for (long offset = 0; offset < pages.byteSize(); ) {
                MemorySegment remaining = pages.asSlice(offset);
                long pagePosition = position - skippedBytes + offset;
                long result = invokeCall(state ->
                        (long) PREAD.invokeExact(state, descriptor, remaining, remaining.byteSize(), pagePosition));
                if (result == -EINVAL) {
                    return false;
                }
                if (result < 0) {
                    throw new UnreadableSectorException(
                            "cannot read path=%s at position=%d: errno=%d".formatted(path, position, -result));
                }
                boolean isEndOfFile = result == 0 || result % Volume.UNCACHED_ALIGNMENT_BYTES != 0;
                offset = isEndOfFile ? pages.byteSize() : offset + result;
            }
            target.put(pages.asSlice(skippedBytes, target.remaining()).asByteBuffer());
            return true;
        } finally {
            closeFile(descriptor);
        }
    }

    static void closeFile(int descriptor) throws IOException {
        invokeClose(state -> (int) CLOSE.invokeExact(state, descriptor));
    }

    /** Linux releases the descriptor even if {@code close} fails, so a retry could close another thread's file. */
    static void invokeClose(SystemCall close) throws IOException {
        long result = invokeOnce(close);
        if (result != -EINTR) {
            checkResult("close", result);
        }
    }

    /** Fills {@code target} from the page cache. After any failure it returns false, and a blocking read tells why. */
    static boolean readIfCached(int descriptor, long position, ByteBuffer target) {
        return callRead(descriptor, position, target, RWF_NOWAIT) == target.remaining();
    }

    /** Returns how many bytes it read, or -1 at the end of the file. It does not advance {@code target}. */
    static int readBytes(int descriptor, long position, ByteBuffer target) throws IOException {
        int byteCount = (int) checkResult("preadv2", callRead(descriptor, position, target, 0));
        return byteCount == 0 ? -1 : byteCount;
    }

    private static long callRead(int descriptor, long position, ByteBuffer target, int flags) {
        CallMemory memory = CALL_MEMORY.get();
        memory.vector().setAtIndex(JAVA_LONG, 1, Math.min(target.remaining(), MAX_READ_BYTES));
        long byteCount =
                invokeCall(state -> (long) PREADV2.invokeExact(state, descriptor, memory.vector(), 1, position, flags));
        if (byteCount > 0) {
            MemorySegment.copy(memory.buffer(), 0, MemorySegment.ofBuffer(target), 0, byteCount);
        }
        return byteCount;
    }

    /** Starts reading a range into the page cache. It is advice, so a failure is ignored. */
    static void prefetch(int descriptor, long position, long length) {
        invokeCall(state -> (int) FADVISE.invokeExact(state, descriptor, position, length, POSIX_FADV_WILLNEED));
    }

    /** Makes reads through this descriptor fetch only what they ask for. It is advice, so a failure is ignored. */
    static void disableReadahead(int descriptor) {
        invokeCall(state -> (int) FADVISE.invokeExact(state, descriptor, 0L, 0L, POSIX_FADV_RANDOM));
    }

    /** Drops a file's clean pages from the page cache. It is advice, so a failure is ignored. */
    static void evictPages(int descriptor) {
        invokeCall(state -> (int) FADVISE.invokeExact(state, descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
    }

    /** Returns false if the file system does not support it. */
    static boolean punchHole(int descriptor, long position, long length) throws IOException {
        return callFallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, position, length);
    }

    /** Returns false if the file system does not support it. */
    static boolean allocateSpace(int descriptor, long length) throws IOException {
        return callFallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, length);
    }

    /** Unlike {@code FileChannel.truncate}, it can extend the file. */
    static long setFileSize(int descriptor, long sizeBytes) throws IOException {
        return checkResult("ftruncate", invokeCall(state -> (int) FTRUNCATE.invokeExact(state, descriptor, sizeBytes)));
    }

    static long findData(int descriptor, long position) throws IOException {
        long result = invokeCall(state -> (long) LSEEK.invokeExact(state, descriptor, position, SEEK_DATA));
        return result == -ENXIO ? Volume.NO_DATA : checkResult("lseek", result);
    }

    /** Returns {@code Long.MAX_VALUE} for a file system that reports no limit, as Btrfs does. */
    static long countFreeInodes(Path path) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pathName = arena.allocateFrom(path.toString());
            MemorySegment status = arena.allocate(STATVFS_BYTES, Long.BYTES);
            checkResult("statvfs", invokeCall(state -> (int) STATVFS.invokeExact(state, pathName, status)));
            long freeCount = status.get(JAVA_LONG, F_FAVAIL_OFFSET);
            // The counts are unsigned.
            return status.get(JAVA_LONG, F_FILES_OFFSET) <= 0 || freeCount < 0 ? Long.MAX_VALUE : freeCount;
        }
    }

    private static long callOpen(Path path, int flags) throws NoSuchFileException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment pathName = arena.allocateFrom(path.toString());
            long result = invokeCall(state -> (int) OPEN.invokeExact(state, pathName, O_CLOEXEC | flags));
            if (result == -ENOENT) {
                throw new NoSuchFileException(path.toString());
            }
            return result;
        }
    }

    private static boolean callFallocate(int descriptor, int mode, long position, long length) throws IOException {
        long result = invokeCall(state -> (int) FALLOCATE.invokeExact(state, descriptor, mode, position, length));
        return result != -EOPNOTSUPP && checkResult("fallocate", result) == 0;
    }

    /** Like {@link #invokeOnce}, but repeats a call that a signal interrupted. */
    private static long invokeCall(SystemCall call) {
        long result;
        do {
            result = invokeOnce(call);
        } while (result == -EINTR);
        return result;
    }

    /** Returns the call's result, or the negated error number if it failed. */
    private static long invokeOnce(SystemCall call) {
        MemorySegment state = CALL_MEMORY.get().state();
        try {
            long result = call.invoke(state);
            return result < 0 ? -state.get(JAVA_INT, ERRNO_OFFSET) : result;
        } catch (Throwable throwable) {
            throw new IllegalStateException("cannot invoke a native function", throwable);
        }
    }

    private static long checkResult(String functionName, long result) throws IOException {
        if (result < 0) {
            throw new IOException("%s failed with errno=%d".formatted(functionName, -result));
        }
        return result;
    }

    private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(result, parameters),
                Linker.Option.captureCallState("errno"));
    }

    interface SystemCall {
        long invoke(MemorySegment state) throws Throwable;
    }
}
