package dev.custody.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitConvertersTest {
    private static final Instant NOW = Instant.parse("2030-01-31T12:00:00Z");

    @ParameterizedTest
    @CsvSource({
        "30d, 2030-01-01T12:00:00Z",
        "2030-01-02, 2030-01-02T00:00:00Z",
        "2030-01-02T08:00, 2030-01-02T08:00:00Z",
        "2030-01-02T08:00:00.250Z, 2030-01-02T08:00:00.250Z",
        "2030-01-02T08:00+02:00, 2030-01-02T06:00:00Z"
    })
    void parsesDatesTimesAndAges(String text, Instant expectedTime) {
        assertThat(UnitConverters.parseTime(text, NOW)).isEqualTo(expectedTime);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "yesterday", "2030", "2030-02-30", "-5m"})
    void namesTheAcceptedFormsOfATime(String text) {
        assertThatThrownBy(() -> UnitConverters.parseTime(text, NOW)).hasMessageContaining("such as 2030-01-31");
    }
}
