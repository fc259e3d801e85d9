/**
 * Returns the items that match every term of `filterText`, ignoring case. A term with `=` must equal one of an item's
 * keywords, so that `tier=gold` does not select `tier=golden`. Any other term may be a part of one.
 * @template T
 * @param {T[]} items @param {string} filterText @param {(item: T) => string[]} listKeywords
 */
export function filterItems(items, filterText, listKeywords) {
  const terms = filterText.toLowerCase().split(/\s+/).filter(Boolean);
  if (terms.length === 0) {
    return items;
  }
  return items.filter((item) => {
    const keywords = listKeywords(item).map((keyword) => keyword.toLowerCase());
    return terms.every((term) =>
      term.includes('=') ? keywords.includes(term) : keywords.some((keyword) => keyword.includes(term)),
    );
  });
}
