package dev.custody.api.model;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/witness}. Send one to each region, with the same {@code settingsVersion}. It is idempotent.
 *
 * @param address the HOST:PORT at which this region reaches the witness; null removes the witness
 * @param settingsVersion above that of both regions
 */
public record WitnessChange(@Nullable String address, long settingsVersion) {}
