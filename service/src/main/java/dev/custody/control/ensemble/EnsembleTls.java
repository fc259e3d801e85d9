package dev.custody.control.ensemble;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS on the ensemble's four ports, for the server and the client. The setting is static because ZooKeeper takes
 * it only from system properties, and instantiates the nested classes by name.
 */
public final class EnsembleTls {
    private static volatile @Nullable SSLContext context;

    /** Hands the context to ZooKeeper. */
    public static final class ContextSupplier implements Supplier<SSLContext> {
        @Override
        public SSLContext get() {
            return requireNonNull(context);
        }
    }

    /** ZooKeeper's own provider would verify the client again, against a trust store file that does not exist. */
    public static final class HandshakeAuthentication extends X509AuthenticationProvider {
        public HandshakeAuthentication() {
            super(null, null);
        }

        @Override
        public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] authData) {
            return KeeperException.Code.OK;
        }
    }

    private EnsembleTls() {}

    /** Call it before any ZooKeeper server or client is created. {@code regionContext} accepts only the region's nodes. */
    public static void enableTls(SSLContext regionContext) {
        context = regionContext;
        Map.of(
                        "zookeeper.ssl.context.supplier.class",
                        ContextSupplier.class.getName(),
                        "zookeeper.ssl.quorum.context.supplier.class",
                        ContextSupplier.class.getName(),
                        "zookeeper.ssl.clientAuth",
                        "need",
                        "zookeeper.ssl.quorum.clientAuth",
                        "need",
                        "zookeeper.authProvider.x509",
                        HandshakeAuthentication.class.getName(),
                        "zookeeper.client.secure",
                        "true",
                        "zookeeper.clientCnxnSocket",
                        ClientCnxnSocketNetty.class.getName(),
                        "zookeeper.serverCnxnFactory",
                        NettyServerCnxnFactory.class.getName(),
                        // Closing a TLS socket waits for its blocked writer, which would delay the next election.
                        "zookeeper.leader.closeSocketAsync",
                        "true",
                        "zookeeper.learner.closeSocketAsync",
                        "true")
                .forEach(System::setProperty);
    }

    static boolean isEnabled() {
        return context != null;
    }

    /** Returns {@code connected} itself without TLS. Otherwise it blocks for the handshake. */
    static Socket secureSocket(Socket connected, boolean accepted) throws IOException {
        SSLContext current = context;
        if (current == null) {
            return connected;
        }
        connected.setTcpNoDelay(true);
        var socket = (SSLSocket) current.getSocketFactory()
                .createSocket(connected, connected.getInetAddress().getHostAddress(), connected.getPort(), true);
        socket.setUseClientMode(!accepted);
        socket.setNeedClientAuth(accepted);
        socket.startHandshake();
        return socket;
    }
}
