package dev.custody.node;

import static java.util.Objects.requireNonNullElse;

import dev.custody.mirror.ChunkCodec;
import dev.custody.runtime.DescriptorBudget;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;

/** What a node needs of its host and installation. Without it, the node would halt later, under load. */
final class HostChecks {
    private HostChecks() {}

    /** Loads the native libraries, and throws {@link IllegalArgumentException} for the first requirement that is not met. */
    static void checkHost() {
        loadLibrary("zstd", ChunkCodec::loadCompressor);
        loadLibrary("epoll", Epoll::ensureAvailability);
        loadLibrary("BoringSSL", OpenSsl::ensureAvailability);
        if (DescriptorBudget.LIMIT < DescriptorBudget.MIN_LIMIT) {
            throw new IllegalArgumentException(
                    "the limit of open files is %d, and a node needs %d; raise `ulimit -Hn` or LimitNOFILE"
                            .formatted(DescriptorBudget.LIMIT, DescriptorBudget.MIN_LIMIT));
        }
    }

    private static void loadLibrary(String libraryName, Runnable loader) {
        try {
            loader.run();
        } catch (LinkageError error) {
            throw new IllegalArgumentException(
                    "cannot load the native %s library from %s, which needs Linux on x86-64 and a file system without noexec: %s"
                            .formatted(
                                    libraryName,
                                    System.getProperty("java.library.path"),
                                    requireNonNullElse(error.getCause(), error)),
                    error);
        }
    }
}
