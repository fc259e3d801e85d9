package dev.custody.model;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** Converts network addresses to and from HOST:PORT, where an IPv6 host is in brackets. */
public final class Addresses {
    public static final int MAX_PORT = 65_535;

    private Addresses() {}

    public static String formatAddress(String host, int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** Returns an unresolved address, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseAddress(String address) {
        String message = "address \"%s\" is not HOST:PORT with a port from 1 to %d".formatted(address, MAX_PORT);
        try {
            URI uri = new URI("//" + address).parseServerAuthority();
            if (!address.equals(uri.getHost() + ":" + uri.getPort()) || uri.getPort() < 1 || uri.getPort() > MAX_PORT) {
                throw new IllegalArgumentException(message);
            }
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
        } catch (URISyntaxException exception) {
            throw new IllegalArgumentException(message, exception);
        }
    }
}
