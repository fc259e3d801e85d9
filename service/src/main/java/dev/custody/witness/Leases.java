package dev.custody.witness;

/** The durations of a lease, whether the witness or a standby grants it. Each is on its owner's monotonic clock. */
public final class Leases {
    /** The holder counts from its request. */
    public static final long HOLDER_MILLIS = 10_000;

    /** The grantor counts from the request's arrival, so its clock may be up to 25% faster than the holder's. */
    public static final long GRANTOR_MILLIS = 12_500;

    private Leases() {}
}
