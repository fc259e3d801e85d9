package dev.custody.group.peer;

/** Measures how long the group's primary in the peer region has been out of contact with this primary. */
public final class PeerSilence {
    /** Contact is lost for a few seconds in any failover, in either region. */
    public static final long MAX_FAILOVER_MILLIS = 15_000;

    private long startMillis;

    /** At the previous advance, which for an idle group was seconds ago. */
    private boolean hadContact;

    private boolean hadContactSinceCut;

    PeerSilence(long nowMillis) {
        this.startMillis = nowMillis;
    }

    /** Silence before {@code resumeMillis}, when this process last resumed from a pause, does not count. */
    void advance(long nowMillis, long resumeMillis, boolean hasContact, boolean isLinkUp) {
        startMillis = hadContact || hasContact ? nowMillis : Math.max(startMillis, resumeMillis);
        hadContact = hasContact;
        hadContactSinceCut = hasContact || (hadContactSinceCut && isLinkUp);
    }

    long measureMillis(long nowMillis) {
        return hadContact ? 0 : nowMillis - startMillis;
    }

    /** Returns whether a change of the peer's primary explains the silence. After a cut, the peer may have taken over. */
    boolean mayBePeerFailover(long nowMillis) {
        return hadContactSinceCut && measureMillis(nowMillis) < MAX_FAILOVER_MILLIS;
    }
}
