/** @template T @param {T[]} items @param {(item: T) => number} getValue */
export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/**
 * @template T, Key
 * @param {T[]} items @param {(item: T) => Key} getKey
 * @returns {Map<Key, number>}
 */
export function countBy(items, getKey) {
  const counts = new Map();
  for (const key of items.map(getKey)) {
    counts.set(key, (counts.get(key) ?? 0) + 1);
  }
  return counts;
}
