package dev.custody.lab.check.verification;

import static dev.custody.lab.check.verification.HistoryBuilder.NORTH;
import static dev.custody.lab.check.verification.HistoryBuilder.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.check.history.FaultKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessHistoriesTest {
    private static final List<Promise> WITNESS_PROMISES = List.of(Promise.WITNESSED_TAKEOVER, Promise.SINGLE_WRITER);

    @ParameterizedTest
    @CsvSource(textBlock = """
            # fault,     its node, south's late write is acknowledged, expected violation
            WITNESS_CUT, south-1,  false,
            REGION_KILL, south-1,  false,
            WITNESS_CUT, south-1,  true,  SINGLE_WRITER
            WITNESS_CUT, north-1,  false, WITNESSED_TAKEOVER
            KILL,        south-1,  false, WITNESSED_TAKEOVER
            """)
    void checksNorthsAutomaticTakeover(FaultKind kind, String node, boolean isAcknowledged, Promise expectedPromise) {
        var history = new HistoryBuilder();
        history.addWitness();
        history.startSession(SOUTH, 2);
        history.addFault(kind, 60 * HistoryBuilder.STEP_MICROS, node);
        history.writeCells(SOUTH, true, 0);
        history.skipSteps(20);
        history.logAutomaticTakeover(3);
        history.startSession(NORTH, 3);
        history.writeCells(NORTH, true, 1);
        history.writeCells(SOUTH, isAcknowledged, 2);

        assertThat(history.finishHistory(NORTH, 3, 0, 2))
                .filteredOn(WITNESS_PROMISES::contains)
                .isEqualTo(Stream.ofNullable(expectedPromise).toList());
    }
}
