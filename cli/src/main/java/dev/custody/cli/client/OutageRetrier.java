package dev.custody.cli.client;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a request while its region does not answer, for long enough that the whole region can restart. */
final class OutageRetrier {
    static final Duration MAX_OUTAGE = Duration.ofMinutes(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final Deadline deadline;
    private final Consumer<String> warningListener;

    OutageRetrier(Deadline deadline, Consumer<String> warningListener) {
        this.deadline = deadline;
        this.warningListener = warningListener;
    }

    /** Throws {@link IncompleteException} if the outage lasts until the deadline or beyond {@link #MAX_OUTAGE}. */
    <T> T retryRequest(Supplier<T> request) {
        Deadline outageDeadline = new Deadline(MAX_OUTAGE);
        for (int attemptIndex = 0; ; attemptIndex++) {
            try {
                return request.get();
            } catch (ApiException exception) {
                if (!exception.isTransient()) {
                    throw exception;
                }
                if (deadline.hasExpired() || outageDeadline.hasExpired()) {
                    throw new IncompleteException("timeout: " + exception.getMessage());
                }
                if (attemptIndex == 0) {
                    warningListener.accept(exception.getMessage() + "; retrying");
                }
            }
            deadline.sleepFor(RETRY_INTERVAL);
        }
    }
}
