package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CborTest {
    enum Color {
        @Stored("stored_constant")
        RED
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
    sealed interface Shape {}

    @Stored("stored_type")
    record Circle(@Stored("stored_component") Color color) implements Shape {}

    static final class Drawing {
        @Stored("stored_field")
        Shape shape;
    }

    record Unnamed(int count) {}

    private final Cbor cbor = new Cbor(List.of(Shape.class));

    @Test
    void storesNoJavaIdentifier() {
        var drawing = new Drawing();
        drawing.shape = new Circle(Color.RED);

        byte[] bytes = cbor.encode(drawing);

        assertThat(cbor.decode(bytes, Object.class))
                .isEqualTo(
                        Map.of("stored_field", List.of("stored_type", Map.of("stored_component", "stored_constant"))));
        assertThat(cbor.decode(bytes, Drawing.class).shape).isEqualTo(drawing.shape);
    }

    @Test
    void refusesFieldWithoutStoredName() {
        assertThatThrownBy(() -> cbor.encode(new Unnamed(1))).hasStackTraceContaining("has no @Stored name");
    }

    @Test
    void keepsSurrogatePair() {
        assertThat(cbor.decode(cbor.encode("a\ud83d\ude00b"), String.class)).isEqualTo("a\ud83d\ude00b");
    }

    @Test
    void replacesUnpairedSurrogates() {
        assertThat(cbor.decode(cbor.encode("\udc00a\ud800b\ud800"), String.class))
                .isEqualTo("\ufffda\ufffdb\ufffd");
    }
}
