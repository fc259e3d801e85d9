package dev.custody.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.custody.api.model.Json;
import java.io.IOException;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the audit trail needs of a JSON body, read without building its tree.
 *
 * @param text the start of the body, without the managed servers' {@code parameters}, which may hold secrets
 */
record BodySummary(@Nullable String requestId, boolean dryRun, String text) {
    /** The result's text ends with the first token that takes it past {@code maxTextLength}. */
    static BodySummary scanBody(byte[] body, int maxTextLength) throws IOException {
        String requestId = null;
        boolean dryRun = false;
        var text = new StringWriter();
        try (JsonParser parser = RequestBodies.createScanner(body);
                JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                String name = parser.currentName();
                if (token == JsonToken.FIELD_NAME && name.equals("parameters")) {
                    // A server is an array's element. A label or a selector can have that key too, with a string.
                    boolean isInMap = parser.getParsingContext().getParent().inObject();
                    if (parser.nextToken().isScalarValue()
                            && isInMap
                            && text.getBuffer().length() <= maxTextLength) {
                        generator.writeFieldName(name);
                        generator.copyCurrentEvent(parser);
                        generator.flush();
                    }
                    parser.skipChildren();
                    continue;
                }
                if (token.isScalarValue() && parser.getParsingContext().getNestingDepth() == 1) {
                    requestId = "request_id".equals(name) ? parser.getValueAsString() : requestId;
                    if ("dry_run".equals(name) && !token.isBoolean()) {
                        throw ApiException.createInvalidRequest("request body at /dry_run: expected true or false");
                    }
                    dryRun |= "dry_run".equals(name) && token == JsonToken.VALUE_TRUE;
                }
                if (text.getBuffer().length() <= maxTextLength) {
                    generator.copyCurrentEvent(parser);
                    generator.flush();
                }
            }
        }
        return new BodySummary(requestId, dryRun, text.toString().equals("{}") ? "" : text.toString());
    }
}
