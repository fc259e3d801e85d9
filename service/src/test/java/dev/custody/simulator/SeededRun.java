package dev.custody.simulator;

import java.util.List;

/** A simulation that throws if the product violates a promise. The same seed gives the same run. */
interface SeededRun extends Runnable {
    /** Returns what was done to the system, and what came of it. */
    List<String> getTrace();
}
