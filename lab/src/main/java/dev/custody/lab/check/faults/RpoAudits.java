package dev.custody.lab.check.faults;

import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.recording.Recorder;
import dev.custody.lab.check.recording.TakeoverDrill;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Makes the RPO bind. For each node fault, the link of a protected cluster collapses without being cut, the nodes fail,
 * and a cut and a takeover of every standby show what had been mirrored.
 */
public final class RpoAudits {
    /** Heartbeats still pass, but hardly any delta. */
    private static final long COLLAPSED_BITS_PER_SECOND = 400_000;

    /** Lets the status show protection well after the previous audit's requests. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(4);

    /** Longer than the timeouts after which {@code rpo_policy: enforce} releases held writes. */
    private static final Duration STRICT_TAKEOVER_DELAY = Duration.ofSeconds(18);

    private final Duration takeoverDelay;
    private final LinkControl link;
    private final FaultSchedule schedule;

    public RpoAudits(LinkControl link, FaultSchedule schedule, boolean usesStrictRpo) {
        this.takeoverDelay = usesStrictRpo ? STRICT_TAKEOVER_DELAY : Duration.ZERO;
        this.link = link;
        this.schedule = schedule;
    }

    /** Returns with every node running, and the link healed and at its initial rate. */
    public void auditAfterEachFault(List<FaultKind> kinds, TakeoverDrill drill) throws IOException {
        LinkSettings initial = link.getStatus().toSettings();
        for (FaultKind kind : kinds) {
            drill.reprotectGroups();
            Polling.sleepFor(SETTLING_TIME);
            link.updateSettings(new LinkSettings(initial.rttMillis(), COLLAPSED_BITS_PER_SECOND));
            try {
                // Writes are held from about one RPO on, so new primaries take over before, at and after the bound.
                Polling.sleepFor(Recorder.RPO.dividedBy(2));
                schedule.injectNodeFault(kind);
                Polling.sleepFor(Recorder.RPO);
                schedule.cutLinkDuring(() -> {
                    Polling.sleepFor(takeoverDelay);
                    drill.takeOverStandbys();
                });
            } finally {
                link.updateSettings(initial);
            }
        }
    }
}
