package dev.custody.replication;

import dev.custody.model.RecoveryState.Gap;
import dev.custody.model.Stored;
import java.util.List;

/** What a copy stores of its placement, because the catalog can go back or forget the group. */
record Lineage(
        @Stored("groupName") String groupName,
        @Stored("gaps") List<Gap> gaps,
        @Stored("placementVersion") int placementVersion) {}
