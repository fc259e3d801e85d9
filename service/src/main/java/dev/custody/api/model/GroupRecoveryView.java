package dev.custody.api.model;

import dev.custody.model.Outcome;
import java.util.List;

/**
 * The response of {@code POST /v1/groups/recover}. It omits the groups that wait for none of the lost nodes.
 *
 * @param allowsGroupCreation whether a recovered region without groups stops waiting for the lost nodes
 */
public record GroupRecoveryView(boolean dryRun, List<Result> results, boolean allowsGroupCreation) {
    /** {@code message} says what could be lost. */
    public record Result(String group, Outcome outcome, boolean risksDataLoss, String message) {}
}
