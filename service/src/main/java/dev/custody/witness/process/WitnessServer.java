package dev.custody.witness.process;

import dev.custody.config.Directories;
import dev.custody.config.InvalidFileException;
import dev.custody.config.TextFiles;
import dev.custody.runtime.ConnectionLimit;
import dev.custody.security.FileReloader;
import dev.custody.security.WitnessTls;
import dev.custody.witness.Witness;
import dev.custody.witness.WitnessRecord;
import dev.custody.witness.WitnessReply;
import dev.custody.witness.WitnessRequest;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The witness's listener and disk. Each node has one connection, which a virtual thread serves. */
public final class WitnessServer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessServer.class);
    private static final String RECORD_FILE_NAME = "record.cbor";
    private static final int MAX_RECORD_BYTES = 4096;

    /** Above the nodes of two regions of the largest size. */
    private static final int MAX_CONNECTION_COUNT = 4096;

    private static final int IDLE_TIMEOUT_MILLIS = 10_000;

    private final Path recordFile;
    private final @Nullable WitnessTls tls;
    private final Witness witness;
    private final ServerSocket listener = new ServerSocket();
    private final ConnectionLimit<Socket> connections =
            new ConnectionLimit<>("the witness's port", MAX_CONNECTION_COUNT, WitnessServer::closeSocket);

    /** Reads the credentials and the record, and binds the port. */
    public WitnessServer(WitnessConfiguration configuration, FileReloader reloader) throws IOException {
        Path tlsDirectory = configuration.tlsDirectory();
        tls = tlsDirectory == null ? null : new WitnessTls(tlsDirectory, configuration.regions(), reloader);
        recordFile = Directories.createDurably(configuration.dataDirectory()).resolve(RECORD_FILE_NAME);
        long bootId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        witness = new Witness(configuration.regions(), bootId, readRecord(), this::saveRecord);
        try {
            listener.setReuseAddress(true);
            listener.bind(configuration.getBindAddress(), MAX_CONNECTION_COUNT);
        } catch (IOException failure) {
            listener.close();
            throw new IOException(
                    "cannot listen on %s:%d: %s"
                            .formatted(configuration.bindHost(), configuration.port(), failure.getMessage()),
                    failure);
        }
        LOG.info(
                "the witness of regions={} listens on {}, and grants leases once it has heard both",
                configuration.regions(),
                listener.getLocalSocketAddress());
    }

    /** Runs the witness until the process ends. A defect halts it. */
    public static void run(Path configurationFile) throws IOException {
        var reloader = new FileReloader();
        try (var server = new WitnessServer(WitnessConfiguration.load(configurationFile), reloader)) {
            Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
                LOG.error("halting the witness", failure);
                Runtime.getRuntime().halt(1);
            });
            Thread.startVirtualThread(() -> reloadRepeatedly(reloader));
            server.acceptConnections();
        }
    }

    /** Blocks until {@link #close}, and then throws. */
    public void acceptConnections() throws IOException {
        while (true) {
            Socket socket = listener.accept();
            if (connections.tryAddConnection(socket)) {
                Thread.startVirtualThread(() -> serveConnection(socket));
            }
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException failure) {
            LOG.debug("cannot close {}", socket, failure);
        }
    }

    private void serveConnection(Socket plain) {
        try (plain) {
            plain.setSoTimeout(IDLE_TIMEOUT_MILLIS);
            plain.setTcpNoDelay(true);
            Socket socket = tls == null ? plain : tls.secureAcceptedSocket(plain);
            while (true) {
                WitnessRequest request = WitnessFrames.readFrame(socket, WitnessRequest.class);
                if (socket instanceof SSLSocket secured) {
                    WitnessTls.checkNodeOf(secured, request.region());
                }
                connections.markEstablished(plain);
                WitnessFrames.writeFrame(socket, handleRequest(request));
            }
        } catch (EOFException _) {
            LOG.debug("{} has closed its connection", plain.getRemoteSocketAddress());
        } catch (IOException failure) {
            LOG.info("closing the connection from {}: {}", plain.getRemoteSocketAddress(), failure.toString());
        } finally {
            connections.removeConnection(plain);
        }
    }

    private synchronized WitnessReply handleRequest(WitnessRequest request) throws IOException {
        if (listener.isClosed()) {
            throw new IOException("the witness has stopped");
        }
        return witness.handleRequest(request, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    /** The regions have copies, so a damaged record is no reason to stay down. */
    private WitnessRecord readRecord() {
        if (Files.exists(recordFile)) {
            try {
                return WitnessFrames.CBOR.decode(
                        TextFiles.readBytes(recordFile, MAX_RECORD_BYTES), WitnessRecord.class);
            } catch (UncheckedIOException | InvalidFileException failure) {
                LOG.warn("ignoring the damaged or unreadable record in {}", recordFile, failure);
            }
        }
        return WitnessRecord.createEmpty(0);
    }

    /** A failed write leaves an old disk, which every start allows for. After a halt, nothing is granted until both regions answer. */
    private void saveRecord(WitnessRecord record) {
        try {
            TextFiles.replaceFile(recordFile, WitnessFrames.CBOR.encode(record));
            LOG.info("stored {}", record);
        } catch (UncheckedIOException failure) {
            LOG.error("continuing with {}, which only the regions store", record, failure);
        }
    }

    private static void reloadRepeatedly(FileReloader reloader) {
        try {
            while (true) {
                Thread.sleep(FileReloader.INTERVAL);
                reloader.reloadFiles();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
