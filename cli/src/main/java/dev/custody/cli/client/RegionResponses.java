package dev.custody.cli.client;

import dev.custody.api.model.ApiError;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each region answered to one query, by region name. At least one region answered.
 *
 * @param regionNames the regions that were asked, in the order of the configuration
 * @param failures why each of the others did not answer
 */
public record RegionResponses<T>(List<String> regionNames, Map<String, T> responses, Map<String, String> failures) {
    /** Returns every region that was asked, with null for one that has no response. */
    public Map<String, @Nullable T> mapAllRegions() {
        Map<String, @Nullable T> allRegions = new LinkedHashMap<>();
        regionNames.forEach(regionName -> allRegions.put(regionName, responses.get(regionName)));
        return allRegions;
    }

    /** Reports that {@code subject} is missing, without claiming so for a region that did not answer. */
    public ApiException createNotFoundError(ApiError.Code code, String subject) {
        List<String> answeredRegions =
                regionNames.stream().filter(name -> !failures.containsKey(name)).toList();
        String message = "%s not found in region %s".formatted(subject, String.join(" or ", answeredRegions));
        return new ApiException(
                code, failures.isEmpty() ? message : message + ", and " + String.join(", ", failures.values()));
    }
}
