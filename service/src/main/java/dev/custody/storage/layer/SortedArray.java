package dev.custody.storage.layer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Values in the order of their distinct keys, which are kept in one primitive array. */
final class SortedArray<V> {
    private final List<V> values = new ArrayList<>(1);
    private long[] keys = new long[1];

    int getSize() {
        return values.size();
    }

    long getKey(int index) {
        return keys[index];
    }

    V getValue(int index) {
        return values.get(index);
    }

    /** Returns the index of the highest key that is at most {@code key}, or -1. */
    int findFloorIndex(long key) {
        int index = Arrays.binarySearch(keys, 0, values.size(), key);
        return index >= 0 ? index : -index - 2;
    }

    /** The caller keeps the keys in order, here and in {@link #insertEntry}. */
    void setKey(int index, long key) {
        keys[index] = key;
    }

    void insertEntry(int index, long key, V value) {
        int size = values.size();
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * size);
        }
        System.arraycopy(keys, index, keys, index + 1, size - index);
        keys[index] = key;
        values.add(index, value);
    }

    void removeEntry(int index) {
        values.remove(index);
        System.arraycopy(keys, index + 1, keys, index, values.size() - index);
    }

    /** Moves the entries with the higher half of the keys to the result. */
    SortedArray<V> splitUpperHalf() {
        int firstIndex = values.size() / 2;
        List<V> movedValues = values.subList(firstIndex, values.size());
        SortedArray<V> upperHalf = new SortedArray<>();
        upperHalf.keys = Arrays.copyOfRange(keys, firstIndex, firstIndex + keys.length);
        upperHalf.values.addAll(movedValues);
        movedValues.clear();
        return upperHalf;
    }
}
