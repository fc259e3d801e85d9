package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.CustodyState;
import dev.custody.model.Extent;
import io.netty.handler.codec.DecoderException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class MessageCodecTest {
    sealed interface Sample extends Message {}

    record Scalars(boolean flag, int count, long index, double seconds, String text, UUID id, CustodyState state)
            implements Sample {}

    record Containers(List<Extent> extents, Set<Long> indexes, Map<String, @Nullable Double> seconds)
            implements Sample {}

    record Envelope(@Nullable Sample content) implements Sample {}

    interface OtherBuild {
        record Envelope(@Nullable Sample content, int addedField) implements Message {}
    }

    record Unsupported(Instant time) implements Message {}

    private static final Scalars SCALARS =
            new Scalars(true, -1, Long.MIN_VALUE, 0.5, "d\u00e9j\u00e0", new UUID(1, -2), CustodyState.STANDBY);

    private final WireCodec codec = new WireCodec(List.of(Sample.class));

    @Test
    void decodesWhatItEncoded() {
        var containers = new Containers(List.of(new Extent(1, 2, true)), Set.of(3L), Map.of("lag", 1.5));
        for (Sample sample : List.of(SCALARS, containers, new Envelope(null), new Envelope(new Envelope(SCALARS)))) {
            assertThat(codec.decodeMessage(codec.encodeMessage(sample))).isEqualTo(sample);
        }
    }

    @Test
    void refusesMissingFieldAndMissingElement() {
        assertRefused(codec.encodeMessage(new Containers(List.of(), null, Map.of())), "Containers.indexes is missing");
        assertRefused(
                codec.encodeMessage(new Containers(Arrays.asList((Extent) null), Set.of(), Map.of())),
                "Containers.extents is missing");
    }

    @Test
    void refusesEveryPrefixAndTrailingBytes() {
        byte[] body = codec.encodeMessage(SCALARS);
        for (int length = 0; length < body.length; length++) {
            assertRefused(Arrays.copyOf(body, length), "message");
        }
        assertRefused(Arrays.copyOf(body, body.length + 1), "1 bytes follow the message");
    }

    @Test
    void refusesRecordOfTheSameNameWithAnotherLayout() {
        var otherCodec = new WireCodec(List.of(OtherBuild.Envelope.class));
        assertRefused(otherCodec.encodeMessage(new OtherBuild.Envelope(null, 1)), "names no Message of this build");
    }

    @Test
    void refusesDeepNesting() {
        Sample sample = SCALARS;
        for (int depth = 0; depth < 100; depth++) {
            sample = new Envelope(sample);
        }
        assertRefused(codec.encodeMessage(sample), "nested deeper");
    }

    @Test
    void refusesFieldTypeWithoutEncodingWhenConstructed() {
        assertThatThrownBy(() -> new WireCodec(List.of(Unsupported.class))).hasMessageContaining("java.time.Instant");
    }

    private void assertRefused(byte[] body, String expectedMessage) {
        assertThatThrownBy(() -> codec.decodeMessage(body))
                .isInstanceOf(DecoderException.class)
                .hasMessageContaining(expectedMessage);
    }
}
