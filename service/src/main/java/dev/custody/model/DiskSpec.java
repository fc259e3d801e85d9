package dev.custody.model;

/** A disk of a server. {@code sizeBytes} is a positive multiple of 512. */
public record DiskSpec(String name, long sizeBytes) {}
