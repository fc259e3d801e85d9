package dev.custody.model;

/** An operator's change of one server. */
public enum ServerAction {
    @Wire(1)
    DECLARE_HANDOVER,
    @Wire(2)
    COMPLETE_HANDOVER,
    /** Also cancels a managed server's migration. */
    @Wire(3)
    CANCEL_HANDOVER,
    @Wire(4)
    MIGRATE,
    @Wire(5)
    RESTART
}
