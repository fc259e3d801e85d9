package dev.custody.model;

/** A single sign-on that has begun. The user confirms {@code userCode} at {@code verificationUri}, while the client polls with {@code deviceCode}. */
public record DeviceLogin(String verificationUri, String userCode, String deviceCode, long intervalSeconds) {}
