package dev.custody.lab.check.recording;

import dev.custody.lab.bench.ParallelTasks;
import java.io.IOException;
import java.util.List;

/** Changes the custody of all groups together, while their writers go on. */
public final class TakeoverDrill {
    private final List<GroupAudit> audits;

    TakeoverDrill(List<GroupAudit> audits) {
        this.audits = audits;
    }

    /** Resolves every split, and returns once each group has been reported protected. */
    public void reprotectGroups() throws IOException {
        ParallelTasks.runForEach(audits, audits.size(), GroupAudit::awaitProtection);
    }

    /** Returns once each new active region's writer has recorded the recovered disks. */
    public void takeOverStandbys() throws IOException {
        ParallelTasks.runForEach(audits, audits.size(), GroupAudit::takeOverStandby);
    }
}
