package dev.custody.control;

import static dev.custody.control.StoreClient.callStore;

import dev.custody.model.AuditEvent;
import dev.custody.model.Stored;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;

/**
 * The stored form of the audit trail: sequential znodes {@code /audit/SIZE-SEQUENCE}, each a compressed list of events.
 * With the size in the name, one listing gives the trail's total.
 */
record AuditSegments(CuratorFramework curator) {
    private static final String ROOT_PATH = "/audit";

    /** Stands for a znode's own memory. It also limits their number, and so keeps a listing below 1 MiB. */
    private static final int OVERHEAD_BYTES = 1024;

    record Segment(String name, long sequence, long costBytes) {
        static Segment parseName(String name) {
            int separator = name.indexOf('-');
            return new Segment(
                    name,
                    Long.parseLong(name.substring(separator + 1)),
                    Long.parseLong(name.substring(0, separator)) + OVERHEAD_BYTES);
        }

        String getPath() {
            return ROOT_PATH + "/" + name;
        }
    }

    private record Content(@Stored("events") List<AuditEvent> events) {}

    Segment appendSegment(List<AuditEvent> events) {
        return callStore(() -> {
            byte[] data = encodeEvents(events);
            return Segment.parseName(ZKPaths.getNodeFromPath(curator.create()
                    .creatingParentsIfNeeded()
                    .withMode(CreateMode.PERSISTENT_SEQUENTIAL)
                    .forPath(ROOT_PATH + "/" + data.length + "-", data)));
        });
    }

    /** Does nothing if the segment has been deleted. */
    void replaceSegment(Segment segment, List<AuditEvent> events) {
        StoreClient.tryWrite(() -> curator.setData().forPath(segment.getPath(), encodeEvents(events)));
    }

    /** Includes what other nodes have appended. */
    List<Segment> listNewestFirst() {
        return callStore(() -> {
            QuorumBarrier.awaitCommittedWrites(curator);
            try {
                return curator.getChildren().forPath(ROOT_PATH).stream()
                        .map(Segment::parseName)
                        .sorted(Comparator.comparingLong(Segment::sequence).reversed())
                        .toList();
            } catch (KeeperException.NoNodeException _) {
                return List.of();
            }
        });
    }

    /** Returns no events if the segment has been deleted. */
    List<AuditEvent> readSegment(Segment segment) {
        return callStore(() -> {
            try (InputStream input = new GZIPInputStream(
                    new ByteArrayInputStream(curator.getData().forPath(segment.getPath())))) {
                return Znodes.CBOR.decode(input.readAllBytes(), Content.class).events();
            } catch (KeeperException.NoNodeException _) {
                return List.of();
            }
        });
    }

    void deleteSegment(Segment segment) {
        callStore(() -> curator.delete().quietly().forPath(segment.getPath()));
    }

    private static byte[] encodeEvents(List<AuditEvent> events) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(Znodes.CBOR.encode(new Content(events)));
        }
        return bytes.toByteArray();
    }
}
