package dev.custody.lab.check.verification;

/** Evidence that {@code promise} was broken. {@code subject} is usually a group. */
public record Violation(Promise promise, String subject, String evidence) {}
