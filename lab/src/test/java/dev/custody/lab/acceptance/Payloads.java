package dev.custody.lab.acceptance;

import java.util.SplittableRandom;

/** Incompressible test data. */
final class Payloads {
    static final int KIB = 1 << 10;
    static final int MIB = 1 << 20;

    private Payloads() {}

    static byte[] createPayload(long seed, int length) {
        byte[] payload = new byte[length];
        new SplittableRandom(seed).nextBytes(payload);
        return payload;
    }
}
