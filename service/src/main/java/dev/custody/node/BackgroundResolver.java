package dev.custody.node;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Repeats a name's lookup on another thread, and answers with its last addresses if that is slow. The JDK refreshes its
 * cache on the caller's thread, where a name server that does not answer would block ZooKeeper's election.
 */
final class BackgroundResolver implements InetAddressResolver {
    private static final Duration REFRESH_TIMEOUT = Duration.ofMillis(50);

    private final InetAddressResolver systemResolver;
    private final Map<String, List<InetAddress>> addressesByHost = new ConcurrentHashMap<>();
    private final Map<String, Thread> refreshByHost = new ConcurrentHashMap<>();

    BackgroundResolver(InetAddressResolver systemResolver) {
        this.systemResolver = systemResolver;
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
        if (addressesByHost.putIfAbsent(host, List.of()) == null) {
            return storeAddresses(host, policy).stream();
        }
        Thread refresh = refreshByHost.compute(
                host,
                (_, previous) -> previous != null && previous.isAlive()
                        ? previous
                        : Thread.ofPlatform().name("name-lookup").daemon().start(() -> refreshAddresses(host, policy)));
        try {
            refresh.join(REFRESH_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        List<InetAddress> addresses = addressesByHost.getOrDefault(host, List.of());
        if (addresses.isEmpty()) {
            throw new UnknownHostException("host=%s has not resolved".formatted(host));
        }
        return addresses.stream();
    }

    /** The JDK then uses the address as the name. ZooKeeper's client asks at each connection attempt, and needs no name. */
    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
        throw new UnknownHostException("reverse lookups are disabled");
    }

    private List<InetAddress> storeAddresses(String host, LookupPolicy policy) throws UnknownHostException {
        List<InetAddress> addresses = systemResolver.lookupByName(host, policy).toList();
        addressesByHost.put(host, addresses);
        return addresses;
    }

    private void refreshAddresses(String host, LookupPolicy policy) {
        try {
            storeAddresses(host, policy);
        } catch (UnknownHostException _) {
            // The last addresses stay in use.
        }
    }

    /** The JDK loads this through {@code META-INF/services}. */
    public static final class Provider extends InetAddressResolverProvider {
        @Override
        public InetAddressResolver get(Configuration configuration) {
            return new BackgroundResolver(configuration.builtinResolver());
        }

        @Override
        public String name() {
            return "custody";
        }
    }
}
