package dev.custody.node.monitoring;

import dev.custody.api.model.EnsembleHealth.Member;
import dev.custody.api.model.EnsembleHealth.MemberState;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.MemberReport.Phase;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Asks the ZooKeeper members for their state. Concurrent callers share one round, and so one socket per member. */
final class EnsembleProbe {
    private final EnsembleAccess access;
    private final AtomicLong roundCount = new AtomicLong();
    private List<Member> members = List.of();

    EnsembleProbe(EnsembleAccess access) {
        this.access = access;
    }

    List<Member> probeMembers() {
        long initialRoundCount = roundCount.get();
        synchronized (this) {
            if (roundCount.get() == initialRoundCount) {
                Map<String, Phase> phases = access.fetchPhases();
                members = access.ensemble().listNames().stream()
                        .map(name -> new Member(name, convertPhase(phases.get(name))))
                        .toList();
                roundCount.incrementAndGet();
            }
            return members;
        }
    }

    private static MemberState convertPhase(@Nullable Phase phase) {
        if (phase == null) {
            return MemberState.UNREACHABLE;
        }
        return phase == Phase.SERVING ? MemberState.SERVING : MemberState.ELECTING;
    }
}
