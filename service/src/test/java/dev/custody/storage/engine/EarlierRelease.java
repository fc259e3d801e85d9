package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.layer.Base;
import java.util.List;
import java.util.Random;

/** Edits a volume that has one group, whose base has one partition. */
public final class EarlierRelease {
    private static final int ENTRY_BYTES = 8;

    private EarlierRelease() {}

    /** Removes what release 0.2.0 did not record. The base must have no hole. */
    public static void convertBase(InMemoryVolume volume) {
        removeBaseRecords(volume, false);
    }

    /** Turns a block into a hole, on a replica that counts as having passed its hole check. */
    public static void eraseBlockUndetectably(InMemoryVolume volume, long address) {
        removeBaseRecords(volume, true);
        punchBase(volume, address);
    }

    private static void removeBaseRecords(InMemoryVolume volume, boolean holesVerified) {
        truncateBase(volume, volume.getFileSize(findFile(volume, FileKind.BASE_DATA)) / BLOCK_BYTES);
        Manifest manifest = Manifest.readOrCreate(volume, new Random(1));
        GroupImage image = GroupImage.decode(manifest.groupImages().getFirst());
        Base base = new Base(image.base().fileNumbers(), image.base().dataBlockCount(), 0, null, null);
        byte[] releasedImage = new GroupImage(
                        image.groupId(),
                        image.appliedIndex(),
                        image.machineState(),
                        base,
                        image.layers(),
                        image.log(),
                        holesVerified)
                .encode();
        new Manifest(manifest.salt(), manifest.firstSegmentNumber(), List.of(releasedImage)).writeDurably(volume);
    }

    public static void truncateBase(InMemoryVolume volume, long blockCount) {
        volume.truncateFile(findFile(volume, FileKind.BASE_DATA), blockCount * BLOCK_BYTES);
        volume.truncateFile(findFile(volume, FileKind.BASE_CHECKSUMS), blockCount * ENTRY_BYTES);
    }

    /** Makes both files of the base lose one block. */
    public static void punchBase(InMemoryVolume volume, long address) {
        volume.punchHole(findFile(volume, FileKind.BASE_DATA), address * BLOCK_BYTES, BLOCK_BYTES);
        volume.punchHole(findFile(volume, FileKind.BASE_CHECKSUMS), address * ENTRY_BYTES, ENTRY_BYTES);
    }

    /** Makes the checksum file list a block that was never written. */
    public static void corruptHoleEntry(InMemoryVolume volume, long address) {
        volume.flipBit(findFile(volume, FileKind.BASE_CHECKSUMS), address * ENTRY_BYTES);
    }

    private static String findFile(InMemoryVolume volume, FileKind kind) {
        return volume.listFiles().stream().filter(kind::matchesName).findFirst().orElseThrow();
    }
}
