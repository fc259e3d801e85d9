package dev.custody.control.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Real ZooKeeper members in the test's process, on loopback. */
public final class TestEnsemble implements Closeable {
    public static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final String HOST = "127.0.0.1";

    /** Ports lie below the ephemeral range, so that no outgoing connection takes one while its member is stopped. */
    private static int nextPort = 10_000;

    private static final int PORT_RANGE_SIZE = 100;

    /** A JVM owns each range on whose first port it listens, so that no parallel test takes a stopped member's port. */
    private static final List<ServerSocket> RANGE_LOCKS = new ArrayList<>();

    private final Path directory;
    private final Ensemble ensemble;
    private final Map<String, EmbeddedMember> runningMembers = new ConcurrentHashMap<>();
    private final Map<String, UUID> regionIds = new ConcurrentHashMap<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    public TestEnsemble(Path directory, String... names) {
        this.directory = directory;
        List<ZooKeeperMember> members = new ArrayList<>();
        for (String name : names) {
            members.add(
                    new ZooKeeperMember(name, HOST, findFreePort(), findFreePort(), findFreePort(), findFreePort()));
        }
        ensemble = new Ensemble("north", members);
    }

    public Ensemble getEnsemble() {
        return ensemble;
    }

    public EmbeddedMember getMember(String name) {
        return runningMembers.get(name);
    }

    public void startMembers(String... names) throws IOException {
        for (String name : names) {
            EmbeddedMember member = new EmbeddedMember(
                    ensemble,
                    ensemble.findMember(name),
                    HOST,
                    getDirectory(name),
                    () -> regionIds.get(name),
                    failures::add);
            runningMembers.put(name, member);
            member.start();
        }
    }

    public void startInNextGeneration(String name) throws IOException {
        var memberDirectory = new MemberDirectory(getDirectory(name));
        memberDirectory.raiseAcceptedEpoch(memberDirectory.loadHistory().getNextGenerationEpoch());
        startMembers(name);
    }

    public void stopMembers(String... names) throws IOException {
        for (String name : names) {
            runningMembers.remove(name).close();
        }
    }

    public void awaitServing() {
        await().atMost(TIMEOUT).until(() -> runningMembers.values().stream().allMatch(EmbeddedMember::isServing));
    }

    void setRegionId(String name, UUID regionId) {
        regionIds.put(name, regionId);
    }

    Throwable awaitFailure() {
        await().atMost(TIMEOUT).until(() -> !failures.isEmpty());
        return failures.removeFirst();
    }

    Path getDirectory(String name) {
        return directory.resolve(name);
    }

    void wipeDirectory(String name) throws IOException {
        try (Stream<Path> files = Files.walk(getDirectory(name))) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }

    void copyDirectory(String sourceName, String targetName) throws IOException {
        Path source = getDirectory(sourceName);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, getDirectory(targetName).resolve(source.relativize(file)));
            }
        }
    }

    @Override
    public void close() throws IOException {
        stopMembers(runningMembers.keySet().toArray(String[]::new));
        assertThat(failures).isEmpty();
    }

    static synchronized int findFreePort() {
        while (true) {
            int port = nextPort++;
            assertThat(port).isLessThan(32_768);
            boolean startsRange = port % PORT_RANGE_SIZE == 0;
            try {
                var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                if (!startsRange) {
                    socket.close();
                    return port;
                }
                RANGE_LOCKS.add(socket);
            } catch (IOException portInUse) {
                nextPort = port + (startsRange ? PORT_RANGE_SIZE : 1);
            }
        }
    }
}
