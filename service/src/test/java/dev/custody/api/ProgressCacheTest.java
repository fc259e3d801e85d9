package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.ResyncProgress;
import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.Reprotection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressCacheTest {
    private final ProgressCache cache = new ProgressCache();

    @Test
    void substitutesAgedAnswerOfSameJobUntilItExpires() {
        cache.completeReplies("job", Map.of("slow", createProgress(7L), "fast", createProgress(1L)), 0);

        assertThat(cache.completeReplies("job", Map.of("fast", createProgress(2L)), 1_000))
                .isEqualTo(Map.of("slow", createProgress(0L, 0L, 7L), "fast", createProgress(2L)));
        assertThat(cache.completeReplies("other", Map.of(), 1_000)).isEmpty();
        assertThat(cache.completeReplies("job", Map.of(), 30_001)).containsOnlyKeys("fast");
    }

    @Test
    void forgetsLeastRecentlyQueriedJob() {
        for (int jobIndex = 0; jobIndex < 9; jobIndex++) {
            cache.completeReplies("job-" + jobIndex, Map.of("group", createProgress(1L)), 0);
        }

        assertThat(cache.completeReplies("job-1", Map.of(), 0)).hasSize(1);
        assertThat(cache.completeReplies("job-0", Map.of(), 0)).isEmpty();
    }

    private static ResyncProgress createProgress(Long... buckets) {
        return new ResyncProgress(
                true, false, 100, 10, new RateHistory(List.of(buckets)), Arrivals.NONE, 1, Reprotection.RESYNCING);
    }
}
