import { h } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';

/** A text filter, which the `/` key focuses. @param {{placeholder: string, value: string, onChange: (value: string) => void}} props */
export function FilterInput({ placeholder, value, onChange }) {
  const input = useRef(/** @type {HTMLInputElement | null} */ (null));
  useLayoutEffect(() => {
    /** @param {KeyboardEvent} event */
    function focusOnSlash(event) {
      const isTyping = event.target instanceof HTMLInputElement && event.target.type !== 'checkbox';
      if (event.key === '/' && !isTyping && !event.ctrlKey && !event.metaKey) {
        event.preventDefault();
        input.current?.focus();
        input.current?.select();
      }
    }
    addEventListener('keydown', focusOnSlash);
    return () => removeEventListener('keydown', focusOnSlash);
  }, []);
  return h(
    'label',
    { class: 'filter' },
    h('input', {
      ref: input,
      type: 'search',
      'aria-label': 'Filter',
      placeholder,
      value,
      spellcheck: false,
      onInput: () => onChange(input.current?.value ?? ''),
    }),
    h('kbd', { 'aria-hidden': true }, '/'),
  );
}

/** @param {{label: string, options: string[], value: string, onChange: (value: string) => void}} props */
export function FilterSelect({ label, options, value, onChange }) {
  return h(
    'label',
    { class: 'field' },
    h('span', { class: 'muted' }, label),
    h(
      'select',
      { value, 'aria-label': label, onChange: (/** @type {Event} */ event) => onChange(readValue(event)) },
      options.map((option) => h('option', { key: option }, option)),
    ),
  );
}

/** Returns the value of the input or select element that fired `event`. @param {Event} event */
export function readValue(event) {
  return /** @type {HTMLInputElement} */ (event.currentTarget).value;
}
