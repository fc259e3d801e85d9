package dev.custody.api;

import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** A Jetty listener that speaks only HTTPS, and asks for no client certificate. */
public record HttpsConnector(SSLContext context, String bindHost, int port) {
    public Connector createConnector(Server server, HttpConfiguration configuration) {
        var tls = new SslContextFactory.Server();
        tls.setSslContext(context);
        var httpsConfiguration = new HttpConfiguration(configuration);
        // A node has one certificate, so there is no virtual host for the SNI check to protect.
        httpsConfiguration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
        var connector = new ServerConnector(server, tls, new HttpConnectionFactory(httpsConfiguration));
        connector.setHost(bindHost);
        connector.setPort(port);
        return connector;
    }
}
