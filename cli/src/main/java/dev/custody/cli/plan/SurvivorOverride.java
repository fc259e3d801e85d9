package dev.custody.cli.plan;

import dev.custody.model.Names;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives the groups that match another survivor or, if {@code survivor} is null, skips them. */
public record SurvivorOverride(@Nullable String survivor, Predicate<SplitGroup> condition) {
    /** Parses {@code SURVIVOR:KEY=VALUE} or {@code SURVIVOR:GROUP}. */
    public static SurvivorOverride parseText(String text, Collection<String> regionNames) {
        String[] survivorAndCriterion = text.split(":", 2);
        String[] keyAndValue = survivorAndCriterion[survivorAndCriterion.length - 1].split("=", 2);
        if (survivorAndCriterion.length != 2 || !Names.isValidName(keyAndValue[0])) {
            throw new IllegalArgumentException("expected REGION:KEY=VALUE or REGION:GROUP");
        }
        return new SurvivorOverride(
                Survivors.parseSurvivor(survivorAndCriterion[0], regionNames),
                keyAndValue.length == 2
                        ? group -> group.hasLabel(keyAndValue[0], keyAndValue[1])
                        : group -> group.name().equals(keyAndValue[0]));
    }
}
