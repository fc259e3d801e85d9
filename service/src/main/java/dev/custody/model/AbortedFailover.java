package dev.custody.model;

/** A failover's attempt that was refused or interrupted {@code ageMillis} ago. An age needs no comparison of the regions' clocks. */
public record AbortedFailover(
        @Wire(1) String requestId, @Wire(2) long ageMillis) {}
