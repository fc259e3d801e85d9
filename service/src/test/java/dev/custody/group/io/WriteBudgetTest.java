package dev.custody.group.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class WriteBudgetTest {
    private final WriteBudget budget = new WriteBudget();

    @Test
    void admitsTheLargestWriteBesideAStalledGroup() {
        fillAccount(budget.openAccount(), 1 << 20);

        assertThat(budget.openAccount().fitsShare(32 << 20)).isTrue();
    }

    @Test
    void admitsSmallerWritesBesideManyStalledGroups() {
        stallManyGroups();

        assertThat(budget.openAccount().fitsShare(16 << 20)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "groups that cannot commit keep their bytes", withExceptions = AssertionError.class)
    void admitsTheLargestWriteBesideManyStalledGroups() {
        stallManyGroups();

        assertThat(budget.openAccount().fitsShare(32 << 20)).isTrue();
    }

    @Test
    void releasesAClosedAccountOnce() {
        WriteBudget.Account account = budget.openAccount();
        fillAccount(account, 1 << 20);

        account.closeAccount();
        account.addBytes(-(1 << 20));

        assertThat(budget.openAccount().fitsUnrestricted(160 << 20)).isTrue();
        assertThat(budget.openAccount().fitsUnrestricted(161 << 20)).isFalse();
    }

    private void stallManyGroups() {
        for (int index = 0; index < 100; index++) {
            fillAccount(budget.openAccount(), 32 << 20);
        }
    }

    private static void fillAccount(WriteBudget.Account account, int writeBytes) {
        while (account.fitsUnrestricted(writeBytes) || account.fitsShare(writeBytes)) {
            account.addBytes(writeBytes);
        }
    }
}
