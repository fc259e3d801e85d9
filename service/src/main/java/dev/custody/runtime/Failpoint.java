package dev.custody.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The named steps at which a crash test can hold a thread. They do nothing unless the JVM was started with {@link
 * #HANDLER_PROPERTY}, which names a {@link Handler}. Only the tests contain one.
 */
public enum Failpoint {
    // The subject is the request ID.
    DURING_TAKEOVER,
    BEFORE_JOB_RECORD,
    AFTER_JOB_RECORD,
    /** Any record of a job while its first group is running. */
    BEFORE_RECORD_DURING_FIRST_GROUP,

    // The subject is the group's name.
    BEFORE_DISPATCH_RECORD,
    AFTER_DISPATCH_RECORD,
    BEFORE_RESULT_RECORD,
    AFTER_RESULT_RECORD,

    // The subject is the group's ID.
    BEFORE_CHECK,
    BEFORE_POINT_OF_NO_RETURN,
    AFTER_POINT_OF_NO_RETURN,
    BEFORE_SEAL,
    AFTER_SEAL,
    BEFORE_STAGING,
    AFTER_STAGING,
    BEFORE_DELTA_COMMIT,
    AFTER_DELTA_COMMIT,
    BEFORE_LOG_APPEND;

    public static final String HANDLER_PROPERTY = "custody.failpointHandler";

    private static final @Nullable Handler HANDLER = loadHandler();

    /** Called on the thread that takes the step, which it may block. */
    public interface Handler {
        void handleFailpoint(Failpoint failpoint, String subject);
    }

    public void notifyHandler(Object subject) {
        if (HANDLER != null) {
            HANDLER.handleFailpoint(this, subject.toString());
        }
    }

    private static @Nullable Handler loadHandler() {
        String className = System.getProperty(HANDLER_PROPERTY);
        try {
            return className == null
                    ? null
                    : Class.forName(className)
                            .asSubclass(Handler.class)
                            .getConstructor()
                            .newInstance();
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot create %s=%s".formatted(HANDLER_PROPERTY, className), exception);
        }
    }
}
