package dev.custody.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.Json;
import dev.custody.model.Units;
import jakarta.servlet.http.HttpServletRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** Receives a request's JSON body, and reserves {@link RequestMemory} for its bytes and for its parsed form. */
final class RequestBodies {
    private static final int CHUNK_BYTES = 64 << 10;

    /** The receive buffer, which doubles as it grows, and its copy. The parsed strings then replace the buffer. */
    private static final int COPY_COUNT = 3;

    /** Covers the costliest shape, a map of short strings (journal/request-limits.md). */
    private static final int BYTES_PER_TOKEN = 64;

    private static final int TOKENS_PER_RESERVATION = 1024;

    /** The longest time for which a sender can hold memory, apart from one idle timeout of its connection. */
    private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(60);

    /** Keeps no table of field names, so that counting tokens takes constant memory. */
    private static final JsonFactory SCANNER = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(64 << 10)
                    .maxNameLength(1 << 10)
                    .maxNestingDepth(32)
                    .build())
            .build();

    private RequestBodies() {}

    static byte[] readBody(HttpServletRequest request) throws IOException {
        checkLength(request.getContentLengthLong());
        byte[] body = receiveBytes(request.getInputStream());
        try (JsonParser parser = createScanner(body)) {
            for (long tokenIndex = 0; parser.nextToken() != null; tokenIndex++) {
                // A skipped string is not checked against maxStringLength.
                var _ = parser.getText();
                if (tokenIndex % TOKENS_PER_RESERVATION == 0) {
                    RequestMemory.reserveInput(TOKENS_PER_RESERVATION * BYTES_PER_TOKEN);
                }
            }
        }
        return body;
    }

    static JsonParser createScanner(byte[] body) throws IOException {
        return SCANNER.createParser(body);
    }

    /** Reserves only what has arrived, so that a Content-Length alone holds no memory. */
    private static byte[] receiveBytes(InputStream input) throws IOException {
        long deadlineNanos = System.nanoTime() + RECEIVE_TIMEOUT.toNanos();
        var body = new ByteArrayOutputStream();
        byte[] chunk = new byte[CHUNK_BYTES];
        for (int byteCount = input.read(chunk); byteCount >= 0; byteCount = input.read(chunk)) {
            checkLength((long) body.size() + byteCount);
            if (System.nanoTime() - deadlineNanos > 0) {
                throw ApiException.createInvalidRequest(
                        "request body did not arrive within %ds".formatted(RECEIVE_TIMEOUT.toSeconds()));
            }
            RequestMemory.reserveInput((long) COPY_COUNT * byteCount);
            body.write(chunk, 0, byteCount);
        }
        return body.toByteArray();
    }

    /** Most clients read no response until they have sent the whole body, and would see only a reset connection. */
    static void discardBody(HttpServletRequest request) {
        long deadlineNanos = System.nanoTime() + RECEIVE_TIMEOUT.toNanos();
        try {
            long remainingBytes = Json.MAX_REQUEST_BYTES;
            byte[] chunk = new byte[CHUNK_BYTES];
            while (remainingBytes > 0 && System.nanoTime() - deadlineNanos < 0) {
                int byteCount = request.getInputStream().read(chunk);
                remainingBytes = byteCount < 0 ? 0 : remainingBytes - byteCount;
            }
        } catch (IOException _) {
            // The client has gone, and the response fails too.
        }
    }

    private static void checkLength(long byteCount) {
        if (byteCount > Json.MAX_REQUEST_BYTES) {
            throw new ApiException(
                    ApiError.Code.REQUEST_TOO_LARGE,
                    "request body exceeds the limit of " + Units.formatBytes(Json.MAX_REQUEST_BYTES));
        }
    }
}
