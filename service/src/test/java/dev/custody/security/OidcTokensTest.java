package dev.custody.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OidcTokensTest {
    private static final String DISCOVERY_PATH = "/.well-known/openid-configuration";

    private final Map<String, HttpContext> contexts = new HashMap<>();
    private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    private final HttpServer provider =
            HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    private final String issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    private final List<OidcSettings.Grant> grants = List.of(
            new OidcSettings.Grant("staff", Role.VIEWER, null),
            new OidcSettings.Grant("erp", Role.OPERATOR, new GroupPatterns(List.of("erp-*"))),
            new OidcSettings.Grant("web", Role.OPERATOR, new GroupPatterns(List.of("web-*"))));
    private final TokenFile file = new TokenFile(
            List.of(new TokenFile.Entry("static", Role.OPERATOR, TokenFile.digestToken("abc"), null, null)),
            new OidcSettings(URI.create(issuer), "custody", null, null, null, null, grants));
    private final AccessTokens tokens = new AccessTokens(() -> file);

    OidcTokensTest() throws IOException, JOSEException {
        serveJson(DISCOVERY_PATH, formatDiscovery(issuer, "keys"));
        serveJson("/keys", new JWKSet(key).toString());
        provider.setExecutor(Thread::startVirtualThread);
        provider.start();
    }

    @AfterEach
    void stopProvider() {
        provider.stop(0);
    }

    @Test
    void givesTheHighestRoleOnlyForTheGroupsOfThatRole() throws Exception {
        assertThat(findCaller(signClaims(createClaims())))
                .isEqualTo(new Caller("sso:alice", Role.VIEWER, GroupPatterns.ALL));
        assertThat(findCaller(signClaims(createClaims().claim("groups", List.of("staff", "web", "erp")))))
                .isEqualTo(new Caller("sso:alice", Role.OPERATOR, new GroupPatterns(List.of("erp-*", "web-*"))));
    }

    @Test
    void acceptsFurtherAudiencesOfATokenThatWasIssuedToThisClient() throws Exception {
        assertThat(findCaller(signClaims(createClaims()
                        .audience(List.of("project", "custody"))
                        .claim("azp", "custody")
                        .claim("nbf", Instant.now().getEpochSecond() + 10))))
                .isNotNull();
    }

    @Test
    void refusesWrongClaims() throws Exception {
        for (JWTClaimsSet.Builder claims : List.of(
                createClaims().issuer("https://other.example"),
                createClaims().audience("other"),
                createClaims().audience(Arrays.asList("custody", null)),
                createClaims().audience(List.of("other", "custody")),
                createClaims().audience(List.of("other", "custody")).claim("azp", "other"),
                createClaims().claim("azp", "other"),
                createClaims().claim("nbf", Instant.now().getEpochSecond() + 300),
                createClaims().claim("exp", Instant.now().getEpochSecond() - 120),
                createClaims().claim("exp", null),
                createClaims().claim("groups", List.of("other", 1)),
                createClaims().claim("groups", null),
                createClaims().claim("preferred_username", "a\nb"),
                createClaims().claim("preferred_username", null))) {
            String token = signClaims(claims);
            assertThatThrownBy(() -> findCaller(token), "%s", claims.build()).isInstanceOf(LoginException.class);
        }
    }

    @Test
    void refusesWrongSignatures() throws Exception {
        for (String token : List.of(
                new PlainJWT(createClaims().build()).serialize(),
                signClaims(
                        createClaims(),
                        JWSAlgorithm.ES256,
                        new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate())),
                signClaims(
                        createClaims(),
                        JWSAlgorithm.HS256,
                        new MACSigner(key.toPublicJWK().toString())))) {
            assertThatThrownBy(() -> findCaller(token)).hasMessageContaining("not accepted");
        }
        assertThat(findCaller("a.b.c")).isNull();
        assertThat(findCaller("bnVsbA.e30.eA")).isNull();
    }

    @Test
    void acceptsStaticTokensAndKnownKeysWhileTheProviderIsDown() throws Exception {
        String token = signClaims(createClaims());
        assertThat(findCaller(token)).isNotNull();

        provider.stop(0);

        assertThat(findCaller(token)).isNotNull();
        var restarted = new AccessTokens(() -> file);
        assertThatThrownBy(() -> restarted.findCaller("Bearer " + token))
                .hasMessageContaining("use a static token")
                .isInstanceOfSatisfying(
                        LoginException.class,
                        failure -> assertThat(failure.isOutage()).isTrue());
        assertThat(restarted.findCaller("Bearer abc").name()).isEqualTo("static");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAnUnknownKeyOnlyIfTheProviderHasAnswered(boolean isProviderDown) throws Exception {
        String knownToken = signClaims(createClaims());
        assertThat(findCaller(knownToken)).isNotNull();
        var token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID("rotated").build(),
                createClaims().build());
        token.sign(new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()));
        if (isProviderDown) {
            provider.stop(0);
        }

        assertThatThrownBy(() -> findCaller(token.serialize()))
                .isInstanceOfSatisfying(
                        LoginException.class,
                        failure -> assertThat(failure.isOutage()).isEqualTo(isProviderDown));
        assertThat(findCaller(knownToken)).isNotNull();
    }

    /** The library's own limit would delay the new key by 30 s. */
    @Test
    void acceptsANewKeyAfterTokensWithUnknownKeys() throws Exception {
        for (int index = 0; index < 5; index++) {
            String token = signWithNewKey(
                    new ECKeyGenerator(Curve.P_256).keyID("unknown").generate());
            assertThatThrownBy(() -> findCaller(token)).hasMessageNotContaining("null");
        }
        ECKey newKey = new ECKeyGenerator(Curve.P_256).keyID("rotated").generate();
        provider.removeContext(contexts.get("/keys"));
        serveJson("/keys", new JWKSet(newKey).toString());

        awaitAcceptance(tokens, signWithNewKey(newKey));
    }

    @Test
    void followsAChangedUrlOfTheKeys() throws Exception {
        assertThat(findCaller(signClaims(createClaims()))).isNotNull();
        ECKey newKey = new ECKeyGenerator(Curve.P_256).keyID("rotated").generate();
        provider.removeContext(contexts.get(DISCOVERY_PATH));
        serveJson(DISCOVERY_PATH, formatDiscovery(issuer, "new-keys"));
        serveJson("/new-keys", new JWKSet(newKey).toString());

        awaitAcceptance(tokens, signWithNewKey(newKey));
    }

    @Test
    void readsAReplacedCaFile(@TempDir Path directory) throws Exception {
        Path earlierTlsDirectory = createTlsDirectory(directory.resolve("earlier"));
        Path tlsDirectory = createTlsDirectory(directory.resolve("present"));
        Path caFile = Files.copy(earlierTlsDirectory.resolve("ca-cert.pem"), directory.resolve("ca.pem"));
        var server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setHttpsConfigurator(
                new HttpsConfigurator(new NodeTls(tlsDirectory, "north", new FileReloader()).createSocketContext()));
        String url = "https://127.0.0.1:" + server.getAddress().getPort();
        serveJson(server, DISCOVERY_PATH, formatDiscovery(url, "keys"));
        serveJson(server, "/keys", new JWKSet(key).toString());
        var settings = new OidcSettings(URI.create(url), "custody", null, null, null, caFile, grants);
        var httpsTokens = new AccessTokens(() -> new TokenFile(file.tokens(), settings));
        String token = signClaims(createClaims().issuer(url));
        server.start();
        try {
            assertThatThrownBy(() -> httpsTokens.findCaller("Bearer " + token)).isInstanceOf(LoginException.class);

            Files.copy(tlsDirectory.resolve("ca-cert.pem"), caFile, StandardCopyOption.REPLACE_EXISTING);

            awaitAcceptance(httpsTokens, token);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void keepsKeysWhenRolesChangeWhileTheProviderIsDown() throws Exception {
        var current = new AtomicReference<>(file);
        var reloading = new AccessTokens(current::get);
        String authorization = "Bearer " + signClaims(createClaims());
        assertThat(reloading.findCaller(authorization).role()).isEqualTo(Role.VIEWER);
        provider.stop(0);

        current.set(new TokenFile(
                file.tokens(),
                new OidcSettings(
                        URI.create(issuer),
                        "custody",
                        null,
                        null,
                        null,
                        null,
                        List.of(new OidcSettings.Grant("staff", Role.OPERATOR, null)))));

        assertThat(reloading.findCaller(authorization).role()).isEqualTo(Role.OPERATOR);
    }

    @Test
    void sharesOneDiscoveryAmongParallelRequests() throws Exception {
        var discoveryCount = new AtomicInteger();
        contexts.get("/.well-known/openid-configuration")
                .getFilters()
                .add(Filter.beforeHandler("count", _ -> discoveryCount.incrementAndGet()));
        String token = signClaims(createClaims());
        Callable<Caller> request = () -> findCaller(token);

        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Caller> caller : executor.invokeAll(Collections.nCopies(40, request))) {
                assertThat(caller.get()).isNotNull();
            }
        }
        assertThat(discoveryCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsRotatedRefreshTokenWithoutKeysOrIdToken(boolean hasIdToken) throws Exception {
        provider.removeContext("/keys");
        serveTokens(hasIdToken ? ", \"id_token\": \"%s\"".formatted(signClaims(createClaims())) : "");

        assertThat(tokens.getProvider().renewLogin("used").refreshToken()).isEqualTo("rotated");
    }

    @Test
    void renewsLoginWhileAnonymousLoginsWaitForTheProvider() throws Exception {
        serveTokens("");
        var waitingCalls = new CountDownLatch(8);
        var renewed = new CompletableFuture<Void>();
        provider.createContext("/device", exchange -> {
            waitingCalls.countDown();
            renewed.join();
            exchange.close();
        });

        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 8; index++) {
                var _ = executor.submit(() -> tokens.getProvider().startLogin());
            }
            try {
                assertThat(waitingCalls.await(1, TimeUnit.MINUTES)).isTrue();
                assertThat(tokens.getProvider().renewLogin("used").refreshToken())
                        .isEqualTo("rotated");
            } finally {
                renewed.complete(null);
            }
        }
    }

    @Test
    void refusesAProviderWithoutTls() {
        assertThatThrownBy(() ->
                        new OidcSettings(URI.create("http://sso.example"), "custody", null, null, null, null, grants))
                .hasMessageContaining("https://");
    }

    private Caller findCaller(String token) throws LoginException {
        return tokens.findCaller("Bearer " + token);
    }

    private JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .issuer(issuer)
                .subject("1")
                .audience("custody")
                .claim("iat", Instant.now().getEpochSecond() - 200)
                .claim("exp", Instant.now().getEpochSecond() + 600)
                .claim("preferred_username", "alice")
                .claim("groups", "staff");
    }

    private String signClaims(JWTClaimsSet.Builder claims) throws JOSEException {
        return signClaims(claims, JWSAlgorithm.ES256, new ECDSASigner(key));
    }

    private static String signClaims(JWTClaimsSet.Builder claims, JWSAlgorithm algorithm, JWSSigner signer)
            throws JOSEException {
        var token = new SignedJWT(new JWSHeader(algorithm), claims.build());
        token.sign(signer);
        return token.serialize();
    }

    private void serveTokens(String furtherFields) {
        serveJson(
                "/token",
                "{\"access_token\": \"a\", \"token_type\": \"Bearer\", \"refresh_token\": \"rotated\"%s}"
                        .formatted(furtherFields));
    }

    private String signWithNewKey(ECKey newKey) throws JOSEException {
        var token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256)
                        .keyID(newKey.getKeyID())
                        .build(),
                createClaims().build());
        token.sign(new ECDSASigner(newKey));
        return token.serialize();
    }

    private static void awaitAcceptance(AccessTokens accessTokens, String token) {
        await().atMost(Duration.ofSeconds(25))
                .ignoreException(LoginException.class)
                .until(() -> accessTokens.findCaller("Bearer " + token) != null);
    }

    private static Path createTlsDirectory(Path directory) throws IOException {
        var credentials = new CredentialDirectory(directory);
        credentials.createCredentials(
                List.of(new CredentialRequest.Node("north", "provider", List.of("127.0.0.1"))),
                Instant.now().plus(Duration.ofDays(1)));
        return credentials.getNodeDirectory("north", "provider");
    }

    private static String formatDiscovery(String issuerUrl, String keysPath) {
        return """
                {"issuer": "%1$s", "jwks_uri": "%1$s/%2$s", "token_endpoint": "%1$s/token",
                 "device_authorization_endpoint": "%1$s/device", "subject_types_supported": ["public"]}
                """.formatted(issuerUrl, keysPath);
    }

    private void serveJson(String path, String json) {
        serveJson(provider, path, json);
    }

    private void serveJson(HttpServer server, String path, String json) {
        HttpContext context = server.createContext(path, exchange -> {
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, 0);
            try (var body = exchange.getResponseBody()) {
                body.write(json.getBytes(UTF_8));
            }
        });
        contexts.put(path, context);
    }
}
