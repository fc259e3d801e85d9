package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;

/** Checks responses against openapi.yaml: the status, the content type, and a JSON body's schema. */
final class OpenApiContract {
    private static final JsonNode DOCUMENT = readDocument();
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(Dialects.getDraft202012());

    private OpenApiContract() {}

    static void checkResponse(HttpResponse<byte[]> response) {
        String description = "%d for %s".formatted(response.statusCode(), response.request());
        String contentType =
                response.headers().firstValue("Content-Type").orElse("").replaceAll(";.*", "");
        JsonNode content = findResponseObject(response).path("content");
        assertThat(content.fieldNames())
                .toIterable()
                .as("the documented content types of " + description)
                .contains(contentType);
        if (contentType.equals("application/json")) {
            // References start at the root of the schema, so it needs the document's components beside it.
            ObjectNode schema = content.required(contentType).required("schema").deepCopy();
            schema.putObject("$defs").setAll((ObjectNode) DOCUMENT.at("/components/schemas"));
            assertThat(SCHEMAS.getSchema(schema.toString().replace("#/components/schemas/", "#/$defs/"))
                            .validate(new String(response.body(), UTF_8), InputFormat.JSON))
                    .as("schema violations in " + description)
                    .isEmpty();
        }
    }

    /** A request that matches no operation must be answered with an error. */
    private static JsonNode findResponseObject(HttpResponse<byte[]> response) {
        String method = response.request().method().toLowerCase(Locale.ROOT);
        JsonNode responseObject = DOCUMENT.required("paths").properties().stream()
                .filter(path -> path.getValue().has(method)
                        && response.uri().getRawPath().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                // OpenAPI matches a concrete path before a templated one.
                .min(Comparator.comparing(path -> path.getKey().contains("{")))
                .map(Map.Entry::getValue)
                .map(path -> path.required(method).required("responses"))
                .map(responses -> responses.path(
                        responses.has("" + response.statusCode()) ? "" + response.statusCode() : "default"))
                .orElse(DOCUMENT.at("/components/responses/Error"));
        return responseObject.has("$ref")
                ? DOCUMENT.at(JsonPointer.compile(
                        responseObject.required("$ref").asText().substring(1)))
                : responseObject;
    }

    private static JsonNode readDocument() {
        try {
            return new YAMLMapper().readTree(ApiServer.class.getResourceAsStream("openapi.yaml"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
