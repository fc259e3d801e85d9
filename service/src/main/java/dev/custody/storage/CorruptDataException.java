package dev.custody.storage;

import dev.custody.model.Wire;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stored bytes failed their checksum or format check. The message names the file and position. */
public class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The blocks {@code [startAddress, endAddress)} as read in {@code layerId}; the first and last are damaged. */
    public record DamagedBlocks(
            @Wire(1) long layerId,
            @Wire(2) long startAddress,
            @Wire(3) long endAddress) implements Serializable {}

    /** Where the block at {@code address} is stored. */
    public record BlockLocation(long address, String fileName, long position) implements Serializable {}

    private final @Nullable DamagedBlocks damagedBlocks;
    private final BlockLocation[] locations;
    private final long[] unreadAddresses;
    private final AddressRange[] ranges;

    public CorruptDataException(String message) {
        this(message, List.of());
    }

    public CorruptDataException(String message, List<AddressRange> ranges) {
        super(message);
        damagedBlocks = null;
        locations = new BlockLocation[0];
        unreadAddresses = new long[0];
        this.ranges = ranges.toArray(AddressRange[]::new);
    }

    /** {@code locations} is not empty, and sorted by address. */
    public CorruptDataException(
            long layerId, List<BlockLocation> locations, long[] unreadAddresses, List<AddressRange> ranges) {
        BlockLocation first = locations.getFirst();
        super("block at address=%d in file=%s at position=%d fails its checksum"
                .formatted(first.address(), first.fileName(), first.position()));
        damagedBlocks =
                new DamagedBlocks(layerId, first.address(), locations.getLast().address() + 1);
        this.unreadAddresses = unreadAddresses.clone();
        this.locations = locations.toArray(BlockLocation[]::new);
        this.ranges = ranges.toArray(AddressRange[]::new);
    }

    /** Returns null if only a copy from another replica can help, and {@link GroupStore#startRepair} cannot. */
    public @Nullable DamagedBlocks getDamagedBlocks() {
        return damagedBlocks;
    }

    /** Lists the sorted ranges whose copy from another replica ends the damage. Without any, it takes a full copy. */
    public List<AddressRange> listRanges() {
        return List.of(ranges);
    }

    public CorruptDataException limitToRange(AddressRange range) {
        return new CorruptDataException(String.valueOf(getMessage()), List.of(range));
    }

    /** Returns whether the read of the block at {@code address} is known to have failed, so that its stored bytes may be intact. */
    public boolean isUnread(long address) {
        return Arrays.stream(unreadAddresses).anyMatch(unreadAddress -> unreadAddress == address);
    }

    public List<BlockLocation> listLocations() {
        return List.of(locations);
    }
}
