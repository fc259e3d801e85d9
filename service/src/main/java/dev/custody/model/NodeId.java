package dev.custody.model;

/** One run of a node process. {@code bootId} is random, nonzero and changes on every start. */
public record NodeId(String name, long bootId) {}
