package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Explains an image as a point in a session: its initial image, some whole rounds, and any subset of the next round.
 * That initial image is a point in an earlier session in turn, so a write counts as kept even after it is overwritten.
 */
final class Lineage {
    /** Where an image came from. */
    sealed interface Origin {}

    /** The disks as they were created. */
    record Empty() implements Origin {}

    /** The state of {@code log} with those writes of round {@code roundIndex} that are not in {@code omittedWrites}. */
    record Point(SessionLog log, int roundIndex, List<Write> omittedWrites) implements Origin {}

    /** The disks never were in this state. */
    record Inconsistent(String evidence) implements Origin {}

    private record RoundReference(SessionLog log, int roundIndex) {}

    private final Map<Integer, RoundReference> roundsByWriteId = new HashMap<>();
    private final Map<Integer, Origin> originsBySessionId = new HashMap<>();

    Lineage(List<SessionLog> sessions) {
        for (SessionLog log : sessions) {
            // Only earlier sessions are indexed yet, so following origins cannot loop.
            originsBySessionId.put(log.session.sessionId(), locateImage(log.session.image()));
            for (int roundIndex = 0; roundIndex < log.rounds.size(); roundIndex++) {
                for (Write write : log.rounds.get(roundIndex).writes()) {
                    roundsByWriteId.put(write.id(), new RoundReference(log, roundIndex));
                }
            }
        }
    }

    Origin getInitialOrigin(SessionLog log) {
        return Objects.requireNonNull(originsBySessionId.get(log.session.sessionId()));
    }

    /** The newest write in an image names its round, unless the next round only wrote zeroes. */
    Origin locateImage(List<CellRun> image) {
        for (CellRun run : image) {
            if (run.value() != CellRun.ZERO && !roundsByWriteId.containsKey(run.value())) {
                return new Inconsistent(
                        "cell=%d holds %s, which no client had sent".formatted(run.startCell(), run.describeValue()));
            }
        }
        RoundReference newest = roundsByWriteId.get(
                image.stream().mapToInt(CellRun::value).max().orElse(CellRun.ZERO));
        if (newest == null) {
            return new Empty();
        }
        int nextIndex = newest.roundIndex() + 1;
        if (nextIndex < newest.log().rounds.size()
                && matchRound(image, newest.log(), nextIndex) instanceof Point point) {
            return point;
        }
        return matchRound(image, newest.log(), newest.roundIndex());
    }

    /** Returns the first of {@code writes}, which belong to {@code log}, that the image at {@code origin} lacks. */
    Optional<Write> findMissingWrite(Origin origin, SessionLog log, List<Write> writes) {
        return switch (origin) {
            case Empty _ -> writes.stream().findFirst();
            // Reported on its own. Nothing more can be said about what it contains.
            case Inconsistent _ -> Optional.empty();
            case Point point
            when point.log().equals(log) ->
                writes.stream().filter(write -> isMissing(point, write)).findFirst();
            case Point point -> findMissingWrite(getInitialOrigin(point.log()), log, writes);
        };
    }

    private boolean isMissing(Point point, Write write) {
        return Objects.requireNonNull(roundsByWriteId.get(write.id())).roundIndex() > point.roundIndex()
                || point.omittedWrites().contains(write);
    }

    private static Origin matchRound(List<CellRun> runs, SessionLog log, int roundIndex) {
        var actual = new Image(runs);
        var expected = new Image(log.session.image());
        log.rounds
                .subList(0, roundIndex)
                .forEach(round -> round.writes().forEach(write -> expected.fillCells(write.cells())));
        List<Write> roundWrites = log.rounds.get(roundIndex).writes();
        List<Write> omittedWrites = new ArrayList<>();
        for (Write write : roundWrites) {
            if (actual.holdsCells(write.cells())) {
                expected.fillCells(write.cells());
            } else {
                omittedWrites.add(write);
            }
        }
        for (CellRun run : runs) {
            List<CellRun> differences = expected.listDifferences(run);
            if (!differences.isEmpty()) {
                return new Inconsistent("it reaches the round of %s, but cell=%d holds %s, expected %s"
                        .formatted(
                                log.describeWrite(roundWrites.getFirst()),
                                differences.getFirst().startCell(),
                                run.describeValue(),
                                differences.getFirst().describeValue()));
            }
        }
        return new Point(log, roundIndex, omittedWrites);
    }
}
