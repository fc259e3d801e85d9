package dev.custody.security;

/** What an API token allows. Each role includes those before it. */
public enum Role {
    /** Reads status and history, but no disk content. */
    VIEWER,
    OPERATOR;

    public boolean includesRole(Role required) {
        return compareTo(required) >= 0;
    }
}
