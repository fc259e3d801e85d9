package dev.custody.config;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** The content of an input file, which is parsed a second time to locate an error. */
record Document(String fileName, byte[] content) {
    /** SnakeYAML's time is quadratic in the length of a line. */
    private static final int MAX_YAML_LINE_BYTES = 256 << 10;

    ObjectMapper getMapper() {
        return Mappers.selectMapper(fileName);
    }

    JsonParser createParser() throws IOException {
        if (!(getMapper() instanceof YAMLMapper mapper)) {
            return getMapper().createParser(content);
        }
        checkLineLengths();
        return new StrictYamlParser(
                mapper.getFactory().createParser(new UnicodeReader(new ByteArrayInputStream(content))));
    }

    private void checkLineLengths() {
        int lineNumber = 1;
        int lineStart = 0;
        for (int position = 0; position < content.length; position++) {
            if (content[position] == '\n') {
                lineNumber++;
                lineStart = position + 1;
            } else if (position - lineStart >= MAX_YAML_LINE_BYTES) {
                throw new InvalidFileException(
                        "%s:%d: the line exceeds %d KiB; split it or, if the file is JSON, end its name in .json"
                                .formatted(fileName, lineNumber, MAX_YAML_LINE_BYTES >> 10),
                        null);
            }
        }
    }

    /**
     * Refuses what Jackson would silently read as another value: the alias {@code *name} as the text {@code name},
     * {@code !tag value} as {@code value}, and the number {@code 010} as 8.
     */
    private static final class StrictYamlParser extends JsonParserDelegate {
        private static final Pattern DECIMAL_INTEGER = Pattern.compile("[-+]?(0|[1-9][0-9_]*)");
        private static final String STANDARD_TAG_PREFIX = "tag:yaml.org,2002:";

        private final YAMLParser yamlParser;

        StrictYamlParser(YAMLParser yamlParser) {
            super(yamlParser);
            this.yamlParser = yamlParser;
        }

        @Override
        public @Nullable JsonToken nextToken() throws IOException {
            JsonToken token = super.nextToken();
            if (yamlParser.isCurrentAlias()) {
                throw new JsonParseException(
                        this, "the alias *" + getText() + " is not supported; repeat the value instead");
            }
            String tag = yamlParser.getTypeId();
            if (tag != null && !tag.startsWith(STANDARD_TAG_PREFIX)) {
                throw new JsonParseException(
                        this, "the tag !" + tag + " is not supported; quote a value that starts with !");
            }
            return token;
        }

        @Override
        public int getIntValue() throws IOException {
            checkDecimal();
            return super.getIntValue();
        }

        @Override
        public long getLongValue() throws IOException {
            checkDecimal();
            return super.getLongValue();
        }

        /** Only a numeric key reaches this check, so a name or a label may be {@code 010}. */
        private void checkDecimal() throws IOException {
            if (!DECIMAL_INTEGER.matcher(getText()).matches()) {
                throw new JsonParseException(
                        this, "the number " + getText() + " is ambiguous; write it in decimal, without leading zeroes");
            }
        }
    }
}
