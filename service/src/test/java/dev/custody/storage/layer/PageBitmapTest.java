package dev.custody.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Cbor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageBitmapTest {
    private static final int PAGE_COUNT = (int) (Base.PARTITION_BLOCK_COUNT / Base.ENTRIES_PER_PAGE);
    private static final Cbor CODEC = new Cbor(List.of());

    @Test
    void storesTheLastPageOfAnEarlierReleaseInAFewBytes() {
        var pages = new BitSet();
        pages.set(PAGE_COUNT - 1);

        PageBitmap bitmap = CODEC.decode(CODEC.encode(Map.of("bits", pages.toByteArray())), PageBitmap.class);

        assertThat(bitmap.toBitSet()).isEqualTo(pages);
        assertThat(CODEC.encode(bitmap)).hasSizeLessThan(32);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100, 10_000, 100_000})
    void agreesWithABitSet(int setCount) {
        var random = new Random(setCount);
        var pages = new BitSet();
        random.ints(setCount, 0, PAGE_COUNT).forEach(pages::set);

        PageBitmap bitmap = CODEC.decode(CODEC.encode(PageBitmap.copyPages(pages)), PageBitmap.class);

        assertThat(bitmap.toBitSet()).isEqualTo(pages);
        assertThat(pages.stream()).allMatch(bitmap::containsPage);
        random.ints(1_000, 0, PAGE_COUNT).forEach(start -> {
            int end = start + random.nextInt(20_000);
            int next = pages.nextSetBit(start);
            assertThat(bitmap.containsPage(start)).isEqualTo(pages.get(start));
            assertThat(bitmap.findNextPage(start, end)).isEqualTo(next < 0 ? end : Math.min(next, end));
        });
    }
}
