package dev.custody.control.ensemble;

import dev.custody.runtime.ConnectionLimit;
import dev.custody.runtime.DescriptorBudget;
import dev.custody.transport.wire.ProtobufCodec;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listener that writes the member's report to each connection and closes it. It reads no request. */
final class RecoveryPort implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryPort.class);
    private static final ProtobufCodec<MemberReport> CODEC = new ProtobufCodec<>(MemberReport.class, List.of());
    private static final int TIMEOUT_MILLIS = 1000;
    private static final int MAX_REPORT_BYTES = 64 << 10;

    private final ServerSocket listener = new ServerSocket();
    private final ConnectionLimit<Thread> limit =
            new ConnectionLimit<>("recovery_port", DescriptorBudget.MAX_HANDSHAKE_COUNT, RecoveryPort::stopSender);

    private volatile @Nullable Thread acceptor;

    RecoveryPort(InetSocketAddress address) throws IOException {
        listener.setReuseAddress(true);
        try {
            listener.bind(address);
        } catch (IOException exception) {
            listener.close();
            throw new IOException("cannot listen on %s: %s".formatted(address, exception.getMessage()), exception);
        }
    }

    /** Asks all members at once, and returns the reports of those that answered with the same ensemble. */
    static List<MemberReport> fetchReports(Ensemble ensemble) {
        List<CompletableFuture<MemberReport>> requests = ensemble.members().stream()
                .map(member ->
                        CompletableFuture.supplyAsync(() -> fetchReport(ensemble, member), Thread::startVirtualThread))
                .toList();
        return requests.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Asks {@code members} at once, and returns the first that reports serving, without waiting for the others. */
    static @Nullable ZooKeeperMember findServingMember(Ensemble ensemble, List<ZooKeeperMember> members) {
        var servingMember = new CompletableFuture<@Nullable ZooKeeperMember>();
        CompletableFuture<?>[] requests = members.stream()
                .map(member -> CompletableFuture.runAsync(
                        () -> {
                            MemberReport report = fetchReport(ensemble, member);
                            if (report != null && report.phase() == MemberReport.Phase.SERVING) {
                                servingMember.complete(member);
                            }
                        },
                        Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(servingMember, CompletableFuture.allOf(requests))
                .join();
        return servingMember.getNow(null);
    }

    void start(Supplier<MemberReport> reportSource) {
        acceptor = Thread.ofPlatform().name("zookeeper-recovery-port").daemon().start(() -> {
            while (!listener.isClosed()) {
                try {
                    Socket socket = listener.accept();
                    // A client that stalls its TLS handshake must not delay the others.
                    Thread sender = Thread.ofVirtual()
                            .name(socket.toString())
                            .unstarted(() -> sendReport(socket, reportSource));
                    limit.tryAddConnection(sender);
                    sender.start();
                } catch (IOException exception) {
                    LOG.debug("cannot accept a connection", exception);
                }
            }
        });
    }

    /** The port stays bound until the thread that is blocked on it has run. */
    @Override
    public void close() throws IOException {
        listener.close();
        Thread thread = acceptor;
        if (thread != null) {
            stopSender(thread);
        }
    }

    private void sendReport(Socket accepted, Supplier<MemberReport> reportSource) {
        try (accepted) {
            accepted.setSoTimeout(TIMEOUT_MILLIS);
            try (Socket socket = EnsembleTls.secureSocket(accepted, true)) {
                byte[] report = CODEC.encodeValue(reportSource.get());
                // Without the length, a report that was cut between two fields would be valid.
                socket.getOutputStream()
                        .write(ByteBuffer.allocate(Integer.BYTES + report.length)
                                .putInt(report.length)
                                .put(report)
                                .array());
            }
        } catch (IOException exception) {
            LOG.debug("cannot send a report", exception);
        } finally {
            limit.removeConnection(Thread.currentThread());
        }
    }

    /** A socket keeps its descriptor until the thread that is blocked on it has run, so this waits for that thread. */
    static void stopSender(Thread sender) {
        sender.interrupt();
        try {
            sender.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    static @Nullable MemberReport fetchReport(Ensemble ensemble, ZooKeeperMember member) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(member.host(), member.recoveryPort()), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            var input =
                    new DataInputStream(EnsembleTls.secureSocket(socket, false).getInputStream());
            byte[] bytes = new byte[Math.clamp(input.readInt(), 0, MAX_REPORT_BYTES)];
            input.readFully(bytes);
            MemberReport report = CODEC.decodeValue(bytes);
            return ensemble.equals(report.ensemble()) && member.name().equals(report.name()) ? report : null;
        } catch (IOException exception) {
            LOG.debug("member {} sent no report", member.name(), exception);
            return null;
        }
    }
}
