package dev.custody.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.custody.api.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps other teams' text out of a limited token's responses. A waiting group's message, {@code start_after A -> B: CAUSE}, is quoted in
 * statuses, job results, timelines and audit events, so it is cut where every response is encoded.
 */
final class DependencyRedaction extends JsonSerializer<String> {
    private static final Pattern CHAIN = Pattern.compile("start_after ([\\w.-]++(?: -> [\\w.-]++)*+): ");
    private static final String ARROW = " -> ";
    private static final ObjectMapper MAPPER = Json.MAPPER
            .copy()
            .registerModule(new SimpleModule().addSerializer(String.class, new DependencyRedaction()));

    static ObjectMapper selectMapper() {
        return CallerScope.getGroups().allowsAllGroups() ? Json.MAPPER : MAPPER;
    }

    /** A map's values are labels and parameters, which are the user's own text. */
    @Override
    public void serialize(String text, JsonGenerator generator, SerializerProvider provider) throws IOException {
        generator.writeString(generator.currentValue() instanceof Map<?, ?> ? text : redactChains(text));
    }

    /** The first forbidden name stays, because it is in the spec of an allowed group. */
    private static String redactChains(String text) {
        Matcher chain = CHAIN.matcher(text);
        while (chain.find()) {
            List<String> names = List.of(chain.group(1).split(ARROW, -1));
            for (int index = 0; index < names.size(); index++) {
                if (!CallerScope.allowsGroup(names.get(index))) {
                    return text.substring(0, chain.start(1))
                            + String.join(ARROW, names.subList(0, index + 1))
                            + ": it is not ready, and the token does not allow that group";
                }
            }
        }
        return text;
    }
}
