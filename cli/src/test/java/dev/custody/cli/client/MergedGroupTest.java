package dev.custody.cli.client;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergedGroupTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # state, epoch, protection and lag of each side; expected protection and lag
            ACTIVE 1 PROTECTED 3,        STANDBY 1 UNKNOWN,     PROTECTED,        3
            ACTIVE 1 CATCHING_UP 90,     ,                      CATCHING_UP,      90
            RELEASED 1 PROTECTED 0,      STANDBY 1 UNKNOWN,     PROTECTED,        0
            ACTIVE 1 PROTECTED 0,        ACTIVE 2 SPLIT 5,      SPLIT,            5
            ACTIVE 3 SPLIT 0,            ACTIVE 2 SPLIT 0,      SPLIT,
            ACTIVE 3 SPLIT,              ACTIVE 2 SPLIT 5,      SPLIT,
            RELEASED 1 SPLIT 8,          ACTIVE 2 SPLIT 5,      SPLIT,            8
            RELEASED 1 PROTECTED 0,      ACTIVE 2 RESYNCING 4,  RESYNCING,        4
            STANDBY 1 UNKNOWN,           ,                      UNKNOWN,
            STANDBY 1 PEER_UNREACHABLE,  ,                      PEER_UNREACHABLE,
            """)
    void takesProtectionFromSendingSideInEitherOrder(
            String firstSide, String secondSide, Protection expectedProtection, Double expectedLagSeconds) {
        GroupView first = parseView(firstSide);
        GroupView second = parseView(secondSide);

        assertThat(List.of(mergeViews(first, second), mergeViews(second, first)))
                .allSatisfy(group -> {
                    assertThat(group.protection()).isEqualTo(expectedProtection);
                    assertThat(group.lagSeconds()).isEqualTo(expectedLagSeconds);
                });
    }

    @Test
    void reportsUnavailableGroupAsNullSide() {
        MergedGroup group = mergeViews(new GroupView("orders", null, List.of(), List.of(), 1, null), null);

        assertThat(group.protection()).isEqualTo(Protection.UNKNOWN);
        assertThat(group.regions()).containsEntry("north", null).containsEntry("south", null);
    }

    private static MergedGroup mergeViews(GroupView north, GroupView south) {
        Map<String, GroupView> views = new LinkedHashMap<>();
        views.put("north", north);
        views.put("south", south);
        return MergedGroup.mergeViews("orders", views);
    }

    private static GroupView parseView(String text) {
        if (text == null) {
            return null;
        }
        Scanner fields = new Scanner(text);
        return createView(
                "orders",
                CustodyState.valueOf(fields.next()),
                fields.nextLong(),
                Protection.valueOf(fields.next()),
                fields.hasNext() ? Double.valueOf(fields.next()) : null);
    }
}
