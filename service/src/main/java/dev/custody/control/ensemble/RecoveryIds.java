package dev.custody.control.ensemble;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.zookeeper.server.DataTree;

/**
 * A random ID for each generation of a database, in one znode each. A recovery from members that missed an earlier one starts the
 * same generation again, so only these tell the two histories apart.
 */
public final class RecoveryIds {
    /** Has a child for each request that has ordered a recovery. Members report them, because a repeat arrives without a quorum. */
    public static final String REQUESTS_PATH = "/recovery-requests";

    private RecoveryIds() {}

    public static String digestRequestId(String requestId) {
        return UUID.nameUUIDFromBytes(requestId.getBytes(UTF_8)).toString();
    }

    public static String formatPath(long generation) {
        return "/recovery-" + generation;
    }

    public static byte[] generateId() {
        return UUID.randomUUID().toString().getBytes(UTF_8);
    }

    /** Returns the IDs from generation 1 on. */
    static List<String> readIds(DataTree tree) {
        return LongStream.iterate(1, generation -> generation + 1)
                .mapToObj(generation -> tree.getNode(formatPath(generation)))
                .takeWhile(Objects::nonNull)
                .map(node -> new String(node.getData(), UTF_8))
                .toList();
    }
}
