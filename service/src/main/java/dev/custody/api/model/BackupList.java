package dev.custody.api.model;

import java.util.List;

/**
 * The response of {@code GET /v1/backups} and {@code POST /v1/backups/query}, sorted by group and then by age.
 *
 * @param unavailableGroups the groups whose backups are missing from the list because their primary did not answer
 */
public record BackupList(String region, List<BackupView> backups, List<String> unavailableGroups) {}
