package dev.custody.control.jobs;

import java.util.Locale;

/** A request ID was submitted again with other parameters, or after its job was deleted. Nothing was changed. */
public final class RequestIdConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RequestIdConflictException(String expiredRequestId) {
        super(
                "request ID \"%s\" belonged to a finished job whose record has been deleted, and cannot act again; see `custody group history`, or use a new request ID"
                        .formatted(expiredRequestId));
    }

    RequestIdConflictException(JobDefinition existing) {
        super(
                "request ID \"%s\" already belongs to a %s job with other groups or options (its force=%s); repeat that command exactly, or use a new request ID; see `custody job show %s`"
                        .formatted(
                                existing.requestId(),
                                existing.parameters().action().name().toLowerCase(Locale.ROOT),
                                existing.parameters().force(),
                                existing.requestId()));
    }
}
