package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.CustodyState;
import dev.custody.model.Wire;
import io.netty.handler.codec.DecoderException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class MessageCodecTest {
    sealed interface Sample extends Message {}

    @Wire(1)
    record Scalars(
            @Wire(1) boolean flag,
            @Wire(2) int count,
            @Wire(3) long index,
            @Wire(4) double seconds,
            @Wire(5) String text,
            @Wire(6) UUID id,
            @Wire(7) CustodyState state)
            implements Sample {}

    @Wire(2)
    record Containers(
            @Wire(1) List<Scalars> rows,
            @Wire(2) Set<Long> indexes,
            @Wire(3) Map<String, Double> seconds) implements Sample {}

    @Wire(3)
    record Envelope(@Wire(1) @Nullable Sample content) implements Sample {}

    @Wire(4)
    record Optionals(
            @Wire(1) @Nullable Long epoch,
            @Wire(2) @Nullable String text) implements Sample {}

    @Wire(5)
    record ArrayPair(
            @Wire(1) byte[] first,
            @Wire(2) byte[] second,
            @Wire(3) int count) implements Sample {}

    /** {@link Optionals} in a later release, after renaming, reordering and adding fields. */
    @Wire(4)
    record Later(
            @Wire(3) int count,
            @Wire(2) @Nullable String label,
            @Wire(1) @Nullable Long number,
            @Wire(4) List<UUID> ids)
            implements Message {}

    @Wire(1)
    record Unsupported(@Wire(1) Instant time) implements Message {}

    @Wire(1)
    record Unnumbered(int count) implements Message {}

    @Wire(1)
    record Duplicate(@Wire(1) int count, @Wire(1) int index) implements Message {}

    private static final Scalars SCALARS =
            new Scalars(true, -1, Long.MIN_VALUE, 0.5, "d\u00e9j\u00e0", new UUID(1, -2), CustodyState.STANDBY);

    private final WireCodec codec = new WireCodec(List.of(Sample.class));

    @Test
    void decodesWhatItEncoded() {
        var containers = new Containers(List.of(SCALARS, SCALARS), Set.of(0L, 3L), Map.of("lag", 1.5, "", 0.0));
        for (Sample sample : List.of(
                SCALARS,
                containers,
                new Optionals(0L, ""),
                new Optionals(null, null),
                new Envelope(null),
                new Envelope(new Envelope(SCALARS)))) {
            assertThat(codec.decodeMessage(codec.encodeMessage(sample))).isEqualTo(sample);
        }
    }

    @Test
    void keepsFieldsAroundReferencedArrays() {
        var random = new Random(1);
        for (int length : List.of(0, 255, 4096, 65_535, 65_536, 1 << 20)) {
            var pair = new ArrayPair(new byte[length], new byte[length], 7);
            random.nextBytes(pair.first());
            random.nextBytes(pair.second());

            var decoded =
                    (ArrayPair) ((Envelope) codec.decodeMessage(codec.encodeMessage(new Envelope(pair)))).content();

            assertThat(decoded.first()).isEqualTo(pair.first());
            assertThat(decoded.second()).isEqualTo(pair.second());
            assertThat(decoded.count()).isEqualTo(7);
        }
    }

    @Test
    void refusesMissingField() {
        assertRefused(
                codec.encodeMessage(new Scalars(true, 1, 1, 1, null, SCALARS.id(), CustodyState.ACTIVE)),
                "Scalars.text is missing");
    }

    @Test
    void refusesNullElement() {
        var containers = new Containers(Arrays.asList((Scalars) null), Set.of(), Map.of());

        assertThatThrownBy(() -> codec.encodeMessage(containers))
                .hasMessageContaining("Containers.rows has a null element");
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
    void exchangesMessagesWithLaterRelease() {
        var laterCodec = new WireCodec(List.of(Later.class));

        assertThat(codec.decodeMessage(laterCodec.encodeMessage(new Later(9, "a", 5L, List.of(SCALARS.id())))))
                .isEqualTo(new Optionals(5L, "a"));
        assertThat(laterCodec.decodeMessage(codec.encodeMessage(new Optionals(5L, "a"))))
                .isEqualTo(new Later(0, "a", 5L, List.of()));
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
        assertThatThrownBy(() -> new WireCodec(List.of(Unnumbered.class))).hasMessageContaining("@Wire");
        assertThatThrownBy(() -> new WireCodec(List.of(Duplicate.class))).hasMessageContaining("share number=1");
        assertThatThrownBy(() -> new WireCodec(List.of(Sample.class, Later.class)))
                .hasMessageContaining("share number=4");
    }

    private void assertRefused(byte[] body, String expectedMessage) {
        assertThatThrownBy(() -> codec.decodeMessage(body))
                .isInstanceOf(DecoderException.class)
                .hasMessageContaining(expectedMessage);
    }
}
