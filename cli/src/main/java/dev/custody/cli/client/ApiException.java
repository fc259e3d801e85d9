package dev.custody.cli.client;

import dev.custody.api.model.ApiError;

/** An error response or, with the code {@code UNAVAILABLE}, no usable response from any node. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ApiError.Code code;
    private final boolean isTransient;

    public ApiException(ApiError.Code code, String message) {
        this(code, message, code == ApiError.Code.UNAVAILABLE);
    }

    private ApiException(ApiError.Code code, String message, boolean isTransient) {
        super(message);
        this.code = code;
        this.isTransient = isTransient;
    }

    /** A region of an older release counts as unavailable, so that the other one stays usable during an upgrade. */
    static ApiException createIncompatible(String message) {
        return new ApiException(ApiError.Code.UNAVAILABLE, message, false);
    }

    /** Returns whether repeating the request may succeed. */
    boolean isTransient() {
        return isTransient;
    }

    public ApiError.Code getCode() {
        return code;
    }

    public boolean isUnavailable() {
        return code == ApiError.Code.UNAVAILABLE;
    }
}
