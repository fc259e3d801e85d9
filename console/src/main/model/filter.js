/**
 * Returns the items that match every term of `filterText`, ignoring case. A term with `=` must equal one of an item's
 * keywords, so that `tier=gold` does not select `tier=golden`. Any other term may be a part of one.
 * @template T
 * @param {T[]} items @param {string} filterText @param {(item: T) => string[]} listKeywords
 */
export function filterItems(items, filterText, listKeywords) {
  const words = splitWords(filterText);
  if (words.length === 0) {
    return items;
  }
  const keywordLists = items.map((item) => listKeywords(item).map((keyword) => splitWords(keyword).join(' ')));
  const terms = joinLabelWords(words, new Set(keywordLists.flat().filter((keyword) => keyword.includes('='))));
  return items.filter((_, index) =>
    terms.every((term) =>
      keywordLists[index].some((keyword) => (term.includes('=') ? keyword === term : keyword.includes(term))),
    ),
  );
}

/** @param {string} text */
function splitWords(text) {
  return text.normalize().toLowerCase().split(/\s+/).filter(Boolean);
}

/**
 * Makes one term of each longest sequence of `words` that is in `labels`, such as `site=new york`.
 * @param {string[]} words @param {Set<string>} labels
 */
function joinLabelWords(words, labels) {
  const maxWordCount = [...labels].reduce((count, label) => Math.max(count, label.split(' ').length), 1);
  const terms = [];
  for (let startIndex = 0, endIndex; startIndex < words.length; startIndex = endIndex) {
    endIndex = Math.min(words.length, startIndex + maxWordCount);
    while (endIndex > startIndex + 1 && !labels.has(words.slice(startIndex, endIndex).join(' '))) {
      endIndex--;
    }
    terms.push(words.slice(startIndex, endIndex).join(' '));
  }
  return terms;
}
