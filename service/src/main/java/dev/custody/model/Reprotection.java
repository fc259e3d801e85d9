package dev.custody.model;

/** How far a group is from being protected again after its stand-down, as the losing region sees it. */
public enum Reprotection {
    /** The survivor's first delta is incomplete. */
    @Wire(1)
    RESYNCING,
    /** That delta has arrived, and the survivor is not yet within the recovery point objective. */
    @Wire(2)
    CATCHING_UP,
    @Wire(3)
    PEER_UNREACHABLE,
    /** The mirror is paused, the standby is full, or the survivor cannot read its data. */
    @Wire(4)
    BLOCKED,
    /** The group's primary was not asked, or did not answer. */
    @Wire(5)
    UNKNOWN,
    @Wire(6)
    PROTECTED,
    /** Custody changed again before the region had recorded the group as protected. */
    @Wire(7)
    SUPERSEDED;

    public boolean isFinal() {
        return this == PROTECTED || this == SUPERSEDED;
    }
}
