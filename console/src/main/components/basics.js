import { h } from 'preact';
import { formatNumber } from '../model/format.js';
import { formatLink } from '../routes.js';

/** @import { ComponentChildren } from 'preact' */
/** @typedef {'good' | 'busy' | 'warning' | 'danger' | 'neutral'} Tone */

const MAX_LINKED_GROUP_COUNT = 5;

/** Each tone has its own shape, so that colour is never the only signal. @type {Record<Tone, string>} */
const ICON_PATHS = {
  good: 'M3 8.5l3.2 3.2L13 4.8',
  busy: 'M2.5 8h10M9 4l4 4-4 4',
  warning: 'M8 2.5v7M8 13v.2',
  danger: 'M4 4l8 8M12 4l-8 8',
  neutral: 'M4 8h8',
};

/** @param {{tone: Tone}} props */
export function Icon({ tone }) {
  return h(
    'svg',
    { class: `icon ${tone}`, viewBox: '0 0 16 16', 'aria-hidden': true },
    h('path', { d: ICON_PATHS[tone] }),
  );
}

/** @param {{tone: Tone, children?: ComponentChildren}} props */
export function Badge({ tone, children }) {
  return h('span', { class: `badge ${tone}` }, h(Icon, { tone }), children);
}

/** @param {{tone: Tone, title: string, children?: ComponentChildren}} props */
export function Notice({ tone, title, children }) {
  return h(
    'div',
    { class: `notice ${tone}`, role: tone === 'danger' ? 'alert' : 'status' },
    h(Icon, { tone }),
    h('div', null, h('strong', null, title), ' ', children),
  );
}

/** @param {{title: string, error: Error | null}} props */
export function ErrorNotice({ title, error }) {
  return error && h(Notice, { tone: 'danger', title }, error.message);
}

/** @param {{title: string, actions?: ComponentChildren, children?: ComponentChildren}} props */
export function Card({ title, actions, children }) {
  return h(
    'section',
    { class: 'card', 'aria-label': title },
    h('div', { class: 'card-heading' }, h('h2', null, title), actions),
    children,
  );
}

/** Shows values under their names or, with `layout` list, beside them.
 * @param {{layout?: 'figures' | 'list', facts: Record<string, ComponentChildren>}} props */
export function Facts({ layout = 'list', facts }) {
  return h(
    'dl',
    { class: layout },
    Object.entries(facts).map(([name, value]) => h('div', null, h('dt', null, name), h('dd', null, value))),
  );
}

/** @param {{section: string, id: string}} props */
export function ItemLink({ section, id }) {
  return h('a', { href: formatLink(section, { id }) }, id);
}

/** Links the first few groups, and counts the others. @param {{names: string[]}} props */
export function GroupLinks({ names }) {
  return [
    names
      .slice(0, MAX_LINKED_GROUP_COUNT)
      .map((id, index) => [index > 0 && ', ', h(ItemLink, { section: 'groups', id })]),
    names.length > MAX_LINKED_GROUP_COUNT && ` and ${formatNumber(names.length - MAX_LINKED_GROUP_COUNT)} more`,
  ];
}

/** @param {{section: string, title: string}} props */
export function ParentLink({ section, title }) {
  return h('a', { class: 'parent-link', href: formatLink(section) }, `‹ ${title}`);
}

/** @param {{labels: string[]}} props */
export function Labels({ labels }) {
  return h(
    'span',
    { class: 'labels' },
    labels.map((label) => h('bdi', null, label)),
  );
}
