package dev.custody.group;

import dev.custody.model.Blocks;
import dev.custody.model.Names;
import java.util.List;

/** Makes a restored group independent: copies the rest of its origin in the background, then releases the backup. */
final class CloneCompletion {
    private final PrimaryContext context;
    private final CloneBlocks blocks;
    private boolean isCopying;
    private boolean isReleasing;

    CloneCompletion(PrimaryContext context, CloneBlocks blocks) {
        this.context = context;
        this.blocks = blocks;
    }

    void advance() {
        CloneOrigin origin = context.getCommitted().getOrigin();
        if (origin != null && !isCopying && blocks.isCurrent(origin) && !Names.isDrillName(context.getGroupName())) {
            isCopying = true;
            copyNextBlocks(origin);
        }
        List<CloneOrigin> formerOrigins = context.getCommitted().listFormerOrigins();
        if (!formerOrigins.isEmpty() && !isReleasing) {
            isReleasing = true;
            releaseBackup(formerOrigins.getFirst());
        }
    }

    private void copyNextBlocks(CloneOrigin origin) {
        long address = origin.copiedAddress();
        for (int diskNumber = 0; diskNumber < origin.layout().diskNames().size(); diskNumber++) {
            if (address
                    < Blocks.toEndAddress(
                            diskNumber, origin.attachDisk(diskNumber).sizeBytes())) {
                blocks.copyBlocks(
                        origin,
                        diskNumber,
                        Math.max(address, Blocks.toAddress(diskNumber, 0)),
                        endAddress -> finishStep(origin, new GroupCommand.RecordCopiedAddress(endAddress)));
                return;
            }
        }
        finishStep(origin, new GroupCommand.DetachOrigin());
    }

    private void finishStep(CloneOrigin origin, GroupCommand command) {
        if (blocks.isCurrent(origin)) {
            context.propose(command);
        }
        context.getLog().runAfterCommit(() -> {
            isCopying = false;
            advance();
        });
    }

    private void releaseBackup(CloneOrigin origin) {
        new OtherGroups(context)
                .callUntilAnswered(origin.groupName(), new GroupRequest.ReleaseOrigin(origin.requestId()), _ -> {
                    context.propose(new GroupCommand.ForgetOrigin(origin.requestId()));
                    context.getLog().runAfterCommit(() -> {
                        isReleasing = false;
                        advance();
                    });
                });
    }
}
