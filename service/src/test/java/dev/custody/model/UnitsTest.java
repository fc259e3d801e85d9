package dev.custody.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitsTest {
    @ParameterizedTest
    @CsvSource({"512MiB, 536870912", "200GB, 200000000000", "' 1.5 kib ', 1536", "4096, 4096"})
    void parsesSizes(String text, long expectedBytes) {
        assertThat(Units.parseBytes(text)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @CsvSource({"-1MiB", "1.5B", "10G", "99999PiB", "''", "'1,5GiB'"})
    void rejectsMalformedSizes(String text) {
        assertThatThrownBy(() -> Units.parseBytes(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining('"' + text + '"');
    }

    @Test
    void parsesRatesAndDurations() {
        assertThat(Units.parseBitsPerSecond("10Gbit")).isEqualTo(10_000_000_000L);
        assertThat(Units.parseDuration("1.5 s")).isEqualTo(Duration.ofMillis(1500));
        assertThatThrownBy(() -> Units.parseDuration("60")).hasMessageContaining("not a duration");
    }
}
