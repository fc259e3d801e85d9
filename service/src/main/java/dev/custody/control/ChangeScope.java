package dev.custody.control;

import dev.custody.model.JobAction;
import dev.custody.model.Names;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a request changes. It is superseded only by a later change that it could undo, so unrelated ones cannot starve it.
 *
 * @param kinds those that it is recorded as
 * @param supersedingKinds those that supersede it, if they share one of its {@code names}
 * @param names its groups
 * @param jobId any later request for this job supersedes it too
 */
public record ChangeScope(
        Set<Kind> kinds,
        Set<Kind> supersedingKinds,
        List<String> names,
        @Nullable String jobId) {
    /** The ordinals and their count are stored in the keys of a {@link ChangeTable}. */
    public enum Kind {
        CUSTODY,
        SPEC,
        OTHER_JOB,
        REGION,
        /** Its names are job IDs. */
        SAME_JOB
    }

    /** The maintenance of nodes, and the recovery of groups. */
    public static final ChangeScope REGION =
            new ChangeScope(Set.of(Kind.REGION), Set.of(Kind.REGION), List.of("region"), null);

    /** The peer and the witness. One command changes both, and no maintenance between its requests may refuse the second. No request has its job ID. */
    public static final ChangeScope PAIRING =
            new ChangeScope(Set.of(Kind.REGION), Set.of(), List.of("region"), "(pairing)");

    public static ChangeScope createForApply(Collection<String> groupNames) {
        return new ChangeScope(Set.of(Kind.SPEC), Set.of(Kind.SPEC, Kind.CUSTODY), List.copyOf(groupNames), null);
    }

    /** It supersedes nothing, because it only repeats a part of an apply that has been counted. */
    public static ChangeScope createForContinuedApply(Collection<String> groupNames) {
        return new ChangeScope(Set.of(), createForApply(groupNames).supersedingKinds, List.copyOf(groupNames), null);
    }

    /** For a handover, a migration or a restart of one of the group's servers. */
    public static ChangeScope createForServer(String groupName) {
        return new ChangeScope(
                Set.of(Kind.OTHER_JOB), Set.of(Kind.CUSTODY, Kind.SPEC, Kind.OTHER_JOB), List.of(groupName), null);
    }

    /** Maintenance supersedes a rebuild. A limited token can send one, so it supersedes only its group's earlier rebuilds. */
    public static ChangeScope createForRebuild(String groupName) {
        return new ChangeScope(Set.of(), REGION.supersedingKinds, REGION.names, "(rebuild " + groupName + ")");
    }

    /** For a request that knows no group of the job, because none is stored. */
    public static ChangeScope createForJobId(String requestId) {
        return new ChangeScope(Set.of(), Set.of(), List.of(), requestId);
    }

    /** For a job's submission, retry, cancellation and priority. */
    public static ChangeScope createForJob(String requestId, JobAction action, Stream<String> groupNames) {
        List<String> names = (action == JobAction.START_DRILL
                        ? groupNames.flatMap(name -> Stream.of(name, Names.formatDrillName(name)))
                        : groupNames)
                .toList();
        Set<Kind> kinds = Set.of(action.hasTrait(JobAction.Trait.CHANGES_CUSTODY) ? Kind.CUSTODY : Kind.OTHER_JOB);
        return new ChangeScope(
                kinds,
                action == JobAction.TAKEOVER ? kinds : Set.of(Kind.CUSTODY, Kind.SPEC, Kind.OTHER_JOB),
                names,
                requestId);
    }
}
