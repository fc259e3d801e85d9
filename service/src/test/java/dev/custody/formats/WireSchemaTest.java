package dev.custody.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.custody.control.ensemble.MemberReport;
import dev.custody.node.NodeMessages;
import dev.custody.transport.WireCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A released number keeps its name and type. After renaming a Java identifier, change the golden schemas' name too. */
final class WireSchemaTest {
    static List<Path> listGoldenFiles() throws IOException {
        return GoldenFiles.listFiles("messages.proto", WireSchemaTest::listSchemaLines);
    }

    @Test
    void numbersEveryPartOfEveryMessageOnce() {
        assertThatNoException().isThrownBy(() -> new WireCodec(NodeMessages.TYPES));
    }

    @ParameterizedTest
    @MethodSource("listGoldenFiles")
    void keepsEveryReleasedField(Path goldenFile) throws IOException {
        List<String> missingFields = qualifyLines(Files.readAllLines(goldenFile));
        missingFields.removeAll(qualifyLines(listSchemaLines()));

        assertThat(missingFields).isEmpty();
    }

    private static List<String> listSchemaLines() {
        var schema = new ProtoSchema();
        schema.addOneof("Message", NodeMessages.TYPES);
        schema.addType(MemberReport.class);
        schema.addType(Class.forName(WireSchemaTest.class.getModule(), "dev.custody.transport.Handshake"));
        schema.addType(Class.forName(WireSchemaTest.class.getModule(), "dev.custody.transport.NodeHeartbeat"));
        return schema.listLines();
    }

    /** Prefixes each line with the declaration that contains it. */
    private static List<String> qualifyLines(List<String> lines) {
        List<String> qualified = new ArrayList<>();
        String declaration = "";
        for (String line : lines) {
            declaration = line.startsWith(" ") ? declaration : line;
            qualified.add(declaration + line);
        }
        return qualified;
    }
}
