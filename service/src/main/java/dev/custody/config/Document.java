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
        return new AliasRejectingParser(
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

    /** Jackson does not resolve aliases: it would silently read {@code *name} as the text {@code name}. */
    private static final class AliasRejectingParser extends JsonParserDelegate {
        private final YAMLParser yamlParser;

        AliasRejectingParser(YAMLParser yamlParser) {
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
            return token;
        }
    }
}
