package dev.custody.security;

/** Single sign-on has refused a user, or its provider did not answer. The message holds no token. */
public final class LoginException extends Exception {
    private static final long serialVersionUID = 1;

    LoginException(String message) {
        super(message);
    }
}
