package dev.custody.security;

/** The holder of a valid API token. */
public record Caller(String name, Role role, GroupPatterns groups) {}
