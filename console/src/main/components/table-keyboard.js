import { useLayoutEffect, useRef } from 'preact/hooks';

const CONTROL_SELECTOR = 'a, button:enabled, input:enabled';

/** @type {Record<string, number | undefined>} */
const ROW_STEP_BY_KEY = { ArrowUp: -1, ArrowDown: 1, Home: -Infinity, End: Infinity };

/**
 * Returns the properties for a `tbody` in which only one row's controls are tab stops, and the arrow keys, Home and End
 * move between the rows.
 */
export function useRowNavigation() {
  const body = useRef(/** @type {HTMLTableSectionElement | null} */ (null));
  const activeRowIndex = useRef(0);
  const listRows = () => [...(body.current?.rows ?? [])];

  function updateTabStops() {
    const rows = listRows();
    const tabStopIndex = Math.min(activeRowIndex.current, rows.length - 1);
    rows.forEach((row, index) =>
      listControls(row).forEach((control) => (control.tabIndex = index === tabStopIndex ? 0 : -1)),
    );
  }
  useLayoutEffect(updateTabStops);

  return {
    ref: body,
    onFocusIn() {
      activeRowIndex.current = Math.max(
        0,
        listRows().findIndex((row) => row.contains(document.activeElement)),
      );
      updateTabStops();
    },
    /** @param {KeyboardEvent} event */
    onKeyDown(event) {
      const step = ROW_STEP_BY_KEY[event.key];
      if (step !== undefined) {
        event.preventDefault();
        const rows = listRows();
        const controlIndex = listControls(rows[activeRowIndex.current]).findIndex(
          (control) => control === event.target,
        );
        const controls = listControls(rows[Math.min(Math.max(activeRowIndex.current + step, 0), rows.length - 1)]);
        (controls[controlIndex] ?? controls.at(-1))?.focus();
      }
    },
  };
}

/** @param {Element} row */
function listControls(row) {
  return /** @type {HTMLElement[]} */ ([...row.querySelectorAll(CONTROL_SELECTOR)]);
}
