package dev.custody.api.model;

/** The body of every error response. {@code message} is written for the operator. */
public record ApiError(Code error, String message) {
    private static final int MAX_MESSAGE_LENGTH = 2000;

    /** Omits the middle of a message that quotes a large value. Its start names the field, and its end the problem. */
    public static String abbreviateMessage(String message) {
        int omittedCount = message.codePointCount(0, message.length()) - MAX_MESSAGE_LENGTH;
        if (omittedCount <= 0) {
            return message;
        }
        int startIndex = message.offsetByCodePoints(0, MAX_MESSAGE_LENGTH / 2);
        return "%s[%d characters omitted]%s"
                .formatted(
                        message.substring(0, startIndex),
                        omittedCount,
                        message.substring(message.offsetByCodePoints(startIndex, omittedCount)));
    }

    /** Only a request that failed with {@code UNAVAILABLE} or {@code INTERNAL_ERROR} may have taken effect. */
    public enum Code {
        INVALID_REQUEST(400),
        UNAUTHORIZED(401),
        /** The token's role does not allow the request. */
        FORBIDDEN(403),
        NOT_FOUND(404),
        UNKNOWN_GROUP(404),
        EMPTY_SELECTION(404),
        UNKNOWN_JOB(404),
        /** The region had the job, and has deleted it as an old one. */
        EXPIRED_JOB(404),
        UNKNOWN_BACKUP(404),
        UNKNOWN_DISK(404),
        REQUEST_ID_CONFLICT(409),
        NOT_PAIRED(409),
        /** The region's state does not allow the change: it has another peer, or too few storage nodes. */
        REFUSED(409),
        /** Another change has begun since the request's {@link ChangeCount} was read. */
        SUPERSEDED(409),
        REQUEST_TOO_LARGE(413),
        INTERNAL_ERROR(500),
        /** The node cannot reach its region's quorum or a group's primary. Send the same request to any node. */
        UNAVAILABLE(503);

        private final int httpStatus;

        Code(int httpStatus) {
            this.httpStatus = httpStatus;
        }

        public int getHttpStatus() {
            return httpStatus;
        }
    }
}
