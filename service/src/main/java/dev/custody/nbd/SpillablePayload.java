package dev.custody.nbd;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.WritePayload;
import dev.custody.model.BlockBatch;
import org.jspecify.annotations.Nullable;

/** A write's data, which moves to a file if the write stalls while others need its memory, and returns when it must be sent. */
final class SpillablePayload implements WritePayload {
    private final int length;
    private final ShardMemory.Reservation reservation;
    private final SpillDirectory directory;

    /** The data as it was received, until it is needed as an array. Then {@link #data} replaces it. */
    private @Nullable BlockBatch blocks;

    private byte @Nullable [] data;
    private SpillDirectory.@Nullable SpillFile file;

    /** Not null while the data is being loaded. */
    private @Nullable Runnable onLoaded;

    private int acquireCount;
    private boolean isWritingFile;
    private boolean isReadingFile;
    private boolean isDiscarded;

    SpillablePayload(byte[] data, ShardMemory.Reservation reservation, SpillDirectory directory) {
        this(data.length, reservation, directory);
        this.data = data;
    }

    /** Takes ownership of {@code blocks}. */
    SpillablePayload(BlockBatch blocks, ShardMemory.Reservation reservation, SpillDirectory directory) {
        this(blocks.getDataByteCount(), reservation, directory);
        this.blocks = blocks;
    }

    private SpillablePayload(int length, ShardMemory.Reservation reservation, SpillDirectory directory) {
        this.length = length;
        this.reservation = reservation;
        this.directory = directory;
        reservation.setReclaimer(this::spillData);
    }

    @Override
    public int getLength() {
        return length;
    }

    @Override
    public byte @Nullable [] tryAcquireData(Runnable newOnLoaded) {
        moveToArray();
        if (data != null) {
            acquireCount++;
            return data;
        }
        boolean isLoading = onLoaded != null;
        onLoaded = newOnLoaded;
        if (!isLoading && !isDiscarded && reservation.reserveForReload(this::loadData)) {
            loadData();
        }
        return null;
    }

    @Override
    public @Nullable BlockBatch tryAcquireBlocks() {
        if (blocks == null) {
            return null;
        }
        acquireCount++;
        return blocks.retainAt(0);
    }

    @Override
    public void releaseData() {
        if (--acquireCount > 0 || isDiscarded) {
            return;
        }
        if (file != null) {
            spillData();
        } else {
            reservation.setReclaimer(this::spillData);
        }
    }

    /** Call it once the write has been answered. */
    void discardPayload() {
        isDiscarded = true;
        releaseBlocks();
        data = null;
        reservation.clearReclaimer();
        if (!isReadingFile) {
            deleteFile();
        }
    }

    private void moveToArray() {
        if (blocks != null) {
            data = blocks.copyData();
            releaseBlocks();
        }
    }

    private void releaseBlocks() {
        if (blocks != null) {
            blocks.releaseData();
            blocks = null;
        }
    }

    private void spillData() {
        if (acquireCount == 0) {
            moveToArray();
        }
        if (data == null || acquireCount > 0 || isWritingFile) {
            return;
        }
        if (file != null) {
            data = null;
            reservation.returnMemory();
            return;
        }
        isWritingFile = true;
        directory.writeFile(data, writtenFile -> {
            isWritingFile = false;
            file = writtenFile.orElse(null);
            if (isDiscarded) {
                deleteFile();
            } else if (file == null) {
                reservation.markUnspillable();
                reservation.setReclaimer(this::spillData);
            } else {
                spillData();
            }
        });
    }

    private void loadData() {
        if (isDiscarded) {
            return;
        }
        isReadingFile = true;
        directory.readFile(requireNonNull(file), content -> {
            isReadingFile = false;
            if (isDiscarded) {
                deleteFile();
                return;
            }
            data = content;
            reservation.setReclaimer(this::spillData);
            Runnable callback = requireNonNull(onLoaded);
            onLoaded = null;
            callback.run();
        });
    }

    private void deleteFile() {
        if (file != null) {
            directory.deleteFile(file);
            file = null;
        }
    }
}
