package dev.custody.cli.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.LoginTokenRequest;
import dev.custody.config.YamlFiles;
import dev.custody.model.LoginTokens;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The tokens of {@code custody login}, which every command renews as they age. */
public final class LoginFile implements RegionAccess.TokenSource {
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(15);
    private static final long RETRY_DELAY_MILLIS = 10_000;

    /** A provider may revoke a login whose refresh token is used twice. A file lock excludes only other processes. */
    private static final Lock RENEWAL_LOCK = new ReentrantLock();

    private record Content(String token, @Nullable String refreshToken, long renewalTimeMillis) {}

    private final Path path;
    private volatile @Nullable Content content;

    LoginFile(Path path) {
        this.path = path;
    }

    public Path getPath() {
        return path;
    }

    /** Returns false, and stores nothing, if the user has not confirmed the login yet. */
    public boolean storeTokens(LoginTokens tokens) {
        if (tokens.token() != null) {
            writeContent(new Content(
                    tokens.token(),
                    tokens.refreshToken(),
                    System.currentTimeMillis() + tokens.lifetimeSeconds() * 500));
        }
        return tokens.token() != null;
    }

    @Override
    public String getToken(NodeEndpoint endpoint) throws IOException {
        Content known = content;
        if (known != null && !needsRenewal(known)) {
            return known.token();
        }
        if (!Files.exists(path)) {
            throw new ApiException(
                    ApiError.Code.UNAUTHORIZED, "%s does not exist; run `custody login`".formatted(path));
        }
        RENEWAL_LOCK.lock();
        try (var channel = FileChannel.open(path.resolveSibling(path.getFileName() + ".lock"), CREATE, WRITE);
                var _ = channel.lock()) {
            Content stored = readContent();
            if (needsRenewal(stored)) {
                renewTokens(stored, endpoint);
            }
            return readContent().token();
        } finally {
            RENEWAL_LOCK.unlock();
        }
    }

    /** While the provider is down, the present token serves. Once that has expired, an unavailable node makes the command try the next. */
    private void renewTokens(Content stored, NodeEndpoint endpoint) throws IOException {
        // A paused node would relay the refresh token later, after another node has used it.
        if (endpoint.probeHealth() == NodeEndpoint.Health.DOWN) {
            throw new IOException("%s does not answer".formatted(endpoint));
        }
        String refreshToken = stored.refreshToken();
        try {
            LoginTokens tokens = endpoint.sendRequest(
                    LoginTokenRequest.PATH,
                    new LoginTokenRequest(null, refreshToken),
                    LoginTokens.class,
                    RENEWAL_TIMEOUT);
            if (storeTokens(tokens)) {
                return;
            }
            refreshToken = tokens.refreshToken() == null ? refreshToken : tokens.refreshToken();
        } catch (ApiException exception) {
            if (exception.isUnavailable() && hasExpired(stored.token())) {
                throw exception;
            }
        }
        writeContent(new Content(stored.token(), refreshToken, System.currentTimeMillis() + RETRY_DELAY_MILLIS));
    }

    private static boolean hasExpired(String idToken) {
        try {
            Date expiry = SignedJWT.parse(idToken).getJWTClaimsSet().getExpirationTime();
            return expiry != null
                    && expiry.toInstant()
                            .plusSeconds(IDTokenValidator.DEFAULT_MAX_CLOCK_SKEW)
                            .isBefore(Instant.now());
        } catch (ParseException _) {
            return false;
        }
    }

    private static boolean needsRenewal(Content candidate) {
        return candidate.refreshToken() != null && System.currentTimeMillis() >= candidate.renewalTimeMillis();
    }

    private Content readContent() {
        Content stored = YamlFiles.read(path, Content.class);
        content = stored;
        return stored;
    }

    private void writeContent(Content newContent) {
        YamlFiles.write(path, newContent);
        content = newContent;
    }
}
