package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CborTest {
    private final Cbor cbor = new Cbor(List.of());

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
