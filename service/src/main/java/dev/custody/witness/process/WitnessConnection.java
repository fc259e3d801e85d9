package dev.custody.witness.process;

import dev.custody.model.Addresses;
import dev.custody.security.NodeTls;
import dev.custody.witness.WitnessChannel;
import dev.custody.witness.WitnessReply;
import dev.custody.witness.WitnessRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node's TCP connection to the witness. It is opened again after any failure. */
public final class WitnessConnection implements WitnessChannel {
    private static final int TIMEOUT_MILLIS = 2_500;

    private final Executor executor;
    private final @Nullable NodeTls tls;
    private @Nullable Socket socket;
    private String connectedAddress = "";

    /** {@code executor} has one thread, which may block. */
    public WitnessConnection(Executor executor, @Nullable NodeTls tls) {
        this.executor = executor;
        this.tls = tls;
    }

    @Override
    public CompletableFuture<WitnessReply> sendRequest(String address, WitnessRequest request) {
        var result = new CompletableFuture<WitnessReply>();
        executor.execute(() -> {
            try {
                Socket connection = socket != null && address.equals(connectedAddress) ? socket : openSocket(address);
                WitnessFrames.writeFrame(connection, request);
                result.complete(WitnessFrames.readFrame(connection, WitnessReply.class));
            } catch (IOException failure) {
                closeSocket();
                result.completeExceptionally(new IOException(failure.toString(), failure));
            }
        });
        return result;
    }

    private Socket openSocket(String address) throws IOException {
        closeSocket();
        InetSocketAddress parsed = Addresses.parseAddress(address);
        Socket plain = new Socket(Proxy.NO_PROXY);
        socket = plain;
        connectedAddress = address;
        plain.connect(new InetSocketAddress(parsed.getHostString(), parsed.getPort()), TIMEOUT_MILLIS);
        plain.setSoTimeout(TIMEOUT_MILLIS);
        plain.setTcpNoDelay(true);
        Socket secured = tls == null ? plain : tls.secureWitnessSocket(plain);
        socket = secured;
        return secured;
    }

    private void closeSocket() {
        Socket closing = socket;
        socket = null;
        if (closing != null) {
            WitnessServer.closeSocket(closing);
        }
    }
}
