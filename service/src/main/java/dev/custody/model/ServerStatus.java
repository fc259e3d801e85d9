package dev.custody.model;

import org.jspecify.annotations.Nullable;

/**
 * One server of an active group. {@code driver} and {@code host} are null if it is managed externally.
 *
 * @param condition null if it is running, or managed externally
 * @param killedByRestart whether {@code handover} is a restart that killed the previous instance after its stop grace
 */
public record ServerStatus(
        @Wire(1) String group,
        @Wire(2) String name,
        @Wire(3) @Nullable String driver,
        @Wire(4) @Nullable String host,
        @Wire(5) @Nullable ServerCondition condition,
        @Wire(6) @Nullable HandoverStatus handover,
        @Wire(7) boolean killedByRestart) {}
