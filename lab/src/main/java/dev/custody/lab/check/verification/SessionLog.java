package dev.custody.lab.check.verification;

import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Event.Round;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A session with its writes and reads. */
final class SessionLog {
    final Session session;
    final List<Round> rounds;
    final List<Read> reads;
    final List<Write> writes;
    private final Map<Integer, Long> confirmMicrosByWriteId = new HashMap<>();

    SessionLog(Session session, List<Round> rounds, List<Read> reads) {
        this.session = session;
        this.rounds = rounds;
        this.reads = reads;
        this.writes = rounds.stream().flatMap(round -> round.writes().stream()).toList();
        for (Write write : writes) {
            if (write.acknowledged()) {
                confirmMicrosByWriteId.put(write.id(), write.time().endMicros());
            }
        }
        for (Read read : reads) {
            read.runs()
                    .forEach(run -> confirmMicrosByWriteId.merge(
                            run.value(), read.time().endMicros(), Math::min));
        }
    }

    /** Returns when {@code write} was acknowledged or first read back; from then on it must not be lost. */
    long getConfirmMicros(Write write) {
        return confirmMicrosByWriteId.getOrDefault(write.id(), Long.MAX_VALUE);
    }

    List<Write> listConfirmedWrites() {
        return writes.stream()
                .filter(write -> confirmMicrosByWriteId.containsKey(write.id()))
                .toList();
    }

    String describeWrite(Write write) {
        return "write=%d (region=%s, epoch=%d, time=%s)"
                .formatted(write.id(), session.region(), session.epoch(), write.time());
    }
}
