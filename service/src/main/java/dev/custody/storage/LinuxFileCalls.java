package dev.custody.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The system calls that {@code FileChannel} lacks. It hides its descriptor, so each call opens the file again. */
final class LinuxFileCalls {
    private static final int O_RDONLY = 0;
    private static final int O_WRONLY = 1;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int FALLOC_FL_PUNCH_HOLE = 2;
    private static final int SEEK_DATA = 3;
    private static final int ENOENT = 2;
    private static final int EINTR = 4;
    private static final int ENXIO = 6;
    private static final int EOPNOTSUPP = 95;

    private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    private static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
    private static final MethodHandle FALLOCATE = link("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle LSEEK = link("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
    private static final MethodHandle SYNCFS = link("syncfs", JAVA_INT, JAVA_INT);

    private LinuxFileCalls() {}

    /** Returns false if the file system does not support it. */
    static boolean punchHole(Path path, long position, long length) throws IOException {
        return callFallocate(path, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, position, length);
    }

    /** Returns false if the file system does not support it. */
    static boolean allocateSpace(Path path, long length) throws IOException {
        return callFallocate(path, FALLOC_FL_KEEP_SIZE, 0, length);
    }

    private static boolean callFallocate(Path path, int mode, long position, long length) throws IOException {
        long result = callOnFile(path, O_WRONLY, (state, descriptor) ->
                (int) FALLOCATE.invokeExact(state, descriptor, mode, position, length));
        return result != -EOPNOTSUPP && checkResult("fallocate", result) == 0;
    }

    static long findData(Path path, long position) throws IOException {
        long result = callOnFile(path, O_RDONLY, (state, descriptor) ->
                (long) LSEEK.invokeExact(state, descriptor, position, SEEK_DATA));
        return result == -ENXIO ? Volume.NO_DATA : checkResult("lseek", result);
    }

    static void syncFileSystem(Path path) throws IOException {
        long result = callOnFile(path, O_RDONLY, (state, descriptor) -> (int) SYNCFS.invokeExact(state, descriptor));
        checkResult("syncfs", result);
    }

    private static long callOnFile(Path path, int flags, DescriptorCall call) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(CALL_STATE);
            MemorySegment pathName = arena.allocateFrom(path.toString());
            long openResult = invokeCall(state, () -> (int) OPEN.invokeExact(state, pathName, flags));
            if (openResult == -ENOENT) {
                throw new NoSuchFileException(path.toString());
            }
            int descriptor = (int) checkResult("open", openResult);
            long result = invokeCall(state, () -> call.invoke(state, descriptor));
            checkResult("close", invokeCall(state, () -> (int) CLOSE.invokeExact(state, descriptor)));
            return result;
        }
    }

    /** Returns the call's result, or the negated error number if it failed. */
    private static long invokeCall(MemorySegment state, SystemCall call) {
        try {
            long result;
            do {
                result = call.invoke();
            } while (result < 0 && state.get(JAVA_INT, ERRNO_OFFSET) == EINTR);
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

    private interface SystemCall {
        long invoke() throws Throwable;
    }

    private interface DescriptorCall {
        long invoke(MemorySegment state, int descriptor) throws Throwable;
    }
}
