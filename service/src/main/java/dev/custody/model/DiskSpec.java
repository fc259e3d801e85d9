package dev.custody.model;

/** A disk of a server. {@code sizeBytes} is a positive multiple of 512. */
public record DiskSpec(
        @Wire(1) @Stored("name") String name,
        @Wire(2) @Stored("sizeBytes") long sizeBytes) {}
