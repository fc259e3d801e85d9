package dev.custody.storage.engine;

import dev.custody.runtime.flow.DutyCycle;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BaseRecount;
import java.time.Duration;
import java.util.Collection;

/**
 * Counts the blocks of one base at a time from its checksum files, while that group's folds wait. This makes the count exact
 * after an interrupted fold, and finds blocks that both files have lost.
 */
final class BaseCounter {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final DutyCycle DUTY_CYCLE = new DutyCycle(25, 100);

    private final StorageContext context;
    private final Collection<DiskGroupStore> groups;

    /** {@code groups} is a live view of the shard's groups. */
    BaseCounter(StorageContext context, Collection<DiskGroupStore> groups) {
        this.context = context.withoutCaches();
        this.groups = groups;
    }

    void countNextBase() {
        groups.stream()
                .filter(group -> group.isRecountDue() && !group.getPlanner().hasUnfinishedFold())
                .findFirst()
                .ifPresentOrElse(
                        group -> countNextRange(group, new BaseRecount(context, group.startRecount())),
                        () -> context.loop().schedule(CHECK_INTERVAL, this::countNextBase));
    }

    private void countNextRange(DiskGroupStore group, BaseRecount recount) {
        if (group.isRetired()) {
            countNextBase();
            return;
        }
        long startMillis = context.loop().getMonotonicMillis();
        context.reads()
                .submitRead(
                        recount::countNextRange,
                        counted -> context.loop()
                                .schedule(
                                        Duration.ofMillis(DUTY_CYCLE.computePauseMillis(
                                                context.loop().getMonotonicMillis() - startMillis)),
                                        () -> counted.ifPresentOrElse(
                                                base -> finishGroup(group, base),
                                                () -> countNextRange(group, recount))),
                        damage -> reportDamage(group, damage));
    }

    private void reportDamage(DiskGroupStore group, CorruptDataException damage) {
        group.reportDamage(damage);
        finishGroup(group, group.getTree().getBase());
    }

    private void finishGroup(DiskGroupStore group, Base base) {
        group.finishRecount(base);
        countNextBase();
    }
}
