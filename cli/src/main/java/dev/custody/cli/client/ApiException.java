package dev.custody.cli.client;

import dev.custody.api.model.ApiError;

/** An error response or, with the code {@code UNAVAILABLE}, no usable response from any node. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ApiError.Code code;

    public ApiException(ApiError.Code code, String message) {
        super(message);
        this.code = code;
    }

    public ApiError.Code getCode() {
        return code;
    }

    public boolean isUnavailable() {
        return code == ApiError.Code.UNAVAILABLE;
    }
}
