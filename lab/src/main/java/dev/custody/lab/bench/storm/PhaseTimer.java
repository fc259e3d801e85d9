package dev.custody.lab.bench.storm;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Records and announces the duration of consecutive steps. */
final class PhaseTimer {
    private final Consumer<String> progressListener;
    private final Map<String, Double> phaseSeconds = new LinkedHashMap<>();
    private long phaseStartNanos = StormClock.readNanos();

    PhaseTimer(Consumer<String> progressListener) {
        this.progressListener = progressListener;
    }

    void finishPhase(String phaseName) {
        long nowNanos = StormClock.readNanos();
        double seconds = StormClock.toSeconds(nowNanos - phaseStartNanos);
        phaseStartNanos = nowNanos;
        phaseSeconds.put(phaseName, seconds);
        progressListener.accept(String.format(Locale.ROOT, "%-17s %7.2f s", phaseName, seconds));
    }

    Map<String, Double> getPhaseSeconds() {
        return phaseSeconds;
    }
}
