package dev.custody.model;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

/** Converts network addresses to and from HOST:PORT, where an IPv6 host is in brackets. */
public final class Addresses {
    public static final int MAX_PORT = 65_535;

    private static final int MAX_HOST_LENGTH = 255;

    private Addresses() {}

    public static String formatAddress(String host, int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    public static boolean isValidAddress(String address) {
        return tryParseAddress(address) != null;
    }

    /** Returns an unresolved address, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseAddress(String address) {
        InetSocketAddress parsed = tryParseAddress(address);
        if (parsed == null) {
            throw new IllegalArgumentException(
                    "address \"%s\" is not HOST:PORT with a port from 1 to %d".formatted(address, MAX_PORT));
        }
        return parsed;
    }

    private static @Nullable InetSocketAddress tryParseAddress(String address) {
        try {
            URI uri = new URI("//" + address).parseServerAuthority();
            boolean valid = uri.getPort() >= 1
                    && uri.getPort() <= MAX_PORT
                    && address.equals(uri.getHost() + ":" + uri.getPort())
                    && uri.getHost().length() <= MAX_HOST_LENGTH;
            return valid ? InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort()) : null;
        } catch (URISyntaxException _) {
            return null;
        }
    }

    /** Resolves no name, so it accepts only {@code localhost} and literal addresses. */
    public static boolean isLoopbackHost(String host) {
        try {
            return host.equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
