package dev.custody.cli.commands;

import dev.custody.cli.UnitConverters;
import dev.custody.model.JobTarget;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.ITypeConverter;

/** Converts the value of {@code --at}. An age is subtracted from this host's clock, once for all groups. */
final class PointTimeConverter implements ITypeConverter<JobTarget.PointTime> {
    static final String DESCRIPTION =
            "Use each group's newest recovery point at or before a time, such as 2030-01-31T08:00:00Z, or an age, such as 21m.";

    @Override
    public JobTarget.PointTime convert(String text) {
        Instant now = Instant.now();
        Instant time = UnitConverters.parseTime(text, now);
        return new JobTarget.PointTime(
                time.toEpochMilli(),
                text.contains("-") ? null : Duration.between(time, now).toMillis());
    }
}
