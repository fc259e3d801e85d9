package dev.custody.api.model;

/** The headers that make a change act once. */
public final class RequestHeaders {
    /** The request ID of a change whose body has none. */
    public static final String REQUEST_ID = "X-Request-Id";

    /** Marks the response to a request that an earlier attempt has carried out. */
    public static final String REPEATED = "X-Request-Repeated";

    private RequestHeaders() {}
}
