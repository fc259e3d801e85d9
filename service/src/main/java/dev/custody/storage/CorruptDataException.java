package dev.custody.storage;

import dev.custody.model.Wire;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** Stored bytes failed their checksum or format check. The message names the file and position. */
public class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The blocks {@code [startAddress, endAddress)} as read in {@code layerId}; the first and last are damaged. */
    public record DamagedBlocks(
            @Wire(1) long layerId,
            @Wire(2) long startAddress,
            @Wire(3) long endAddress) implements Serializable {}

    private final @Nullable DamagedBlocks damagedBlocks;

    public CorruptDataException(String message) {
        this(message, null);
    }

    public CorruptDataException(String message, @Nullable DamagedBlocks damagedBlocks) {
        super(message);
        this.damagedBlocks = damagedBlocks;
    }

    /** Returns what to give to {@link GroupStore#repairBlocks}, or null if only a new copy of the replica can help. */
    public @Nullable DamagedBlocks getDamagedBlocks() {
        return damagedBlocks;
    }
}
