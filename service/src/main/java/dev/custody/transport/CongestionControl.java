package dev.custody.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps BBR off the connections inside a region. Hosts select it for the link, but it paces every burst with a timer,
 * which on a short path only adds delay and CPU time: journal/write-path.md. Any other default of the host is kept.
 */
final class CongestionControl {
    /** The one algorithm that every kernel has and, by default, lets an unprivileged process select. */
    private static final String UNPACED_ALGORITHM = "reno";

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int MAX_NAME_BYTES = 16;

    static final RawUnixChannelOption OPTION =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, MAX_NAME_BYTES);

    private static final boolean IS_REPLACEMENT_NEEDED =
            Epoll.isAvailable() && needsReplacement(Path.of("/proc/sys/net/ipv4"));

    private CongestionControl() {}

    static void configureForRegion(Bootstrap bootstrap) {
        if (IS_REPLACEMENT_NEEDED) {
            selectUnpacedAlgorithm(bootstrap);
        }
    }

    /** {@code bootstrap} must serve one connection only, which consumes the option's buffer. */
    static void selectUnpacedAlgorithm(Bootstrap bootstrap) {
        bootstrap.option(OPTION, ByteBuffer.allocate(MAX_NAME_BYTES).put(0, UNPACED_ALGORITHM.getBytes(US_ASCII)));
    }

    /** Returns false if the settings are hidden, as in some containers. */
    static boolean needsReplacement(Path settingsDirectory) {
        try {
            return readNames(settingsDirectory.resolve("tcp_congestion_control"))
                            .getFirst()
                            .startsWith("bbr")
                    && readNames(settingsDirectory.resolve("tcp_allowed_congestion_control"))
                            .contains(UNPACED_ALGORITHM);
        } catch (IOException _) {
            return false;
        }
    }

    private static List<String> readNames(Path file) throws IOException {
        return List.of(String.join(" ", Files.readAllLines(file)).split(" ", -1));
    }
}
