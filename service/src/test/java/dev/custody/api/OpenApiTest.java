package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.custody.api.model.Json;
import dev.custody.model.GroupSpec;
import io.swagger.v3.oas.models.OpenAPI;
import io.swagger.v3.oas.models.Operation;
import io.swagger.v3.oas.models.media.Schema;
import io.swagger.v3.oas.models.parameters.Parameter;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OpenApiTest {
    @AutoClose
    private final ApiFixture api = new ApiFixture();

    private OpenAPI document;

    @BeforeEach
    void parseServedDocument() {
        SwaggerParseResult result = new OpenAPIV3Parser()
                .readContents(new String(
                        api.sendRequest("GET", "/v1/openapi.yaml", "").body(), StandardCharsets.UTF_8));
        assertThat(result.getMessages()).isEmpty();
        document = result.getOpenAPI();
    }

    @Test
    void describesExactlyTheServedRoutes() {
        Map<String, Set<String>> documented = new HashMap<>();
        document.getPaths()
                .forEach((path, item) -> item.readOperationsMap()
                        .forEach((method, operation) ->
                                documented.put(method + " " + path, listQueryParameters(operation))));

        assertThat(documented)
                .isEqualTo(api.server.listRoutes().stream()
                        .collect(Collectors.toMap(
                                route -> route.method().name() + " " + route.path(), Route::queryParameters)));
    }

    @Test
    void describesExactlyTheComponentsOfRecordsAndEnums() throws ClassNotFoundException {
        for (String name : document.getComponents().getSchemas().keySet()) {
            Schema<?> schema = document.getComponents().getSchemas().get(name);
            if (schema.getEnum() != null) {
                assertThat(Json.MAPPER.<JsonNode>valueToTree(schema.getEnum()))
                        .as(name)
                        .isEqualTo(Json.MAPPER.valueToTree(loadModelClass(name).getEnumConstants()));
            } else if (schema.getProperties() != null) {
                assertThat(schema.getProperties().keySet())
                        .as(name)
                        .containsExactlyElementsOf(
                                Stream.of(loadModelClass(name).getRecordComponents())
                                        .map(RecordComponent::getName)
                                        .map(PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE::translate)
                                        .toList());
            }
        }
    }

    private Set<String> listQueryParameters(Operation operation) {
        return Stream.ofNullable(operation.getParameters())
                .flatMap(List::stream)
                .map(reference -> document.getComponents()
                        .getParameters()
                        .get(reference.get$ref().replace("#/components/parameters/", "")))
                .filter(parameter -> parameter.getIn().equals("query"))
                .map(Parameter::getName)
                .collect(Collectors.toSet());
    }

    private static Class<?> loadModelClass(String schemaName) throws ClassNotFoundException {
        String binaryName = schemaName.replace('.', '$');
        try {
            return Class.forName(Json.class.getPackageName() + "." + binaryName);
        } catch (ClassNotFoundException exception) {
            return Class.forName(GroupSpec.class.getPackageName() + "." + binaryName);
        }
    }
}
