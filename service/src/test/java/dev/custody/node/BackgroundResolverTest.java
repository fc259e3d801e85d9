package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BackgroundResolverTest {
    private static final List<InetAddress> OLD_ADDRESSES = List.of(InetAddress.ofLiteral("127.0.0.2"));
    private static final List<InetAddress> NEW_ADDRESSES = List.of(InetAddress.ofLiteral("127.0.0.3"));

    private final FakeNameServer server = new FakeNameServer();
    private final InetAddressResolver resolver = new BackgroundResolver(server);

    @Test
    void answersWithTheLastAddressesUntilTheNameServerAnswers() throws Exception {
        assertThat(resolveHost()).isEqualTo(OLD_ADDRESSES);
        server.answer = new CompletableFuture<>();

        for (int index = 0; index < 3; index++) {
            assertThat(resolveHost()).isEqualTo(OLD_ADDRESSES);
        }
        await().until(() -> server.queryCount.get() == 2);

        server.answer.complete(NEW_ADDRESSES);
        await().until(() -> resolveHost().equals(NEW_ADDRESSES));
    }

    @Test
    void keepsTheLastAddressesWhenALookupFails() throws Exception {
        resolveHost();
        server.answer = CompletableFuture.completedFuture(List.of());

        await().until(() -> {
            assertThat(resolveHost()).isEqualTo(OLD_ADDRESSES);
            return server.queryCount.get() > 3;
        });
    }

    @Test
    void waitsOnlyOnceForANameThatHasNeverResolved() {
        server.answer = CompletableFuture.completedFuture(List.of());
        assertThatExceptionOfType(UnknownHostException.class).isThrownBy(this::resolveHost);
        server.answer = new CompletableFuture<>();

        assertThatExceptionOfType(UnknownHostException.class).isThrownBy(this::resolveHost);

        server.answer.complete(NEW_ADDRESSES);
        await().ignoreExceptions().until(() -> resolveHost().equals(NEW_ADDRESSES));
    }

    @Test
    void sendsNoReverseQuery() {
        assertThatExceptionOfType(UnknownHostException.class)
                .isThrownBy(
                        () -> resolver.lookupByAddress(OLD_ADDRESSES.getFirst().getAddress()));
        assertThat(server.queryCount).hasValue(0);
    }

    @Test
    void isTheProviderThatTheJdkLoads() {
        assertThat(ServiceLoader.load(InetAddressResolverProvider.class).findFirst())
                .containsInstanceOf(BackgroundResolver.Provider.class);
    }

    private List<InetAddress> resolveHost() throws UnknownHostException {
        return resolver.lookupByName("north-1", LookupPolicy.of(LookupPolicy.IPV4))
                .toList();
    }

    private static final class FakeNameServer implements InetAddressResolver {
        final AtomicInteger queryCount = new AtomicInteger();
        volatile CompletableFuture<List<InetAddress>> answer = CompletableFuture.completedFuture(OLD_ADDRESSES);

        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
            queryCount.incrementAndGet();
            List<InetAddress> addresses = answer.join();
            if (addresses.isEmpty()) {
                throw new UnknownHostException(host);
            }
            return addresses.stream();
        }

        @Override
        public String lookupByAddress(byte[] address) {
            queryCount.incrementAndGet();
            return "north-1";
        }
    }
}
