import { h } from 'preact';
import { useRef, useState } from 'preact/hooks';
import { COLLATOR, formatNumber } from '../model/format.js';
import { useRowNavigation } from './table-keyboard.js';

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string | number | null | undefined} getValue sorts the column, and is the cell's default content
 * @property {(row: Row) => import('preact').ComponentChildren} [renderCell]
 * @property {'numeric' | 'wrapping'} [layout]
 * @property {string} [heading] spans the adjacent columns that share it
 */

/**
 * @template Row
 * @typedef {object} TableProps
 * @property {string} label
 * @property {Column<Row>[]} columns
 * @property {Row[]} rows
 * @property {(row: Row) => string} getKey
 * @property {string} emptyText
 * @property {{title: string, descending?: boolean}} [initialOrder] by default, that of the first column
 * @property {import('./selection.js').Selection<Row> | null} [selection]
 * @property {number} [pageRowCount]
 * @property {boolean} [hasStickyHeadings] limits the table to the window's height, and scrolls its rows under the headings
 */

const DEFAULT_PAGE_ROW_COUNT = 50;

/** Creates a sortable table. Only one page is in the document, whatever the number of rows.
 * @template Row @param {TableProps<Row>} props */
export function renderTable(props) {
  return h(/** @type {import('preact').FunctionComponent<TableProps<Row>>} */ (Table), props);
}

/** @template Row @param {TableProps<Row>} props */
function Table({
  label,
  columns,
  rows,
  getKey,
  emptyText,
  initialOrder,
  selection,
  hasStickyHeadings,
  pageRowCount = DEFAULT_PAGE_ROW_COUNT,
}) {
  const [order, setOrder] = useState({
    columnIndex: Math.max(
      0,
      columns.findIndex((column) => column.title === initialOrder?.title),
    ),
    descending: initialOrder?.descending ?? false,
  });
  const [requestedPageIndex, setPageIndex] = useState(0);
  const rangeStartKey = useRef('');
  const navigation = useRowNavigation();
  if (rows.length === 0) {
    return h('p', { class: 'empty' }, emptyText);
  }
  const sortedRows = sortRows(rows, columns[order.columnIndex], order.descending);
  const pageIndex = requestedPageIndex * pageRowCount < rows.length ? requestedPageIndex : 0;

  /** @param {Column<Row>} column @param {number} columnIndex */
  function renderHeader(column, columnIndex) {
    const isSorted = columnIndex === order.columnIndex;
    function sortByColumn() {
      setOrder({ columnIndex, descending: isSorted ? !order.descending : column.layout === 'numeric' });
      setPageIndex(0);
    }
    const direction = order.descending ? 'descending' : 'ascending';
    return h(
      'th',
      { scope: 'col', class: formatClass(columns, columnIndex), 'aria-sort': isSorted ? direction : undefined },
      h('button', { onClick: sortByColumn }, column.title),
    );
  }

  /** With Shift, the change covers the rows since the last one. @param {Row} row @param {MouseEvent} event */
  function toggleRow(row, event) {
    const rowIndex = sortedRows.indexOf(row);
    const startIndex = event.shiftKey ? sortedRows.findIndex((other) => getKey(other) === rangeStartKey.current) : -1;
    const range =
      startIndex < 0 ? [row] : sortedRows.slice(Math.min(startIndex, rowIndex), Math.max(startIndex, rowIndex) + 1);
    rangeStartKey.current = getKey(row);
    selection?.setSelected(range, !selection.isSelected(row));
  }

  /** @param {Row} row */
  function renderRow(row) {
    return h(
      'tr',
      { key: getKey(row), class: selection?.isSelected(row) ? 'selected' : '' },
      selection &&
        h(
          'td',
          { class: 'checkbox' },
          h('input', {
            type: 'checkbox',
            'aria-label': `Select ${getKey(row)}`,
            checked: selection.isSelected(row),
            onClick: (/** @type {MouseEvent} */ event) => toggleRow(row, event),
          }),
        ),
      columns.map((column, columnIndex) =>
        h('td', { class: formatClass(columns, columnIndex) }, (column.renderCell ?? column.getValue)(row)),
      ),
    );
  }

  return h(
    'div',
    { class: 'table' },
    h(
      'div',
      { class: `table-viewport ${hasStickyHeadings ? 'sticky-headings' : ''}` },
      h(
        'table',
        { 'aria-label': label },
        h(
          'thead',
          null,
          columns.some((column) => column.heading) &&
            h('tr', { class: 'headings' }, selection && h('td', null), renderHeadings(columns)),
          h('tr', null, selection && renderSelectAll(rows, selection), columns.map(renderHeader)),
        ),
        h(
          'tbody',
          navigation,
          sortedRows.slice(pageIndex * pageRowCount, (pageIndex + 1) * pageRowCount).map(renderRow),
        ),
      ),
    ),
    rows.length > pageRowCount && h(Pager, { pageIndex, pageRowCount, rowCount: rows.length, onChange: setPageIndex }),
  );
}

/** @template Row @param {Row[]} rows @param {import('./selection.js').Selection<Row>} selection */
function renderSelectAll(rows, selection) {
  const areAllSelected = selection.rows.length === rows.length;
  return h(
    'th',
    { class: 'checkbox' },
    h('input', {
      type: 'checkbox',
      'aria-label': `Select all ${formatNumber(rows.length)} matching`,
      title: `Select all ${formatNumber(rows.length)} matching, on every page`,
      checked: areAllSelected,
      indeterminate: !areAllSelected && selection.rows.length > 0,
      onClick: () => selection.setSelected(rows, !areAllSelected),
    }),
  );
}

/** @param {{heading?: string}[]} columns */
function renderHeadings(columns) {
  return columns.map(({ heading }, index) => {
    if (!heading) {
      return h('td', { class: startsSection(columns, index) ? 'section-start' : '' });
    }
    const colSpan = columns.filter((column) => column.heading === heading).length;
    return startsSection(columns, index) && h('th', { scope: 'colgroup', class: 'section-start', colSpan }, heading);
  });
}

/** @param {{pageIndex: number, pageRowCount: number, rowCount: number, onChange: (pageIndex: number) => void}} props */
function Pager({ pageIndex, pageRowCount, rowCount, onChange }) {
  const endIndex = Math.min(rowCount, (pageIndex + 1) * pageRowCount);
  // With aria-disabled, a button keeps the focus when its last page is reached.
  /** @param {string} title @param {number} step @param {boolean} enabled */
  const renderButton = (title, step, enabled) =>
    h('button', { 'aria-disabled': !enabled, onClick: () => enabled && onChange(pageIndex + step) }, title);
  return h(
    'div',
    { class: 'pager' },
    h(
      'span',
      { class: 'muted' },
      `${formatNumber(pageIndex * pageRowCount + 1)}–${formatNumber(endIndex)} of ${formatNumber(rowCount)}`,
    ),
    renderButton('Previous', -1, pageIndex > 0),
    renderButton('Next', 1, endIndex < rowCount),
  );
}

/** @param {{heading?: string}[]} columns @param {number} index */
function startsSection(columns, index) {
  return index > 0 && columns[index].heading !== columns[index - 1].heading;
}

/** @param {{heading?: string, layout?: string}[]} columns @param {number} index */
function formatClass(columns, index) {
  return `${columns[index].layout ?? ''} ${startsSection(columns, index) ? 'section-start' : ''}`;
}

/** Rows without a value come last in either direction. @template Row @param {Row[]} rows @param {Column<Row>} column @param {boolean} descending */
function sortRows(rows, column, descending) {
  return rows
    .map((row) => ({ row, value: column.getValue(row) ?? null }))
    .sort(({ value: left }, { value: right }) => {
      if (left === null || right === null) {
        return Number(left === null) - Number(right === null);
      }
      const difference = typeof left === 'number' ? left - Number(right) : COLLATOR.compare(left, String(right));
      return descending ? -difference : difference;
    })
    .map(({ row }) => row);
}
