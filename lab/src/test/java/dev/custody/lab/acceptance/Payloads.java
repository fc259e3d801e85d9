package dev.custody.lab.acceptance;

import java.util.SplittableRandom;

/** Incompressible test data. */
public final class Payloads {
    public static final int KIB = 1 << 10;
    public static final int MIB = 1 << 20;

    private Payloads() {}

    public static byte[] createPayload(long seed, int length) {
        byte[] payload = new byte[length];
        new SplittableRandom(seed).nextBytes(payload);
        return payload;
    }
}
