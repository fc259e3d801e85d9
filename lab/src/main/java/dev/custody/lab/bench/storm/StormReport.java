package dev.custody.lab.bench.storm;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.lab.bench.storm.workload.StormParameters;
import dev.custody.lab.bench.storm.workload.WorkloadGenerator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code custody bench storm}, and its JSON document.
 *
 * @param mismatches the first difference in each disk that differs from the model, and what the audit found
 * @param score null unless {@code verified}
 * @param phaseSeconds the duration of every phase, in order
 */
record StormReport(
        StormParameters parameters,
        boolean verified,
        int verifiedDiskCount,
        int verifiedRecoveryPointCount,
        List<String> mismatches,
        @Nullable StormScore score,
        List<StormTarget> targets,
        Map<String, Double> phaseSeconds) {
    static StormReport evaluateStorm(
            WorkloadGenerator generator, StormRecord record, Map<String, Double> phaseSeconds) {
        StormParameters parameters = generator.getParameters();
        RecoveryAudit audit = RecoveryAudit.auditStorm(parameters, record);
        List<String> mismatches = Stream.concat(
                        record.verification().mismatches().stream(), audit.violations().stream())
                .toList();
        StormScore score = mismatches.isEmpty() ? StormScore.computeScore(generator, record, audit) : null;
        return new StormReport(
                parameters,
                score != null,
                record.verification().diskCount(),
                record.verification().recoveryPointCount(),
                mismatches,
                score,
                score == null ? List.of() : StormTarget.listTargets(parameters, score),
                phaseSeconds);
    }

    /** Prints the report, and returns the command's exit code. A missed target is a result and not an error. */
    int printReport(Output output) {
        output.printResult(this, () -> new StormSummary().formatReport(this));
        return verified ? ExitCode.DONE : ExitCode.ERROR;
    }
}
