package dev.custody.lab.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.JobView;

public final class JobAssertions {
    private JobAssertions() {}

    /** Ignores the protection of a resync's groups, which advances after the stand-down with or without a retry. */
    public static void assertUnchangedByRetry(JobView actual, JobView expected) {
        assertThat(actual)
                .as("job %s after a retry", expected.requestId())
                .usingRecursiveComparison()
                .ignoringFields("state", "unprotectedGroups")
                .isEqualTo(expected);
    }
}
