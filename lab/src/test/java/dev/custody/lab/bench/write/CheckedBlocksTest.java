package dev.custody.lab.bench.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedBlocksTest {
    private final byte[] data = CheckedBlocks.generateBlocks("group/disk", 4096, 8192, new SplittableRandom(1));

    @Test
    void acceptsBlocksOnlyAtTheirOwnDiskAndOffset() {
        assertThat(CheckedBlocks.isIntact("group/disk", 4096, data)).isTrue();
        assertThat(CheckedBlocks.isIntact("group/disk", 0, data)).isFalse();
        assertThat(CheckedBlocks.isIntact("group/other", 4096, data)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8, 12, 15, 16, 4095, 4096, 8191})
    void detectsAChangedByte(int index) {
        data[index] ^= 1;

        assertThat(CheckedBlocks.isIntact("group/disk", 4096, data)).isFalse();
    }
}
