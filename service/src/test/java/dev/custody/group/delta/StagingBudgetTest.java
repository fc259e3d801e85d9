package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StagingBudgetTest {
    private final StagingBudget budget = new StagingBudget(100);
    private final StagingBudget.Share first = budget.createShare();
    private final StagingBudget.Share second = budget.createShare();

    @Test
    void givesASingleTransferTheWholeBudget() {
        first.addBytes(99);
        assertThat(first.hasRoom()).isTrue();

        first.addBytes(1);
        assertThat(first.hasRoom()).isFalse();
    }

    @Test
    void leavesHalfToAnotherTransferWhileOneCannotCommit() {
        first.addBytes(1000);
        assertThat(second.hasRoom()).isTrue();

        second.addBytes(49);
        assertThat(second.hasRoom()).isTrue();

        second.addBytes(1);
        assertThat(second.hasRoom()).isFalse();

        first.releaseBytes();
        assertThat(second.hasRoom()).isTrue();
    }
}
