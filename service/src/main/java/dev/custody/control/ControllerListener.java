package dev.custody.control;

/**
 * Follows this node's controller role. Calls alternate, starting with {@link #startControlling}, and run on one thread.
 * A paused node learns late that it has lost the role, so a controller's writes must be conditional.
 */
public interface ControllerListener {
    void startControlling();

    void stopControlling();
}
