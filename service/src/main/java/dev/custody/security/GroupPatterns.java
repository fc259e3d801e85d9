package dev.custody.security;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.custody.model.Names;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups that a token or a certificate allows. Each pattern is a name, or a prefix followed by '*'. */
@JsonDeserialize(using = GroupPatterns.Deserializer.class)
public record GroupPatterns(@JsonValue List<String> patterns) {
    public static final GroupPatterns ALL = new GroupPatterns(List.of("*"));

    /** Throws {@link IllegalArgumentException} unless there is a pattern, and each is well-formed. */
    void checkPatterns() {
        if (patterns.isEmpty()) {
            throw new IllegalArgumentException("groups must list at least one name, or a prefix followed by *");
        }
        patterns.stream()
                .filter(pattern -> !"*".equals(pattern))
                .forEach(
                        pattern -> Names.checkName("group", pattern == null ? null : pattern.replaceFirst("\\*$", "")));
    }

    public boolean allowsAllGroups() {
        return patterns.contains("*");
    }

    /** A drill belongs to its group. Its own name allows only the drill. */
    public boolean allowsGroup(String groupName) {
        return patterns.contains(groupName) || matchesName(Names.removeDrillSuffix(groupName));
    }

    private boolean matchesName(String groupName) {
        return patterns.stream()
                .anyMatch(pattern -> pattern.endsWith("*")
                        ? groupName.regionMatches(0, pattern, 0, pattern.length() - 1)
                        : groupName.equals(pattern));
    }

    /** Reads a key without a value as an empty list, because an absent key allows all groups. */
    static final class Deserializer extends JsonDeserializer<GroupPatterns> {
        @Override
        public GroupPatterns deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return new GroupPatterns(Arrays.asList(context.readValue(parser, String[].class)));
        }

        @Override
        public GroupPatterns getNullValue(DeserializationContext context) {
            return new GroupPatterns(List.of());
        }

        @Override
        public @Nullable Object getAbsentValue(DeserializationContext context) {
            return null;
        }
    }
}
