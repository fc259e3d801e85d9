package dev.custody.group.primary;

import java.util.List;

/**
 * The servers that did not shut down by themselves when a group's servers were stopped.
 *
 * @param unstoppedNames those not known to have stopped
 * @param killedNames those that were killed at the end of their stop grace
 */
public record StopResult(List<String> unstoppedNames, List<String> killedNames) {
    public static final StopResult CLEAN = new StopResult(List.of(), List.of());
}
