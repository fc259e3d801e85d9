package dev.custody.security;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Single sign-on has refused a user, or its provider did not answer. The message holds no token. */
public final class LoginException extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean isOutage;

    LoginException(String message) {
        this(message, false);
    }

    private LoginException(String message, boolean isOutage) {
        super(message);
        this.isOutage = isOutage;
    }

    static LoginException createForOutage(URI issuer, @Nullable String cause) {
        return new LoginException(
                "the identity provider %s gave no usable answer (%s); try again, or use a static token"
                        .formatted(issuer, cause),
                true);
    }

    /** Returns whether the same request may succeed later, or on another node. */
    public boolean isOutage() {
        return isOutage;
    }
}
