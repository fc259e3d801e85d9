package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeTableTest {
    private static final List<String> FLEET_NAMES = listNames("fleet", 0, 4_000);

    private ChangeTable table = new ChangeTable(0, new byte[0]);

    @Test
    void unrelatedChangesDoNotSupersedeLargeRequestOnceTableIsFull() {
        recordChange(ChangeScope.createForApply(listNames("earlier", 0, 4_000)));
        ChangeScope job = ChangeScope.createForJob("large", JobAction.RESYNC, FLEET_NAMES.stream());
        recordChange(job);
        int requestCount = table.getCount();

        for (int index = 0; index < 300; index++) {
            List<String> names = listNames("other", index, 1);
            recordChange(ChangeScope.createForApply(names));
            recordChange(ChangeScope.createForJob("job-" + index, JobAction.RELEASE, names.stream()));
        }

        assertThat(table.supersedesRequest(job, requestCount)).isFalse();
        assertThat(table.supersedesRequest(ChangeScope.createForApply(FLEET_NAMES), requestCount))
                .isFalse();
    }

    @Test
    void repeatedChangesOfOtherGroupsNeverSupersedeLargeRequest() {
        for (int index = 0; index < 100; index++) {
            recordChange(ChangeScope.createForApply(listNames("other", 0, 300)));
        }

        assertThat(table.supersedesRequest(ChangeScope.createForApply(FLEET_NAMES), 0))
                .isFalse();
    }

    @Test
    void largeApplyDoesNotSupersedeTakeover() {
        recordChange(ChangeScope.createForApply(FLEET_NAMES));

        assertThat(table.supersedesRequest(ChangeScope.createForJob("r1", JobAction.TAKEOVER, FLEET_NAMES.stream()), 0))
                .isFalse();
    }

    @Test
    void relatedChangeSupersedesRequestHoweverManyFollowIt() {
        var random = new Random(1);
        List<ChangeScope> changes = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            changes.add(createRandomScope(random, random.nextInt(30) == 0 ? 1_500 : 1 + random.nextInt(20)));
            recordChange(changes.getLast());
            int requestCount = random.nextInt(changes.size());
            ChangeScope change = changes.get(requestCount);
            var request = new ChangeScope(
                    Set.of(),
                    change.kinds(),
                    List.of(change.names().get(random.nextInt(change.names().size()))),
                    null);

            assertThat(table.supersedesRequest(request, requestCount)).isTrue();
            assertThat(table.supersedesRequest(request, table.getCount())).isFalse();
            if (change.jobId() != null) {
                assertThat(table.supersedesRequest(ChangeScope.createForJobId(change.jobId()), requestCount))
                        .isTrue();
            }
        }
        assertThat(table.encodeCells()).hasSizeLessThanOrEqualTo(17 * 1024);
    }

    private static ChangeScope createRandomScope(Random random, int nameCount) {
        List<String> names = listNames("group", random.nextInt(10_000), nameCount);
        JobAction action = random.nextBoolean() ? JobAction.RELEASE : JobAction.PAUSE_MIRROR;
        return random.nextBoolean()
                ? ChangeScope.createForApply(names)
                : ChangeScope.createForJob("job-" + random.nextInt(), action, names.stream());
    }

    /** Passes the table through its stored form. */
    private void recordChange(ChangeScope scope) {
        ChangeTable next = table.recordChange(scope);
        table = new ChangeTable(next.getCount(), next.encodeCells());
    }

    private static List<String> listNames(String prefix, int firstIndex, int nameCount) {
        return IntStream.range(firstIndex, firstIndex + nameCount)
                .mapToObj(index -> prefix + index)
                .toList();
    }
}
