package dev.custody.lab.check.faults;

import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.recording.Recorder;
import dev.custody.lab.check.recording.Recorder.Activity;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Cuts and heals the link at random: single cuts of several seconds, and bursts of short ones. */
final class LinkFaults {
    private static final int FLAP_COUNT = 4;

    private final LinkControl link;
    private final HistoryFile history;
    private final Random random;
    private volatile boolean stopped;

    LinkFaults(LinkControl link, HistoryFile history, Random random) {
        this.link = link;
        this.history = history;
        this.random = random;
    }

    /** Returns with the link healed. With {@code hasLongCuts}, every third cut outlasts the period of an automatic takeover. */
    void injectUntilStopped(boolean hasLongCuts) throws IOException {
        for (int cutIndex = 0; !stopped; cutIndex++) {
            Polling.sleepFor(Duration.ofMillis(random.nextInt(8000, 20_000)));
            if (hasLongCuts && cutIndex % 3 == 0) {
                cutLink(Recorder.AUTO_TAKEOVER.plusSeconds(6));
                continue;
            }
            if (random.nextBoolean()) {
                cutLink(Duration.ofMillis(random.nextInt(4000, 10_000)));
                continue;
            }
            for (int flapIndex = 0; flapIndex < FLAP_COUNT; flapIndex++) {
                cutLink(Duration.ofMillis(random.nextInt(100, 1500)));
                Polling.sleepFor(Duration.ofMillis(random.nextInt(100, 1000)));
            }
        }
    }

    void stopFaults() {
        stopped = true;
    }

    private void cutLink(Duration duration) throws IOException {
        if (stopped) {
            return;
        }
        cutLinkDuring(link, history, () -> Polling.sleepFor(duration));
    }

    static void cutLinkDuring(LinkControl link, HistoryFile history, Activity activity) throws IOException {
        link.cutLink();
        long startMicros = history.getNowMicros();
        try {
            activity.runActivity();
        } finally {
            history.appendEvent(new Fault(
                    FaultKind.LINK_CUT, List.of(), history.getIntervalSince(startMicros), List.of(), List.of()));
            link.healLink();
        }
    }
}
