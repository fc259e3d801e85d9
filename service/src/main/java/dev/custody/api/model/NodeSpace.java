package dev.custody.api.model;

/** The volume that holds a node's data directory, to within 0.5% of its size. {@code freeBytes} includes the node's reserve. */
public record NodeSpace(long usedBytes, long freeBytes) {}
