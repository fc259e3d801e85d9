package dev.custody.api.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.SpecEffect;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApplyResultTest {
    /** The command of release 0.4.0 ignores an unknown key, and fails on an unknown enum value. */
    @Test
    void listsOnlyTheKindsOfRelease040InEffects() throws Exception {
        List<SpecEffect> effects = Arrays.stream(SpecEffect.Kind.values())
                .map(kind -> new SpecEffect(kind, "name", "detail"))
                .toList();

        String json = Json.MAPPER.writeValueAsString(
                new ApplyResult.GroupChange("orders", ApplyResult.Change.UPDATED, null, "", List.of(), effects, null));

        assertThat(Json.MAPPER.readTree(json).get("effects").findValues("kind"))
                .map(Object::toString)
                .containsExactly("\"remove_disk\"", "\"copy_disk\"", "\"restart_server\"", "\"stop_server\"");
        assertThat(json).contains("shorten_keep");
    }
}
