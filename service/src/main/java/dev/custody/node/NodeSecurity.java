package dev.custody.node;

import dev.custody.security.AccessTokens;
import dev.custody.security.ChannelSecurity;
import dev.custody.security.FileReloader;
import dev.custody.security.NodeTls;
import java.nio.file.Path;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A node's credentials. {@code tls} is null for a node without {@code tls_directory}, which listens on loopback. */
record NodeSecurity(AccessTokens tokens, @Nullable NodeTls tls) {
    /** Reads the credential files now, and again with each run of {@code reloader}. */
    static NodeSecurity readFiles(NodeConfiguration configuration, FileReloader reloader) {
        Path tlsDirectory = configuration.tlsDirectory();
        return new NodeSecurity(
                AccessTokens.load(configuration.tokensFile(), reloader),
                tlsDirectory == null ? null : new NodeTls(tlsDirectory, configuration.region(), reloader));
    }

    @Nullable
    SSLContext findSocketContext() {
        return tls == null ? null : tls.createSocketContext();
    }

    /** {@code port} is one of the factory methods of {@link NodeTls}. */
    ChannelSecurity createChannelSecurity(Function<NodeTls, ChannelSecurity> port) {
        return tls == null ? ChannelSecurity.PLAIN : port.apply(tls);
    }

    void setPeerRegion(String regionName) {
        if (tls != null) {
            tls.setPeerRegion(regionName);
        }
    }
}
