package dev.custody.api.model;

/**
 * The response of {@code GET /v1/change-count}: how many requests for a change the region has begun. A change that
 * carries it in {@link #HEADER} fails with {@code superseded} if another has begun since.
 */
public record ChangeCount(int changeCount) {
    public static final String HEADER = "X-Change-Count";
}
