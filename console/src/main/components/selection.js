import { useState } from 'preact/hooks';

/**
 * @template Row
 * @typedef {object} Selection
 * @property {Row[]} rows the selected rows
 * @property {(row: Row) => boolean} isSelected
 * @property {(rows: Row[], selected: boolean) => void} setSelected
 */

/**
 * A selection among `visibleRows`. It is emptied whenever `filterKey` changes, and never includes a row that the
 * filter hides, so a bulk action applies only to what the table lists.
 * @template {{name: string}} Row
 * @param {Row[]} visibleRows @param {string} filterKey
 * @returns {Selection<Row>}
 */
export function useSelection(visibleRows, filterKey) {
  const [state, setState] = useState({ filterKey, names: new Set() });
  if (state.filterKey !== filterKey) {
    setState({ filterKey, names: new Set() });
  }
  /** @param {Row} row */
  const isSelected = (row) => state.filterKey === filterKey && state.names.has(row.name);
  return {
    rows: visibleRows.filter(isSelected),
    isSelected,
    setSelected(rows, selected) {
      const names = new Set(state.names);
      rows.forEach((row) => (selected ? names.add(row.name) : names.delete(row.name)));
      setState({ filterKey, names });
    },
  };
}
