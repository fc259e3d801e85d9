package dev.custody.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's file descriptors, so that connections cannot take those of storage. About a tenth is left for
 * the class path, ZooKeeper's files and the connections between authenticated nodes.
 */
public final class DescriptorBudget {
    /** The hard {@code RLIMIT_NOFILE}, to which the JVM raises the soft one. */
    public static final int LIMIT = (int) Math.min(
            1 << 20,
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount());

    public static final int MIN_LIMIT = 4096;

    public static final int MAX_STORAGE_DESCRIPTOR_COUNT = LIMIT / 16 * 7;

    /** Like the limits below, it is also capped because each connection takes memory. */
    public static final int MAX_NBD_CONNECTION_COUNT = Math.min(LIMIT / 16 * 5, 32_768);

    public static final int MAX_API_CONNECTION_COUNT = Math.min(LIMIT / 32, 1024);

    /** For each port that nodes dial. */
    public static final int MAX_HANDSHAKE_COUNT = Math.min(LIMIT / 64, 1024);

    public static final int MAX_ZOOKEEPER_CLIENT_COUNT = LIMIT / 32;

    /** An event loop takes three descriptors, from the remaining tenth. */
    public static final int MAX_BULK_LOOP_COUNT = LIMIT / 256;

    private DescriptorBudget() {}
}
