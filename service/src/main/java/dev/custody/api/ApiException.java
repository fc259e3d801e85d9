package dev.custody.api;

import dev.custody.api.model.ApiError;
import java.util.function.Supplier;

/** Ends a request with an {@link ApiError}. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ApiError.Code code;

    ApiException(ApiError.Code code, String message) {
        super(message);
        this.code = code;
    }

    static ApiException createInvalidRequest(String message) {
        return new ApiException(ApiError.Code.INVALID_REQUEST, message);
    }

    static ApiException createUnavailable(String groupName) {
        return new ApiException(
                ApiError.Code.UNAVAILABLE,
                "the primary of group \"%s\" did not answer; check `custody node list`".formatted(groupName));
    }

    /** Runs a validation that reports bad input with {@link IllegalArgumentException}. */
    static <T> T validateInput(Supplier<T> validation) {
        try {
            return validation.get();
        } catch (IllegalArgumentException exception) {
            throw createInvalidRequest(String.valueOf(exception.getMessage()));
        }
    }

    ApiError.Code getCode() {
        return code;
    }
}
